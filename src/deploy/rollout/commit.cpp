#include "deploy/rollout/commit.hpp"

#include <fmt/format.h>

#include "deploy/rollout/repeat.hpp"
#include "os/clock.hpp"

namespace vplc::deploy {
namespace {

constexpr Duration kTimeToSwitch = std::chrono::seconds(15);
constexpr Duration kLookEvery = std::chrono::milliseconds(100);

}  // namespace

std::vector<std::string> UpgradeProgress::obstacles() const {
  std::vector<std::string> lines;
  lines.reserve(silent_hosts.size() + old_hosts.size());
  for (const std::string& host : silent_hosts) {
    lines.push_back(fmt::format("{} does not answer. Start it with release " VPLC_VERSION
                                ", or remove it with a deploy",
                                host));
  }
  for (const std::string& host : old_hosts) {
    lines.push_back(fmt::format(
        "{} runs an earlier release. Install " VPLC_VERSION " there, and restart it", host));
  }
  return lines;
}

UpgradeProgress progress_of(const plant::Plant& plant, const client::PlantStatus& status) {
  UpgradeProgress progress;
  std::set<std::uint32_t> waiting;
  for (std::uint32_t host = 0; host < plant.hosts.size(); ++host) {
    const std::string& name = plant.hosts[host].name;
    const std::optional<client::HostReport>& report = status.hosts[host];
    if (!report) {
      progress.silent_hosts.push_back(name);
      continue;
    }
    if (report->newest_level < kNewestLevel) {
      progress.old_hosts.push_back(name);
    } else if (report->level < kNewestLevel) {
      progress.waiting_hosts.push_back(name);
    }
    for (const client::SeatReport& seat : report->seats) {
      if (seat.status.role == replica::Role::primary && seat.status.level < kNewestLevel)
        waiting.insert(seat.status.controller);
    }
  }
  for (const plant::Controller& controller : plant.controllers) {
    if (waiting.contains(controller.id)) progress.waiting_controllers.push_back(controller.name);
  }
  return progress;
}

Commit commit_upgrade(const OwnDescription& own) {
  const Proposal found(own);
  Rollout& hosts = *found.rollout;
  Commit commit;
  if (found.newest.level < kNewestLevel) {
    const auto obstacles = progress_of(found.before, hosts.settled_status()).obstacles();
    if (!obstacles.empty()) {
      throw std::runtime_error(
          fmt::format("nothing was changed:\n  {}", fmt::join(obstacles, "\n  ")));
    }
    Revision next = repeat_of(found);
    next.level = kNewestLevel;
    commit = {record_repeat(found, next), found.newest.number == 0};
    hosts.announce(commit.revision);
  }
  for (const Instant give_up = os::now() + kTimeToSwitch;;
       std::this_thread::sleep_for(kLookEvery)) {
    hosts.survey();
    commit.progress = progress_of(found.before, hosts.settled_status());
    if (commit.progress.is_switched() || os::now() > give_up) return commit;
  }
}

}  // namespace vplc::deploy
