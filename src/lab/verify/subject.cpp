#include "lab/verify/subject.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.hpp"
#include "lab/verify/link_board.hpp"
#include "plant/description/stand_in.hpp"
#include "st/links.hpp"

namespace vplc::verify {

void Subject::add_edition(const plant::Loaded& loaded) {
  if ((loaded.rewired & ~(controller->io.all() | later_couplers)) != 0) return;
  if (const st::Links* links = loaded.program->links(); links != nullptr && link_board) {
    for (const st::Feed& feed : links->feeds) {
      LinkPost& post = link_board->posts[feed.sender];
      post.name = feed.name;
      post.followers[controller->id].name = controller->name;
    }
  }
  Edition edition(loaded, watched_tags);
  if (find_edition(edition.id) == nullptr) editions.push_back(std::move(edition));
}

std::optional<std::uint32_t> Subject::host_at(Address lane) const {
  for (const std::uint32_t host : controller->seats) {
    const Address own = plant::lane_address(plant->hosts[host], *controller);
    if (own != lane && plant->networks.twin(own) != lane) continue;
    // A lineage has a host once for each address and number of cores that it has had.
    return *std::ranges::find(controller->seats, plant->hosts[host].name,
                              [&](std::uint32_t each) { return plant->hosts[each].name; });
  }
  return std::nullopt;
}

const Edition* Subject::find_edition(std::uint64_t id) const {
  const auto found = id == 0 ? editions.begin() : std::ranges::find(editions, id, &Edition::id);
  return found == editions.end() ? nullptr : &*found;
}

std::vector<Subject> subjects_of(const plant::Plant& plant, std::span<const plant::Loaded> programs,
                                 const std::vector<std::string>& watched_tags) {
  std::vector<Subject> subjects;
  const auto link_board = std::make_shared<LinkBoard>();
  for (std::uint32_t index = 0; index < plant.controllers.size(); ++index) {
    subjects.push_back({&plant, &plant.controllers[index], index, watched_tags});
    subjects.back().link_board = link_board;
    subjects.back().add_edition(programs[index]);
  }
  return subjects;
}

std::vector<plant::Loaded> recorded_programs(const plant::Plant& plant,
                                             const std::vector<std::uint32_t>& indexes) {
  try {
    return plant::load_programs(plant, indexes);
  } catch (const InputError& error) {
    throw InputError(
        fmt::format("{}\nThis says nothing against the run. If an earlier release accepted this "
                    "program and made the recording, use that release",
                    error.what()));
  }
}

std::vector<Subject> subjects_of(const plant::Plant& plant) {
  return subjects_of(plant, plant::load_with_stand_ins(plant, plant.all_controllers()));
}

std::vector<Subject> subjects_of(const Lineage& lineage) {
  std::vector<Subject> subjects = subjects_of(lineage.plant);
  for (Subject& subject : subjects) {
    subject.added = subject.index >= lineage.first_controllers;
    subject.rebuilt = lineage.rebuilt.contains(subject.index);
    subject.removed = lineage.removed.contains(subject.index);
  }
  return subjects;
}

std::vector<Subject> changing_subjects_of(const Lineage& lineage,
                                          std::span<const plant::Loaded> changed) {
  std::vector<Subject> subjects = subjects_of(lineage);
  for (std::size_t index = 0; index < changed.size(); ++index) {
    subjects[index].add_edition(changed[index]);
  }
  for (const auto& [index, io] : lineage.rewirings) {
    plant::Loaded loaded = subjects[index].editions.front().loaded;
    loaded.rewired = io.rewired();
    loaded.settings = plant::changed_settings_of(io);
    subjects[index].add_edition(loaded);
  }
  return subjects;
}

}  // namespace vplc::verify
