#include "deploy/revision/program_copy.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "base/file.hpp"
#include "deploy/revision/blake2b.hpp"
#include "st/front/folders.hpp"
#include "st/limits.hpp"

namespace vplc::deploy {
namespace {

namespace fs = std::filesystem;

/// A name and a digest.
using File = decltype(Sources::files)::value_type;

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

/// The files that entries of `program` stand for. Many controllers share an entry.
class Listings {
 public:
  Listings() = default;
  /// The folders that the revision lists have its files, whatever they hold on this machine.
  Listings(const plant::Plant& plant, const Revision& revision) : rules_(revision.rules) {
    if (!revision.folders || revision.folders->empty()) return;
    for (const fs::path& entry : entries_of(plant)) {
      const auto listed = revision.folders->find(path_in(plant, entry));
      if (listed == revision.folders->end()) continue;
      for (const fs::path file : listed->second)
        known_[entry].push_back(entry / file.lexically_relative(listed->first));
    }
  }

  std::vector<fs::path> of(const std::vector<fs::path>& entries, const fs::path& top = {}) {
    std::vector<fs::path> files;
    for (const fs::path& entry : entries) {
      const auto [known, fresh] = known_.try_emplace(entry);
      try {
        if (fresh) known->second = st::expand_folders({top / entry}, rules_);
      } catch (const InputError&) {
        known->second = {top / entry};  // As for a folder that is missing.
      }
      std::ranges::copy(known->second, std::back_inserter(files));
    }
    return files;
  }

 private:
  Level rules_ = kNewestLevel;
  std::map<fs::path, std::vector<fs::path>> known_;
};

/// Guesses where a file was that this machine lacks.
class Sharing {
 public:
  Sharing(const plant::Plant& plant, const Revision& revision) {
    for (const plant::Controller& controller : plant.controllers) {
      const auto sources = revision.controllers.find(controller.name);
      if (sources == revision.controllers.end()) continue;
      const std::set<File> files(sources->second.files.begin(), sources->second.files.end());
      for (const fs::path& entry : controller.program_files) {
        const auto is_it = [&](const File& file) { return entry.filename() == file.first; };
        if (std::ranges::any_of(files, is_it)) continue;
        Folder& folder = folders_[entry];
        if (folder.users++ == 0) folder.common = files;
        std::erase_if(folder.common, [&](const File& file) { return !files.contains(file); });
      }
    }
  }

  /// The most widely shared of its folders whose users all have the file. Empty if there is none.
  [[nodiscard]] fs::path folder_for(const plant::Controller& controller, const File& file) const {
    fs::path best;
    std::size_t most = 0;
    for (const fs::path& entry : controller.program_files) {
      const auto found = folders_.find(entry);
      if (found == folders_.end()) continue;
      if (found->second.users <= most || !found->second.common.contains(file)) continue;
      best = entry;
      most = found->second.users;
    }
    return best;
  }

 private:
  struct Folder {
    std::size_t users = 0;
    std::set<File> common;
  };
  std::map<fs::path, Folder> folders_;
};

}  // namespace

std::string path_in(const plant::Plant& plant, const fs::path& path) {
  const fs::path top = fs::absolute(plant.file).lexically_normal().parent_path();
  fs::path relative = fs::absolute(path).lexically_normal().lexically_relative(top);
  return as_utf8(relative.has_filename() ? relative : relative.parent_path());
}

std::set<fs::path> entries_of(const plant::Plant& plant) {
  std::set<fs::path> entries;
  for (const plant::Controller& controller : plant.controllers)
    entries.insert(controller.program_files.begin(), controller.program_files.end());
  return entries;
}

void note_folders(const plant::Plant& plant, Revision& revision) {
  Folders& folders = revision.folders.emplace();
  for (const fs::path& entry : entries_of(plant)) {
    if (!is_directory(entry)) continue;
    std::vector<std::string> files;
    for (const fs::path& file : st::expand_folders({entry}, plant.rules))
      files.push_back(path_in(plant, file));
    folders[path_in(plant, entry)] = std::move(files);
    for (const fs::path& project : st::twincat_projects_in(entry)) {
      std::string text = read_file(project, st::kMaxExportBytes);
      const std::string& digest = revision.projects[path_in(plant, project)] = digest_of(text);
      revision.texts[digest] = std::move(text);
    }
  }
}

Digests lay_out(const plant::Plant& plant, const Revision& revision) {
  std::optional<Sharing> sharing;
  const auto guess_folder = [&](const plant::Controller& controller, const File& file) {
    if (!sharing) sharing.emplace(plant, revision);
    return sharing->folder_for(controller, file);
  };
  std::set<std::string> seen;
  Listings listings(plant, revision);
  Digests digests;
  for (const plant::Controller& controller : plant.controllers) {
    const auto sources = revision.controllers.find(controller.name);
    if (sources == revision.controllers.end()) continue;
    // Most controllers have the files of another.
    std::string key;
    for (const fs::path& entry : controller.program_files) key.append(entry.native()) += '\0';
    for (const auto& [name, digest] : sources->second.files)
      key.append(digest).append(name) += '\0';
    if (!seen.insert(std::move(key)).second) continue;
    std::vector<fs::path> named = listings.of(controller.program_files);
    for (const File& file : sources->second.files) {
      const auto name_of = [](const fs::path& path) { return as_utf8(path.filename()); };
      if (const auto found = std::ranges::find(named, file.first, name_of); found != named.end()) {
        digests.emplace(*found, file.second);
        named.erase(found);
      } else if (const fs::path folder = guess_folder(controller, file); !folder.empty()) {
        digests.emplace(folder / file.first, file.second);
      }
    }
  }
  for (const auto& [path, digest] : revision.projects) {
    if (revision.texts.contains(digest))
      digests.emplace((plant.file.parent_path() / path).lexically_normal(), digest);
  }
  return digests;
}

fs::path within_plant(const plant::Plant& plant, const fs::path& path) {
  const fs::path top = fs::absolute(plant.file).lexically_normal().parent_path();
  const fs::path relative = fs::absolute(path).lexically_normal().lexically_relative(top);
  return relative.empty() || *relative.begin() == ".." ? fs::path() : relative;
}

std::map<std::string, std::vector<fs::path>> copy_programs(const plant::Plant& plant,
                                                           const Revision& revision,
                                                           const fs::path& folder) {
  const Outsiders outsiders = outsiders_of(plant);
  std::map<std::string, std::vector<fs::path>> programs;
  for (const plant::Controller& controller : plant.controllers) {
    for (const fs::path& entry : controller.program_files)
      programs[controller.name].push_back(place_of(plant, outsiders, entry));
  }
  Digests written;
  const auto write = [&](const fs::path& place, const std::string& digest) {
    const fs::path file = (folder / place).lexically_normal();
    if (!written.emplace(file, digest).second) return;
    fs::create_directories(file.parent_path());
    write_file(file, revision.texts.at(digest));
  };
  for (const auto& [file, digest] : lay_out(plant, revision)) {
    if (const fs::path place = place_of(plant, outsiders, file); !place.empty())
      write(place, digest);
  }

  const auto is_it = [&](const fs::path& path, const File& file) {
    const auto found = written.find(path.lexically_normal());
    return found != written.end() && File(path.filename(), found->second) == file;
  };
  // A controller that would get other files has its own named one by one. Those may in turn lie in
  // another's folder.
  for (std::size_t checked = SIZE_MAX; checked != written.size();) {
    checked = written.size();
    Listings listings;
    for (auto& [name, entries] : programs) {
      const auto sources = revision.controllers.find(name);
      if (sources == revision.controllers.end() ||
          std::ranges::equal(listings.of(entries, folder), sources->second.files, is_it)) {
        continue;
      }
      entries.clear();
      for (const auto& [file, digest] : sources->second.files)
        write(entries.emplace_back(fs::path(kOtherPrograms) / digest / file), digest);
    }
  }
  return programs;
}

}  // namespace vplc::deploy
