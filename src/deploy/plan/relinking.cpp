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
    return st::link_key_of(link.from, program.find_tag(link.to));
  }
  [[nodiscard]] bool lacks(const IncomingLink& link, const Side& its_side) const {
    return std::ranges::none_of(links, [&](const IncomingLink& own) {
      return own.sender == link.sender && own.to == link.to && key_of(own) == its_side.key_of(link);
    });
  }
  /// Whether a change from this side carries a value into the link's variable.
  [[nodiscard]] bool has_variable_of(const IncomingLink& link, const Side& its_side) const {
    try {
      return key_of(link) == its_side.key_of(link);
    } catch (const InputError&) {
      return false;
    }
  }
};

}  // namespace

std::map<std::string, std::string> changed_vital_links(const plant::Plant& before,
                                                       const Revision& from,
                                                       const plant::Plant& after,
                                                       const Revision& to) {
  const auto needs_a_link = [](const Sources& sources) {
    return std::ranges::any_of(sources.links.incoming, &IncomingLink::is_needed_to_start);
  };
  std::set<std::string> receivers;
  for (const auto& [name, next] : to.controllers) {
    const auto old = from.controllers.find(name);
    if (old == from.controllers.end() || old->second == next) continue;
    if (needs_a_link(old->second) || needs_a_link(next)) receivers.insert(name);
  }
  std::map<std::string, std::string> changed;
  if (receivers.empty()) return changed;
  const auto old_programs = programs_of(before, from, receivers);
  const auto new_programs = programs_of(after, to, receivers);
  for (const std::string& name : receivers) {
    // No host of this release can be running a program that it refuses.
    if (!old_programs.contains(name) || !new_programs.contains(name)) continue;
    const Side old{from.controllers.at(name).links.incoming, *old_programs.at(name)};
    const Side next{to.controllers.at(name).links.incoming, *new_programs.at(name)};
    for (const IncomingLink& link : next.links) {
      const bool holds_nothing = after.rules >= Level::k0_8 && link.is_needed_to_start() &&
                                 !old.has_variable_of(link, next);
      if ((link.is_vital() && old.lacks(link, next)) || holds_nothing)
        changed.emplace(name, name_of(link, name));
    }
    for (const IncomingLink& link : old.links) {
      // A sender that is removed has stopped, so the old program waits.
      if (link.is_vital() && to.controllers.contains(link.sender) && next.lacks(link, old)) {
        changed.emplace(name, name_of(link, name));
      }
    }
  }
  return changed;
}

}  // namespace vplc::deploy
