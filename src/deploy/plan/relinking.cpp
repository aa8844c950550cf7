#include "deploy/plan/relinking.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "plant/description/link_programs.hpp"
#include "st/links.hpp"
#include "st/runtime/temporary_folder.hpp"

namespace vplc::deploy {
namespace {

using plant::IncomingLink;

auto programs_of(const plant::Plant& plant, const Revision& revision,
                 const std::set<std::string>& names) {
  std::vector<std::uint32_t> indexes = plant.all_controllers();
  std::erase_if(
      indexes, [&](std::uint32_t index) { return !names.contains(plant.controllers[index].name); });
  const st::TemporaryFolder folder;
  return compile_accepted(plant, revision, indexes, folder.path());
}

/// One revision's side of a receiver.
struct Side {
  const std::vector<IncomingLink>& links;
  const st::Program& program;

  [[nodiscard]] std::uint64_t key_of(const IncomingLink& link) const {
    return st::wanted_key_of(program, link.from, program.find_tag(link.to));
  }
  [[nodiscard]] bool lacks(const IncomingLink& link, const Side& its_side) const {
    return std::ranges::none_of(links, [&](const IncomingLink& own) {
      return own.sender == link.sender && own.to == link.to && key_of(own) == its_side.key_of(link);
    });
  }
  /// Whether a change from this side carries a value into the link's variable.
  [[nodiscard]] bool has_variable_of(const IncomingLink& link, const Side& its_side) const {
    try {
      return st::link_type_of(program.find_tag(link.to)) ==
             st::link_type_of(its_side.program.find_tag(link.to));
    } catch (const InputError&) {
      return false;
    }
  }
};

bool offers(const st::Program& sender, const IncomingLink& link, const Side& receiver) try {
  return st::offers_key(link.from, sender.find_tag(link.from), receiver.key_of(link));
} catch (const InputError&) {
  return false;
}

void offer(const std::string& variable, std::vector<plant::OutgoingLink>& outgoing) {
  const auto place = std::ranges::lower_bound(outgoing, variable, {}, &plant::OutgoingLink::from);
  if (place == outgoing.end() || place->from != variable) outgoing.insert(place, {variable});
}

/// An offer that nobody takes costs nothing, so it goes only when its sender next changes.
void keep_idle_offers(const Revision& from, Revision& to) {
  for (auto& [name, next] : to.controllers) {
    const auto old = from.controllers.find(name);
    if (old == from.controllers.end() || old->second.links.outgoing == next.links.outgoing)
      continue;
    Sources kept = next;
    for (const plant::OutgoingLink& each : old->second.links.outgoing)
      offer(each.from, kept.links.outgoing);
    if (kept == old->second) next = std::move(kept);
  }
}

/// By receiver, the links that its change waits for.
using Waits = std::multimap<std::string, IncomingLink>;

/// Leaves those that wait, directly or not, for a ring of changes that wait for each other.
void drop_those_that_end(Waits& waits) {
  const auto ends = [&](const Waits::value_type& each) {
    return !waits.contains(each.second.sender);
  };
  while (std::erase_if(waits, ends) > 0) {
  }
}

}  // namespace

std::map<std::string, std::string> relink(const plant::Plant& before, const Revision& from,
                                          const plant::Plant& after, Revision& to,
                                          const std::set<std::string>& silent) {
  const bool is_live = std::min(before.level, after.level) >= Level::k0_8;
  if (is_live) keep_idle_offers(from, to);
  const auto needs_a_link = [](const Sources& sources) {
    return std::ranges::any_of(sources.links.incoming, &IncomingLink::is_needed_to_start);
  };
  std::set<std::string> receivers;
  std::set<std::string> both_ends;
  for (const auto& [name, next] : to.controllers) {
    const auto old = from.controllers.find(name);
    if (old == from.controllers.end() || old->second == next) continue;
    if (!needs_a_link(old->second) && !needs_a_link(next)) continue;
    receivers.insert(name);
    both_ends.insert(name);
    for (const IncomingLink& link : old->second.links.incoming) {
      if (link.is_vital()) both_ends.insert(link.sender);
    }
  }
  std::map<std::string, std::string> changed;
  if (receivers.empty()) return changed;
  const auto old_programs = programs_of(before, from, receivers);
  const auto new_programs = programs_of(after, to, both_ends);
  Waits waits;
  for (const std::string& name : receivers) {
    // No host of this release can be running a program that it refuses.
    if (!old_programs.contains(name) || !new_programs.contains(name)) continue;
    const Side old{from.controllers.at(name).links.incoming, *old_programs.at(name)};
    const Side next{to.controllers.at(name).links.incoming, *new_programs.at(name)};
    for (const IncomingLink& link : next.links) {
      const bool holds_nothing = after.rules >= Level::k0_8 && link.is_needed_to_start() &&
                                 !old.has_variable_of(link, next);
      const bool is_gained = link.is_vital() && old.lacks(link, next);
      if (is_gained && is_live && !silent.contains(link.sender)) {
        waits.emplace(name, link);
      } else if (is_gained || holds_nothing) {
        changed.emplace(name, name_of(link, name));
      }
    }
    for (const IncomingLink& link : old.links) {
      // A sender that is removed has stopped, so the old program waits.
      if (!link.is_vital() || !to.controllers.contains(link.sender) || !next.lacks(link, old))
        continue;
      if (is_live && new_programs.contains(link.sender) &&
          offers(*new_programs.at(link.sender), link, old)) {
        offer(link.from, to.controllers.at(link.sender).links.outgoing);
      } else {
        changed.emplace(name, name_of(link, name));
      }
    }
  }
  // One that stands still changes at once.
  std::erase_if(waits, [&](const auto& each) { return silent.contains(each.first); });
  drop_those_that_end(waits);
  for (const auto& [name, link] : waits) changed.emplace(name, name_of(link, name));
  return changed;
}

}  // namespace vplc::deploy
