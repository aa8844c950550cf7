#include "deploy/rollout/stopped_seats.hpp"

#include <fmt/format.h>

#include "base/bits.hpp"
#include "deploy/archive/delivery.hpp"
#include "deploy/archive/signs.hpp"
#include "deploy/revision/layout.hpp"

namespace vplc::deploy {
namespace {

bool changes(const Revision& earlier, const Revision& later, const std::string& controller) {
  const auto from = earlier.controllers.find(controller);
  const auto to = later.controllers.find(controller);
  const auto stopped = later.stopped_by.find(controller);
  return from != earlier.controllers.end() &&
         (to == later.controllers.end() || from->second != to->second ||
          (stopped != later.stopped_by.end() && stopped->second == later.number));
}

/// Whether a host that goes by `earlier` may start it unasked where one that goes by `later` would
/// not, or the other way round.
bool starts_otherwise(const plant::Plant& earlier, const plant::Plant& later,
                      const plant::Controller& controller) {
  const plant::Controller* const before = earlier.find_controller(controller.id);
  const plant::Controller* const after = later.find_controller(controller.id);
  return before != nullptr && after != nullptr &&
         (before->restarts_unasked != after->restarts_unasked ||
          earlier.trusts_disks != later.trusts_disks);
}

}  // namespace

std::map<std::string, std::string> deliver_to_stopped(
    const Proposal& proposal, const Rollout& rollout, const Revision& newest,
    const std::map<std::string, std::string>& doubted) {
  const std::vector<std::string> names = rollout.absent();
  const std::set<std::string> absent(names.begin(), names.end());
  const std::set<std::uint32_t> at_rest =
      absent.empty() ? std::set<std::uint32_t>() : rollout.at_rest();
  if (at_rest.empty()) return {};
  const plant::Plant& plant = rollout.plant();
  // A deploy that has recorded nothing confirms the last one.
  const Revision earlier = newest.number > proposal.newest.number
                               ? proposal.newest
                               : proposal.past().revision(newest.number - 1).value_or(Revision());
  const plant::Plant earlier_plant = plant_of(earlier, proposal.after, plant::seated_on({}));
  const bool has_run = !newest.seats_unchecked || has_had_a_host(proposal.own.plant) ||
                       (proposal.recovery && !proposal.recovery->is_rebuild);
  const bool ran_from_files = proposal.newest.description.empty() && has_run;
  Delivery delivery(proposal.after, *proposal.archive, newest, !has_run);
  std::map<std::string, std::string> reasons;
  for (const std::uint32_t index : at_rest) {
    const plant::Controller& controller = plant.controllers[index];
    if (!proposal.options.stopped && doubted.contains(controller.name)) continue;
    // With no host up, none may have the revisions before this one either.
    if (absent.size() < plant.hosts.size() && !changes(earlier, newest, controller.name) &&
        !starts_otherwise(earlier_plant, proposal.after, controller))
      continue;
    std::vector<std::string> lacking;
    std::size_t counted = 0;
    std::size_t counted_lacking = 0;
    for (const std::uint32_t seat : controller.seats) {
      const plant::Host& host = plant.hosts[seat];
      const bool lacks = absent.contains(host.name) && !delivery.reach(host, controller.name);
      if (lacks) lacking.push_back(host.name);
      if (has_bit(controller.uncounted_seats, controller.seat_of(seat).value_or(0))) continue;
      ++counted;
      counted_lacking += lacks ? 1 : 0;
    }
    // Seats that a deploy has added may be no members yet, and then have no say in a start.
    const bool is_held = 2 * lacking.size() < controller.seats.size() &&
                         (counted_lacking == 0 || 2 * counted_lacking < counted);
    // One that is new has no older program to start.
    if (is_held || !(ran_from_files || proposal.newest.controllers.contains(controller.name)))
      continue;
    reasons[controller.name] = fmt::format(
        "it is not on the disk of {}, for a start while etcd is down", fmt::join(lacking, ", "));
  }
  return reasons;
}

}  // namespace vplc::deploy
