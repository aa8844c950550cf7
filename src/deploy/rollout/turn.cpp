#include "deploy/rollout/turn.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "deploy/rollout/drain.hpp"
#include "plant/placement/exposure.hpp"
#include "plant/placement/placement.hpp"

namespace vplc::deploy {
namespace {

bool may_run(const client::ControllerStatus& seen) {
  if (seen.state == client::State::stopped || seen.state == client::State::faulted) return false;
  // Its copies within reach are halted, whatever runs beyond a cut.
  if (seen.halts != replica::Halts{} && seen.state == client::State::unknown && !seen.stands_still)
    return false;
  return seen.primary || seen.state == client::State::degraded || !seen.unasked.empty() ||
         !seen.stranded.empty();
}

/// Counts the hosts that claim as gone, if their indices are below `rivals`.
std::optional<std::string> obstacle(const plant::Plant& plant, client::PlantStatus status,
                                    std::uint32_t host, std::size_t rivals) {
  if (!status.hosts[host]) return "it cannot ask for its own status";
  if (status.hosts[host]->draining) return std::nullopt;
  client::mark_unknown(plant, status);
  for (std::size_t other = 0; other < rivals; ++other) {
    auto& report = status.hosts[other];
    if (report && other != host) report->draining |= report->claims_turn;
  }
  const auto serves = [&](std::uint32_t each) {
    return status.hosts[each] && !status.hosts[each]->draining;
  };
  bool lacks_partner = false;
  for (const std::uint32_t index : plant.all_controllers()) {
    const plant::Controller& controller = plant.controllers[index];
    const client::ControllerStatus& seen = status.controllers[index];
    if (!may_run(seen) || !controller.seat_of(host)) continue;
    lacks_partner |= !std::ranges::all_of(controller.seats, serves);
    const std::size_t serving = std::ranges::count_if(controller.seats, [&](std::uint32_t each) {
      // A lone tie-breaker takes no copy.
      return serves(each) && !plant.hosts[each].witness &&
             !(plant::has_seat_for_tie_breaker(controller) &&
               seen.witness_seats == plant::seat_mask(controller, each));
    });
    if (seen.standbys.size() <
        std::min<std::size_t>(seen.standbys_wanted, std::max<std::size_t>(serving, 1) - 1)) {
      return fmt::format("{} has yet to get all its standbys", controller.name);
    }
    // Spare seats do not help: a new copy may take longer than a stopping host waits for it.
    std::vector<std::uint32_t> copies = seen.standbys;
    if (seen.primary) copies.push_back(*seen.primary);
    const auto leaving = std::ranges::find_if_not(copies, serves);
    if (leaving != copies.end() && std::ranges::count(copies, host) > 0) {
      return fmt::format("{} is losing its copy on {}", controller.name,
                         plant.hosts[*leaving].name);
    }
  }
  // With every partner here, no wait would make it better.
  return lacks_partner ? objection_to_draining(plant, status, host) : std::nullopt;
}

}  // namespace

Turn judge_turn(const plant::Plant& plant, const client::PlantStatus& status, std::uint32_t host,
                bool claimed) {
  if (auto cause = obstacle(plant, status, host, host)) return {.obstacle = std::move(*cause)};
  if (!claimed) return {.claims = true};
  const auto cause = obstacle(plant, status, host, status.hosts.size());
  return {.claims = true, .has_come = !cause, .obstacle = cause.value_or("")};
}

}  // namespace vplc::deploy
