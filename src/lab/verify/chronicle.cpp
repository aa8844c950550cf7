#include "lab/verify/chronicle.hpp"

#include <fmt/core.h>

#include "base/error.hpp"
#include "deploy/archive/archive.hpp"
#include "deploy/archive/watch.hpp"

namespace vplc::verify {
namespace {

/// A machine's name may have no address where the recording is read.
void use_recorded_addresses(plant::Plant& plant, const record::Names& names) {
  for (plant::Host& host : plant.hosts) {
    const auto recorded = std::ranges::find(names.hosts, host.name, &record::Names::Host::name);
    if (host.is_unresolved() && recorded != names.hosts.end()) host.address.ip = recorded->ip;
  }
}

/// One for each layout among the recording's revisions.
std::vector<plant::Plant> kept_plants(const plant::Plant& described,
                                      std::span<const std::filesystem::path> folders,
                                      const record::Names& names,
                                      const std::filesystem::path& sources) {
  std::vector<plant::Plant> plants;
  std::set<std::string> layouts;
  for (const std::filesystem::path& folder : folders) {
    const auto archive = deploy::folder_archive(revisions_in(folder));
    for (std::uint64_t number = 1, newest = archive->newest(); number <= newest; ++number) {
      const deploy::Revision revision = archive->get(number);
      const deploy::Revision layout{.rules = revision.rules,
                                    .description = revision.description,
                                    .placements = revision.placements};
      if (revision.description.empty() || !layouts.insert(encode(layout)).second) continue;
      plants.push_back(deploy::plant_of(revision, described, plant::every_controller));
      use_recorded_addresses(plants.back(), names);
      deploy::apply_as_approved(revision, sources, plants.back().controllers);
    }
  }
  return plants;
}

/// A recording from before the first deploy has no revision, but that deploy recorded what ran.
std::optional<plant::Plant> earlier_plant(const plant::Plant& described,
                                          const record::Names& names) {
  try {
    const auto archive = deploy::archive_of(described);
    if (archive->oldest() != 1) return std::nullopt;
    plant::Plant first = deploy::plant_of(archive->get(1), described, plant::every_controller);
    if (record::names_of(first) == names) return first;
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "vplc: the first revision cannot be read: {}\n", error.what());
  }
  return std::nullopt;
}

plant::Plant first_plant(const plant::Plant& described, const std::vector<plant::Plant>& kept,
                         const record::Names& names) {
  const auto found = std::ranges::find(kept, names, record::names_of);
  if (found != kept.end()) return *found;
  plant::Plant in_effect = deploy::in_effect(described, plant::every_controller);
  if (record::names_of(in_effect) == names) return in_effect;
  if (record::names_of(described) == names) return described;
  return earlier_plant(described, names).value_or(described);
}

Lineage lineage_of(const plant::Plant& described, const std::vector<plant::Plant>& kept,
                   const record::Names& names) {
  Lineage lineage(first_plant(described, kept, names));
  for (const plant::Plant& later : kept) lineage.add(later);
  return lineage;
}

/// `room` stands in for the folder of the description.
Lineage own_lineage(const record::Recording& recording,
                    std::span<const std::filesystem::path> folders,
                    const std::filesystem::path& room) {
  const plant::Plant nowhere{.name = recording.names().plant,
                             .file = room / "plant.toml",
                             .keys_folder = room / "keys",
                             .cache_folder = room / "cache",
                             .revisions_folder = room / "revisions"};
  const std::vector<plant::Plant> kept = kept_plants(nowhere, folders, recording.all_names(), room);
  if (std::ranges::count(kept, recording.names(), record::names_of) == 0) {
    throw InputError(
        "the recording does not hold its description, so name that before the folders");
  }
  return lineage_of(nowhere, kept, recording.names());
}

}  // namespace

std::filesystem::path revisions_in(const std::filesystem::path& recording_folder) {
  return recording_folder / "revisions";
}

Chronicle::Chronicle(const plant::Plant& local, std::filesystem::path folder,
                     const deploy::Revision& first)
    : local_(local),
      folder_(std::move(folder)),
      names_(record::read_names(folder_)),
      newest_(first.number) {
  if (first.description.empty()) keep(deploy::revision_of_files(local));
  if (first.number > 0) keep(first);
}

void Chronicle::keep(deploy::Revision revision) {
  // Several recorders may share the folder.
  const auto kept = deploy::folder_archive(revisions_in(folder_));
  do {
    revision.number = kept->newest() + 1;
  } while (!kept->put(revision));
  if (revision.description.empty()) return;
  record::Names names =
      record::names_of(deploy::plant_of(revision, local_, plant::every_controller));
  if (names != names_) record::write_later_names(folder_, names);
  names_ = std::move(names);
}

void Chronicle::catch_up() {
  try {
    const auto archive = deploy::archive_of(local_);
    for (const std::uint64_t newest = archive->newest(); newest_ < newest; ++newest_) {
      keep(archive->get(newest_ + 1));
    }
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "vplc: the recording may lack a revision: {}\n", error.what());
  }
}

RecordedPlant::RecordedPlant(const plant::Plant& described, const record::Recording& recording,
                             std::span<const std::filesystem::path> folders)
    : lineage_(lineage_of(described,
                          kept_plants(described, folders, recording.all_names(), sources_.path()),
                          recording.names())) {}

RecordedPlant::RecordedPlant(const record::Recording& recording,
                             std::span<const std::filesystem::path> folders)
    : lineage_(own_lineage(recording, folders, sources_.path())) {}

}  // namespace vplc::verify
