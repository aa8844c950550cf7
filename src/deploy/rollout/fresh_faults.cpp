#include "deploy/rollout/fresh_faults.hpp"

#include <fmt/core.h>

#include <map>
#include <thread>

#include "client/client.hpp"
#include "client/limits.hpp"

namespace vplc::deploy {
namespace {

constexpr int kPeriodsToWatch = 3;
constexpr Duration kShortestWatch = std::chrono::milliseconds(100);
constexpr Duration kLongestWatch = std::chrono::seconds(1);

}  // namespace

void require_no_fresh_faults(const plant::Plant& before, const client::PlantStatus& earlier,
                             const plant::Plant& after, const std::set<std::string>& unchanged,
                             Instant changed_at) {
  std::map<std::uint32_t, const client::ControllerStatus*> was;
  for (const std::uint32_t index : before.all_controllers()) {
    was[before.controllers[index].id] = &earlier.controllers[index];
  }
  Duration watch = kShortestWatch;
  for (const plant::Controller& controller : after.controllers) {
    if (!unchanged.contains(controller.name))
      watch = std::max(watch, kPeriodsToWatch * controller.period);
  }
  std::fflush(stdout);
  std::this_thread::sleep_until(changed_at + std::min(watch, kLongestWatch));
  const client::PlantStatus status =
      client::Client(after, plant::Access::operate).status(client::kSilenceTimeout);
  std::string lines;
  bool may_be_older = false;
  for (const std::uint32_t index : after.all_controllers()) {
    const client::ControllerStatus& now = status.controllers[index];
    if (now.state != client::State::faulted) continue;
    const client::ControllerStatus* const then = was[after.controllers[index].id];
    if (then != nullptr && (then->state == now.state || then->edition == now.edition)) continue;
    // One that had no run may have begun with the fault of its stored state.
    may_be_older |= then != nullptr &&
                    (then->state == client::State::starting || then->state == client::State::lost);
    lines += fmt::format("\n  {}: {}", after.controllers[index].name, now.fault);
  }
  if (lines.empty()) return;
  throw std::runtime_error(
      (may_be_older ? "these are faulted, perhaps since before this deploy, and their outputs are "
                      "safe. Once the cause is mended, `vplc resume` them."
                    : "these have faulted with their new program, and their outputs are safe. "
                      "Deploy a correction or use --rollback, and then `vplc resume` them.") +
      lines);
}

}  // namespace vplc::deploy
