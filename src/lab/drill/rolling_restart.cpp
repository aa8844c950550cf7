#include "lab/drill/rolling_restart.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "lab/drill/fault_plan.hpp"
#include "os/clock.hpp"

namespace vplc::drill {
namespace {

constexpr Duration kTimeForStep = std::chrono::seconds(60);

/// In the order of Step.
constexpr std::array kAwaited{"a whole plant with its primaries on it",
                              "it to be empty",
                              "it to stop",
                              "it to start",
                              "its primaries to return",
                              "its primaries to scan"};

bool has_its_primaries(const plant::Plant& plant, const client::PlantStatus& status,
                       std::uint32_t host) {
  return std::ranges::equal(
      plant.controllers, status.controllers,
      [&](const plant::Controller& each, const client::ControllerStatus& seen) {
        return each.seats.front() != host || seen.primary == host;
      });
}

/// A new primary shows in the status before any coupler has heard from it. Its first outputs have
/// left once it has begun a second scan.
bool released_since(const client::ControllerStatus& now, const client::ControllerStatus& before) {
  return now.cycle >= before.cycle + 2;
}

}  // namespace

RollingRestart::RollingRestart(const plant::Plant& plant, Supervisor& supervisor,
                               const client::Client& client, const Watcher& watcher, Instant start,
                               std::optional<std::uint32_t> only)
    : plant_(plant),
      supervisor_(supervisor),
      client_(client),
      watcher_(watcher),
      start_(start),
      host_(only.value_or(0)),
      end_(only ? *only + 1 : plant.hosts.size()),
      step_began_(only ? os::now() : start) {}

void RollingRestart::advance() {
  if (finished()) return;
  const auto index = static_cast<std::size_t>(step_);
  if (finish_step()) {
    step_ = static_cast<Step>((index + 1) % kAwaited.size());
    step_began_ = os::now();
    if (step_ == Step::settle) ++host_;
  } else if (complaint_.empty() && os::now() > step_began_ + long_enough(plant_, kTimeForStep)) {
    complaint_ = fmt::format("the restart of {} waited in vain for {}", plant_.hosts[host_].name,
                             kAwaited.at(index));
  }
}

bool RollingRestart::finish_step() {
  const std::string& name = plant_.hosts[host_].name;
  switch (step_) {
    case Step::settle:
      // A host that started late has no primaries yet, so its drain would rehearse nothing.
      return watcher_.protected_since(step_began_) && watcher_.all_hosts_up() &&
             has_its_primaries(plant_, watcher_.status(), host_) && succeeded(client_.drain(host_));
    case Step::drain: {
      if (!client_.report(host_).value_or(client::HostReport{}).vacated) return false;
      const Duration took = os::now() - step_began_;
      longest_drain_ = std::max(longest_drain_, took);
      say(os::now() - start_,
          fmt::format("{} drained in {:.0f} ms, and restarts", name, to_ms(took)));
      supervisor_.ask_to_stop(host_);
      return true;
    }
    case Step::stop:
      if (supervisor_.runs(host_)) return false;
      supervisor_.upgrade(host_);
      supervisor_.restart(host_, false);
      return true;
    case Step::start: {
      const std::optional<client::HostReport> report = client_.report(host_);
      if (report && !report->draining) complaint_ = name + " forgot that it was drained";
      return report && report->draining && succeeded(client_.undrain(host_));
    }
    case Step::undo:
      returned_ = watcher_.status();
      return has_its_primaries(plant_, returned_, host_);
    case Step::scan:
      break;
  }
  return std::ranges::equal(watcher_.status().controllers, returned_.controllers,
                            [&](const auto& now, const auto& before) {
                              return before.primary != host_ || released_since(now, before);
                            });
}

bool RollingRestart::succeeded(const client::Reply& reply) {
  if (!reply.done()) complaint_ = reply.message;
  return reply.done();
}

}  // namespace vplc::drill
