#include "deploy/plant_copy.hpp"

#include <fmt/format.h>

#include "base/file.hpp"
#include "deploy/archive.hpp"
#include "deploy/layout.hpp"
#include "deploy/own_description.hpp"
#include "deploy/rollout.hpp"
#include "deploy/started_since.hpp"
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

/// For each program file or folder that the description names outside its own folder, its place in
/// the copy.
using Outsiders = std::map<fs::path, fs::path>;

Outsiders outsiders_of(const plant::Plant& plant) {
  Outsiders places;
  for (const plant::Controller& controller : plant.controllers) {
    for (const fs::path& path : controller.program_files) {
      if (!within_plant(plant, path).empty() || places.contains(path)) continue;
      const fs::path place = fs::path(kOtherPrograms) / std::to_string(places.size() + 1);
      places[path] =
          path.filename().empty() || path.filename() == ".." ? place : place / path.filename();
    }
  }
  return places;
}

fs::path place_of(const plant::Plant& plant, const Outsiders& outsiders, const fs::path& file) {
  if (fs::path place = within_plant(plant, file); !place.empty()) return place;
  if (outsiders.contains(file)) return outsiders.at(file);
  for (const auto& [folder, place] : outsiders) {
    const fs::path relative = file.lexically_relative(folder);
    if (!relative.empty() && *relative.begin() != "..") return place / relative;
  }
  return {};
}

/// The description, naming the copies of those programs.
std::string redirect(std::string text, const plant::Plant& plant, const Outsiders& outsiders) {
  const auto whole = [](const fs::path& path) { return fs::absolute(path).lexically_normal(); };
  std::map<fs::path, fs::path> places;
  for (const auto& [path, place] : outsiders) places[whole(path)] = place;
  const fs::path top = whole(plant.file).parent_path();
  for (std::size_t open = 0; (open = text.find_first_of("\"'", open)) != std::string::npos;
       ++open) {
    const std::size_t close = text.find_first_of(std::string{text[open], '\n'}, open + 1);
    if (close == std::string::npos || text[close] == '\n') continue;
    const std::string quoted = text.substr(open + 1, close - open - 1);
    const auto found = quoted.empty() ? places.end() : places.find(whole(top / quoted));
    const std::string& next = found != places.end() ? found->second.native() : quoted;
    text.replace(open + 1, quoted.size(), next);
    open += next.size() + 1;
  }
  return text;
}

/// The digest of each file, by its place in the copy. A revision has only the files' own names, so
/// the folders come from the description and from this machine's files.
std::map<fs::path, std::string> lay_out(const plant::Plant& plant, const Revision& revision,
                                        const Outsiders& outsiders) {
  std::map<fs::path, std::string> digests;
  for (const plant::Controller& controller : plant.controllers) {
    const auto sources = revision.controllers.find(controller.name);
    if (sources == revision.controllers.end()) continue;
    std::vector<fs::path> named = st::expand_folders(controller.program_files);
    // A file that this machine lacks came from a folder: an entry that is none of the files.
    fs::path folder;
    for (const fs::path& entry : controller.program_files) {
      const auto is_it = [&](const auto& file) { return entry.filename() == file.first; };
      if (folder.empty() && std::ranges::none_of(sources->second.files, is_it)) {
        folder = place_of(plant, outsiders, entry);
      }
    }
    for (const auto& [name, digest] : sources->second.files) {
      fs::path place;
      if (const auto found = std::ranges::find(named, fs::path(name), &fs::path::filename);
          found != named.end()) {
        place = place_of(plant, outsiders, *found);
        named.erase(found);
      }
      if (place.empty() && !folder.empty()) place = folder / name;
      if (place.empty() || digests.emplace(place, digest).first->second != digest) {
        digests.emplace((folder.empty() ? fs::path(kOtherPrograms) : folder) / digest / name,
                        digest);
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
  const fs::path within = within_plant(local, local.revisions_folder);
  const fs::path revisions = folder / (within.empty() ? fs::path("revisions") : within);
  if (newest > 0) {
    const std::unique_ptr<Archive> copy = folder_archive(revisions);
    if (archive->oldest() < newest) archive->copy_to(*copy, newest - 1);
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
  const Outsiders outsiders = outsiders_of(plant);
  write_file(
      folder / local.file.filename(),
      redirect(revision.description.empty() ? own.text : revision.description, plant, outsiders));
  for (const auto& [place, digest] : lay_out(plant, revision, outsiders)) {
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
