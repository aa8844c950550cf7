#include "deploy/plant_copy.hpp"

#include <fmt/format.h>

#include "base/file.hpp"
#include "deploy/archive.hpp"
#include "deploy/layout.hpp"
#include "deploy/own_description.hpp"
#include "deploy/rollout.hpp"
#include "st/files/folders.hpp"

namespace vplc::deploy {
namespace {

namespace fs = std::filesystem;

/// For what the description keeps outside its own folder, or this machine no longer has.
constexpr std::string_view kOtherPrograms = "other-programs";

/// Empty if it is not within the description's folder.
fs::path within_plant(const plant::Plant& plant, const fs::path& path) {
  const fs::path top = fs::absolute(plant.file).lexically_normal().parent_path();
  const fs::path relative = fs::absolute(path).lexically_normal().lexically_relative(top);
  return relative.empty() || *relative.begin() == ".." ? fs::path() : relative;
}

/// The digest of each file, by its place in the copy. A revision has only the files' own names, so
/// the folders come from the description and from this machine's files.
std::map<fs::path, std::string> lay_out(const plant::Plant& plant, const Revision& revision) {
  std::map<fs::path, std::string> digests;
  for (const plant::Controller& controller : plant.controllers) {
    const auto sources = revision.controllers.find(controller.name);
    if (sources == revision.controllers.end()) continue;
    std::vector<fs::path> named = st::expand_folders(controller.program_files);
    for (const auto& [name, digest] : sources->second.files) {
      fs::path place;
      if (const auto found = std::ranges::find(named, fs::path(name), &fs::path::filename);
          found != named.end()) {
        place = within_plant(plant, *found);
        named.erase(found);
      }
      if (place.empty() || digests.emplace(place, digest).first->second != digest) {
        digests.emplace(fs::path(kOtherPrograms) / digest / fs::path(name).filename(), digest);
      }
    }
  }
  return digests;
}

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

PlantCopy copy_plant(const fs::path& plant_file, const fs::path& folder) {
  const OwnDescription own = read_own(plant_file, plant::every_controller);
  const plant::Plant& local = own.plant;
  const std::unique_ptr<Archive> archive = archive_of(local);
  const std::uint64_t newest = archive->newest();
  Revision revision;
  if (newest > 0) {
    const fs::path place = within_plant(local, local.revisions_folder);
    const std::unique_ptr<Archive> copy =
        folder_archive(folder / (place.empty() ? fs::path("revisions") : place));
    if (archive->oldest() < newest) archive->copy_to(*copy, newest - 1);
    revision = archive->copy_to(*copy, newest);
  }
  plant::Plant plant =
      newest > 0 ? plant_of(revision, local, plant::every_controller) : ask_hosts(local, revision);
  write_file(folder / local.file.filename(),
             revision.description.empty() ? own.text : revision.description);
  for (const auto& [place, digest] : lay_out(plant, revision)) {
    fs::create_directories((folder / place).parent_path());
    write_file(folder / place, revision.texts.at(digest));
  }
  std::string text =
      newest > 0 ? fmt::format("The description and programs are those of revision {}.", newest)
                 : "The description and programs are those that the hosts started with: it was "
                   "never deployed.";
  if (exists(folder / kOtherPrograms)) {
    text += fmt::format(" Those that are not beside the description are in {}.", kOtherPrograms);
  }
  return {std::move(plant), std::move(text)};
}

}  // namespace vplc::deploy
