#include "deploy/rollout/stopped_seats.hpp"

#include <fmt/format.h>

#include "deploy/archive/delivery.hpp"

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
  Delivery delivery(proposal.after, *proposal.archive, newest);
  std::map<std::string, std::string> reasons;
  for (const std::uint32_t index : at_rest) {
    const plant::Controller& controller = plant.controllers[index];
    if (!proposal.options.stopped && doubted.contains(controller.name)) continue;
    // With no host up, none may have the revisions before this one either.
    if (absent.size() < plant.hosts.size() && !changes(earlier, newest, controller.name)) continue;
    std::vector<std::string> lacking;
    for (const std::uint32_t seat : controller.seats) {
      const plant::Host& host = plant.hosts[seat];
      if (absent.contains(host.name) && !delivery.reach(host, controller.name))
        lacking.push_back(host.name);
    }
    // One that is new has no older program to start.
    if (2 * lacking.size() < controller.seats.size() ||
        !proposal.newest.controllers.contains(controller.name)) {
      continue;
    }
    reasons[controller.name] = fmt::format(
        "it is not on the disk of {}, for a start while etcd is down", fmt::join(lacking, ", "));
  }
  return reasons;
}

}  // namespace vplc::deploy
