#include "deploy/revision/plant_copy.hpp"

#include <fmt/format.h>

#include "base/file.hpp"
#include "deploy/agent/own_description.hpp"
#include "deploy/agent/started_since.hpp"
#include "deploy/archive/archive.hpp"
#include "deploy/archive/in_force.hpp"
#include "deploy/archive/saved_places.hpp"
#include "deploy/folder/base.hpp"
#include "deploy/revision/layout.hpp"
#include "deploy/revision/program_copy.hpp"
#include "deploy/rollout/recovery.hpp"
#include "deploy/rollout/rollout.hpp"
#include "plant/description/relocate.hpp"
#include "st/runtime/temporary_folder.hpp"

namespace vplc::deploy {
namespace {

namespace fs = std::filesystem;

/// Its backups say what each index and latch stands for.
constexpr std::uint32_t kFirstReleaseWithLegend = 7;

/// Before the first deploy, only the hosts know what runs: the files may have been edited since.
/// Those serve for a controller whose hosts do not answer.
plant::Plant ask_hosts(const plant::Plant& local, Revision& revision) {
  constexpr plant::Access kAccess = plant::Access::read_only;
  revision.description = running_description(local, kAccess).value_or("");
  plant::Plant plant = revision.description.empty()
                           ? local
                           : read_beside(local, revision.description, plant::every_controller);
  revision = Rollout(plant, kAccess).running(revision);
  std::vector<std::uint32_t> unheard = plant.all_controllers();
  std::erase_if(unheard, [&](std::uint32_t index) {
    return revision.controllers.contains(plant.controllers[index].name);
  });
  revision.take_files(plant, unheard);
  return plant;
}

}  // namespace

PlantCopy copy_plant(const fs::path& plant_file, const fs::path& folder,
                     const std::string& stored) {
  const OwnDescription own = read_own(plant_file, plant::every_controller);
  const plant::Plant& local = own.plant;
  const std::unique_ptr<Archive> archive = archive_of(local);
  Revision revision = stored.empty() ? Revision() : decode_revision(stored);
  const std::uint64_t newest =
      stored.empty() ? number_in_force(*archive, archive->get(archive->newest(), Share{}))
                     : revision.number;
  const fs::path within = within_plant(local, local.revisions_folder);
  const fs::path revisions = folder / (within.empty() ? fs::path("revisions") : within);
  if (!stored.empty()) {
    fs::create_directories(revisions);
    write_file(revisions / fmt::format("{}.json", newest), stored);
  } else if (newest > 0) {
    const std::unique_ptr<Archive> copy = folder_archive(revisions);
    if (archive->has(newest - 1)) archive->copy_to(*copy, newest - 1);
    revision = archive->copy_to(*copy, newest);
    // Hosts may have no compiler. An id from etcd becomes a file's name.
    for (const std::string& id : archive->code_ids()) {
      const bool is_plain = !id.empty() && std::ranges::all_of(id, [](unsigned char each) {
        return std::isalnum(each) != 0;
      });
      if (is_plain) copy->put_code(id, archive->get_code(id));
    }
  }
  plant::Plant plant =
      newest > 0 ? plant_of(revision, local, plant::every_controller) : ask_hosts(local, revision);
  note_started_since(plant, revision, revisions);
  save_places(revision, local, folder);
  if (newest > 0 && !local.etcd.empty()) {
    // etcd's plant has no use for the `revisions` folder, so that may get left out of a rebuild.
    Revision second = revision;
    second.stopped_by = still_stopped_by(revision, revisions);
    write_file(backup_copy_beside(folder / local.file.filename()), encode(second));
  }
  plant::Locations locations{.programs = copy_programs(plant, revision, folder)};
  if (newest > 0 && local.etcd.empty()) locations.revisions = revisions.lexically_relative(folder);
  write_file(
      folder / local.file.filename(),
      plant::relocate(local.file, revision.description.empty() ? own.text : revision.description,
                      locations));
  if (newest > 0 && !revision.description.empty()) {
    note_base({.file = folder / local.file.filename(), .cache_folder = folder},
              Base{snapshot_of(plant, revision)});
  }
  std::string text =
      newest > 0 ? fmt::format("The description and programs are those of revision {}.", newest)
                 : "The description and programs are those that the hosts started with: it was "
                   "never deployed.";
  if (!stored.empty()) text += " A host gave that, with no machine code, so a rebuild needs gcc.";
  if (exists(folder / kOtherPrograms)) {
    text += fmt::format(
        " Those that are not beside the description, or whose folder is not known here, are in {}.",
        kOtherPrograms);
  }
  return {std::move(plant), std::move(text)};
}

std::set<std::string> with_other_places(const plant::Plant& plant, const Revision& earlier,
                                        const Revision& later) {
  std::vector<std::uint32_t> edited = plant.all_controllers();
  std::erase_if(edited, [&](std::uint32_t index) {
    const std::string& name = plant.controllers[index].name;
    return !earlier.controllers.contains(name) || !later.controllers.contains(name) ||
           earlier.controllers.at(name) == later.controllers.at(name);
  });
  const std::array<st::TemporaryFolder, 2> folders;
  const auto before = compile_accepted(plant, earlier, edited, folders[0].path());
  const auto after = compile_accepted(plant, later, edited, folders[1].path());
  std::set<std::string> names;
  for (const std::uint32_t index : edited) {
    const std::string& name = plant.controllers[index].name;
    if (!before.contains(name) || !after.contains(name) ||
        before.at(name)->layout() != after.at(name)->layout())
      names.insert(name);
  }
  return names;
}

std::set<std::string> unedited_since(const fs::path& folder, const plant::Plant& plant) try {
  const std::unique_ptr<Archive> copy = folder_archive(folder / "revisions");
  const Revision saved = copy->get(copy->newest());
  // A later one may have been deployed from within the copy, after its values were saved.
  if (saved.release >= kFirstReleaseWithLegend) return {};
  const Rollout rollout(plant, plant::Access::read_only);
  const std::unique_ptr<Archive> archive = archive_of(plant);
  const Revision running = rollout.running(archive->get(archive->newest()));
  std::set<std::string> names;
  for (const auto& [name, now] : running.controllers) {
    const auto then = saved.controllers.find(name);
    if (then != saved.controllers.end() && then->second.files == now.files &&
        then->second.program_name == now.program_name)
      names.insert(name);
  }
  for (const auto& [host, holdings] : rollout.holdings()) {
    for (const std::string& name : holdings.outdated) names.erase(name);
  }
  // The last deploy may not have ended, and the values are then those of the program before it.
  if (copy->has(saved.number - 1)) {
    for (const std::string& name : with_other_places(plant, copy->get(saved.number - 1), saved))
      names.erase(name);
  }
  return names;
} catch (const std::runtime_error&) {
  return {};
}

}  // namespace vplc::deploy
