#include "deploy/agent/replacement.hpp"

#include <fmt/core.h>

#include "deploy/plan/lost_seats.hpp"
#include "deploy/plan/rewiring.hpp"
#include "deploy/revision/layout.hpp"

namespace vplc::deploy {
namespace {

/// Stored members count only under their founding, and stored states only under their move.
std::optional<std::string> forgotten_past(const plant::Plant& ran, const plant::Plant& next) {
  for (const plant::Controller& controller : ran.controllers) {
    const plant::Controller* const same = next.find_controller(controller.id);
    if (same == nullptr) continue;
    const Past was = ran.past_of(controller);
    const Past is = next.past_of(*same);
    const bool keeps_members = !was.seats_change || (was.founding == is.founding &&
                                                     controller.seated_in == same->seated_in);
    if (was.move != is.move || !keeps_members) {
      return fmt::format("it does not know how {} came to its hosts, so an old state could start",
                         controller.name);
    }
  }
  return std::nullopt;
}

std::optional<std::string> moved_couplers(const Revision& own, const plant::Plant& ran,
                                          const plant::Plant& next) {
  Maps maps = own.former_maps;
  for (const plant::Controller& each : ran.controllers) maps[each.name] = each.io;
  for (const plant::Controller& each : next.controllers) {
    if (moves_a_coupler(maps[each.name], each))
      return fmt::format("couplers of {} would get other places, and so each other's outputs",
                         each.name);
  }
  return std::nullopt;
}

std::optional<std::string> guessed_level(const Revision& own, const Revision& next) {
  // Once a deploy has seen hosts on the new line, the plant may have been upgraded.
  const bool differs = next.level != own.level || next.rules != own.rules;
  if (next.level >= own.level && !(next.seats_unchecked && differs)) return std::nullopt;
  return fmt::format("it has level {} and the rules of {}, where the plant had {} and {}",
                     name_of(next.level), name_of(next.rules), name_of(own.level),
                     name_of(own.rules));
}

}  // namespace

std::optional<std::string> lost_by_replacing(const Revision& own, const Revision& next,
                                             const plant::Plant& local,
                                             const std::vector<Amendment>& amendments) {
  plant::Plant ran = plant_of(own, local, plant::every_controller);
  plant::Plant runs = plant_of(next, local, plant::every_controller);
  amend(amendments, ran);
  amend(amendments, runs);
  if (auto loss = stranded_values(ran, runs)) return loss;
  if (auto loss = moved_couplers(own, ran, runs)) return loss;
  if (auto loss = forgotten_past(ran, runs)) return loss;
  return guessed_level(own, next);
}

}  // namespace vplc::deploy
