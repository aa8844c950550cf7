#include "deploy/agent/converger.hpp"

#include "client/client.hpp"
#include "deploy/agent/full_disk.hpp"
#include "deploy/archive/watch.hpp"
#include "deploy/rollout/repeat.hpp"

namespace vplc::deploy {
namespace {

constexpr Duration kLookEvery = std::chrono::milliseconds(500);
/// A deploy calls the hosts just after it has recorded a revision, but a host may find that first.
constexpr int kLooksBeforeFirstTry = 2;
/// Whatever has held up a change is seldom gone at once, and each try is a call on several hosts.
constexpr int kLooksBetweenTries = 6;

/// A host that lacks the program could keep no copy, so the change would cost protection. One that
/// is silent is left out, as by a deploy. One with a later revision shows that this one is behind.
bool hosts_are_ready(const plant::Controller& controller, std::uint64_t revision,
                     std::uint64_t edition, const client::Client& client,
                     std::map<std::uint32_t, std::optional<client::HostReport>>& reports) {
  return std::ranges::all_of(controller.seats, [&](std::uint32_t host) {
    const auto [report, fresh] = reports.try_emplace(host);
    if (fresh) report->second = client.report(host);
    if (!report->second || stands_aside(*report->second)) return true;
    return report->second->revision <= revision &&
           std::ranges::binary_search(report->second->editions, edition);
  });
}

/// One at a time, as in a deploy. What is refused stays an alarm, and is tried again.
void change_all(const Installer& installer) {
  const std::shared_ptr<const plant::Plant> plant = installer.plant();
  const client::Client client(*plant, plant::Access::operate);
  std::map<std::uint32_t, std::optional<client::HostReport>> reports;
  const std::uint64_t revision = installer.number();
  for (const Laggard& each : installer.laggards()) {
    if (installer.attended() || is_stopping(installer.host().presence())) {
      return;
    }
    const std::uint32_t index = plant->controller_index(each.name);
    if (!hosts_are_ready(plant->controllers[index], revision, each.edition, client, reports)) {
      continue;
    }
    std::ignore = client.deploy(index, revision);
  }
}

/// The hosts take turns, since each try asks all of them.
void undo_lowering_in_turn(const Installer& installer, std::uint32_t& looks) try {
  looks = installer.differs_from_old_fields() ? looks + 1 : 0;
  if (looks == 0 || looks <= kLooksBetweenTries * installer.own_index() + kLooksBeforeFirstTry)
    return;
  looks = 0;
  undo_lowering(installer.own());
} catch (const std::exception&) {
  // Another host was first, or the archive does not answer. The alarm stays.
}

}  // namespace

std::jthread converge(const Installer& installer) {
  return repeat(kLookEvery,
                [&installer, looks_left = kLooksBeforeFirstTry, lowered_for = 0U]() mutable {
                  undo_lowering_in_turn(installer, lowered_for);
                  if (installer.attended() || installer.laggards().empty()) {
                    looks_left = kLooksBeforeFirstTry;
                  } else if (looks_left-- == 0) {
                    looks_left = kLooksBetweenTries;
                    try {
                      change_all(installer);
                    } catch (const std::exception&) {
                      // The token cannot be read, or the plant has just been reshaped. The alarm
                      // stays.
                    }
                  }
                });
}

}  // namespace vplc::deploy
