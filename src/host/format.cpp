#include "host/format.hpp"

#include <fmt/core.h>
#include <sys/stat.h>

#include <fstream>

#include "base/file.hpp"
#include "os/log.hpp"
#include "os/synced_file.hpp"
#include "plant/keys/keys.hpp"
#include "store/folder_disk.hpp"
#include "store/log.hpp"

namespace vplc::host {
namespace {

namespace fs = std::filesystem;

/// How the names of all that a host keeps beside its log begin. The folder may hold more than that.
constexpr std::array kOwnNames{"amendments",        "audit",     "captures", "drain",  "history",
                               "retained.removed-", "revisions", "started-", "tokens."};
/// Those of them that a host passes on to all others.
constexpr std::array kSharedNames{"amendments", "tokens."};

std::string label_of(const fs::path& log) {
  constexpr std::streamsize kHeadBytes = 4096;
  Bytes head(kHeadBytes);
  std::ifstream file(log, std::ios::binary);
  head.resize(file.read(reinterpret_cast<char*>(head.data()), kHeadBytes).gcount());
  return store::plant_id_in(head, log);
}

/// It names the plant of all files beside the log, for when that has been taken away.
fs::path mark_in(const fs::path& folder) {
  return folder / "started-for";
}

std::string plant_id_of_mark(const fs::path& folder) {
  std::string id;
  std::ifstream(mark_in(folder)) >> id;
  // It may become part of a folder's name.
  std::erase_if(id, [](unsigned char letter) { return std::isxdigit(letter) == 0; });
  return id;
}

/// Moves what a host keeps beside its log, as far as the names begin so, to a folder within it.
void move_aside(const plant::Plant& plant, const fs::path& folder,
                std::span<const char* const> names, const std::string& aside_name) {
  const fs::path aside = folder / aside_name;
  std::vector<fs::path> entries(fs::directory_iterator(folder), {});
  // The mark goes last, so that a start which breaks off can be repeated.
  std::partition(entries.begin(), entries.end(),
                 [&](const fs::path& each) { return each != mark_in(folder); });
  for (const fs::path& entry : entries) {
    const std::string name = entry.filename();
    std::error_code missing;
    if (std::ranges::none_of(names, [&](const char* own) { return name.starts_with(own); }) ||
        exists(aside / name) || equivalent(entry, plant.revisions_folder, missing)) {
      continue;
    }
    if (create_directory(aside))
      os::log(fmt::format("vplc: moving another plant's files to {}", aside.string()));
    fs::rename(entry, aside / name);
    os::sync_folder(aside);
  }
  os::sync_folder(folder);
}

/// It stays the same until that file goes, so a move that breaks off goes on to the same folder.
std::string aside_name_for(const std::string& plant_id, const fs::path& file) {
  struct stat status {};
  os::checked(stat(file.c_str(), &status), file.native());
  return fmt::format("foreign-{}-{}", plant_id, status.st_ctim.tv_sec);
}

}  // namespace

void claim_data_folder(const plant::Plant& plant, const fs::path& folder) {
  plant::create_plant_id(plant);
  const fs::path log = folder / "retained.log";
  const std::string label = label_of(log);
  const std::string id = label.empty() ? plant_id_of_mark(folder) : label;
  if (id.empty() || id == plant::read_plant_id(plant)) return;
  const store::FolderDisk lock(folder);
  move_aside(plant, folder, kOwnNames, aside_name_for(id, label.empty() ? mark_in(folder) : log));
}

void mark_data_folder(const plant::Plant& plant, const fs::path& folder) try {
  const std::string id = plant::read_plant_id(plant);
  if (id != plant_id_of_mark(folder)) replace_file(mark_in(folder), id + '\n', os::sync_file);
} catch (const std::system_error&) {
  // The disk has an alarm of its own, and the log names the plant too.
}

void format_data_folder(const plant::Plant& plant, const std::string& host_name,
                        const fs::path& folder) {
  const std::string id = plant::read_plant_id(plant);
  store::FolderDisk disk(folder);
  store::Log log(disk, 0, id, host_name);
  // Once the new log is there, all files beside it count as this plant's.
  if (log.is_new() && !log.was_foreign()) {
    const std::string marked = plant_id_of_mark(folder);
    if (marked.empty()) {
      move_aside(plant, folder, kSharedNames, aside_name_for("unknown", folder));
    } else if (marked != id) {
      move_aside(plant, folder, kOwnNames, aside_name_for(marked, mark_in(folder)));
    }
  }
  log.format();
}

}  // namespace vplc::host
