#include "deploy/agent/last_start.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>
#include <set>
#include <sstream>

#include "base/error.hpp"
#include "base/file.hpp"
#include "deploy/archive/archive.hpp"
#include "deploy/archive/field_copy.hpp"
#include "deploy/plan/lost_seats.hpp"
#include "deploy/revision/layout.hpp"
#include "deploy/revision/packing.hpp"
#include "os/synced_file.hpp"

namespace vplc::deploy {
namespace {

namespace fs = std::filesystem;

fs::path copy_in(const fs::path& data_folder) {
  return data_folder / "started-from.toml.zst";
}

/// As releases up to 0.5.0 wrote it.
fs::path plain_copy_in(const fs::path& data_folder) {
  return data_folder / "started-from.toml";
}

fs::path programs_in(const fs::path& data_folder) {
  return data_folder / "started-with.json";
}

/// Packed lines, each with a controller and its hosts.
fs::path seats_in(const fs::path& data_folder) {
  return data_folder / "started-seats.zst";
}

fs::path parent_of(const fs::path& folder) {
  return (fs::absolute(folder) / "..").lexically_normal();
}

std::optional<std::string> read_if_there(const fs::path& file) {
  try {
    return read_file(file, SIZE_MAX);
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

std::optional<std::string> description_in(const fs::path& data_folder) try {
  if (auto plain = read_if_there(plain_copy_in(data_folder))) return plain;
  return unpack(read_file(copy_in(data_folder), SIZE_MAX));
} catch (const std::runtime_error&) {
  return std::nullopt;
}

bool describes(const plant::Plant& local, const std::string& text) {
  try {
    return read_by_any_rules(local.file, text, plant::seated_on({})).name == local.name;
  } catch (const InputError&) {
    return false;
  }
}

fs::path pointer_of(const plant::Plant& local, const std::string& host) {
  return local.cache_folder / ("data-folder-of-" + host);
}

/// It is there if the host's last start had `--data`.
fs::path option_pointer_of(const plant::Plant& local, const std::string& host) {
  return local.cache_folder / ("data-option-of-" + host);
}

std::optional<fs::path> folder_with_values(const fs::path& pointer) {
  const std::optional<std::string> path = read_if_there(pointer);
  if (!path) return std::nullopt;
  std::error_code unknown;
  const fs::path folder = fs::weakly_canonical(pointer.parent_path() / *path, unknown);
  return exists(folder / "retained.log", unknown) ? std::optional(folder) : std::nullopt;
}

/// A copy that was made while the host ran, or before it last ran, lacks confirmed writes.
bool has_values_of(const fs::path& folder, const fs::path& other) {
  std::error_code unknown;
  if (fs::equivalent(other, folder, unknown)) return true;
  std::ifstream original(other / "retained.log", std::ios::binary);
  std::ifstream copy(folder / "retained.log", std::ios::binary);
  using Byte = std::istreambuf_iterator<char>;
  return copy && std::equal(Byte(original), Byte(), Byte(copy), Byte());
}

std::optional<std::string> newest_under(const plant::Plant& local,
                                        const std::set<fs::path>& parents) {
  std::multimap<fs::file_time_type, fs::path, std::greater<>> copies;
  for (const fs::path& parent : parents) {
    std::error_code missing;
    for (const fs::path& folder : fs::directory_iterator(parent, missing)) {
      for (const fs::path& copy : {copy_in(folder), plain_copy_in(folder)}) {
        const fs::file_time_type written = fs::last_write_time(copy, missing);
        if (!missing) copies.emplace(written, folder);
      }
    }
  }
  for (const auto& [written, folder] : copies) {
    std::optional<std::string> found = description_in(folder);
    if (found && describes(local, *found)) return found;
  }
  return std::nullopt;
}

}  // namespace

void note_start(const fs::path& data_folder, const std::string& packed, const Revision& sole) {
  try {
    // First, so that a full disk leaves no older programs behind.
    fs::remove(programs_in(data_folder));
    if (!packed.empty()) replace_file(copy_in(data_folder), packed, os::sync_file);
    fs::remove(plain_copy_in(data_folder));
    if (packed.empty()) {
      fs::remove(copy_in(data_folder));
      return;
    }
    os::sync_folder(data_folder);
    if (sole.controllers.empty()) return;
    replace_file(programs_in(data_folder), encode(sole), os::sync_file);
    os::sync_folder(data_folder);
  } catch (const std::system_error&) {
    // A host must be able to restart on a full disk.
  }
}

void note_seats(const fs::path& data_folder, const Revision& revision) try {
  std::string lines;
  for (const auto& [name, placement] : revision.placements)
    lines += fmt::format("{} {}\n", name, fmt::join(placement.preferred(), " "));
  const std::string packed = pack(lines, Effort::least);
  if (lines.empty() || read_if_there(seats_in(data_folder)) == packed) return;
  replace_file(seats_in(data_folder), packed, os::sync_file);
} catch (const std::system_error&) {
  // A host must be able to restart on a full disk.
}

bool has_had_a_revision(const fs::path& data_folder) {
  return exists(seats_in(data_folder));
}

std::optional<std::string> seat_lost_since_revision(const fs::path& data_folder,
                                                    const plant::Plant& next) try {
  std::istringstream lines(unpack(read_file(seats_in(data_folder), SIZE_MAX)));
  std::map<std::string, std::string> hosts;
  for (std::string name; lines >> name;) std::getline(lines, hosts[name]);
  for (const plant::Controller& controller : next.controllers) {
    std::istringstream words(hosts[controller.name]);
    for (std::string host; words >> host;) {
      if (auto loss = lost_seat(next, controller, host)) return loss;
    }
  }
  return std::nullopt;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

bool has_started_from_files(const fs::path& data_folder) {
  return description_in(data_folder).has_value();
}

Revision last_sole_programs(const fs::path& data_folder) {
  return read_copy(programs_in(data_folder)).value_or(Revision());
}

std::optional<std::string> last_start(const plant::Plant& local, const fs::path& data_folder) {
  std::optional<std::string> own = description_in(data_folder);
  return own ? own : newest_under(local, {parent_of(data_folder)});
}

std::optional<std::string> last_start(const plant::Plant& local) {
  std::set<fs::path> parents;
  for (const plant::Host& host : local.hosts) parents.insert(parent_of(host.data_folder));
  return newest_under(local, parents);
}

fs::path data_folder_in_use(const plant::Plant& local, const plant::Host& host) {
  return folder_with_values(option_pointer_of(local, host.name)).value_or(host.data_folder);
}

Revision last_kept(const plant::Plant& local) {
  Revision last;
  for (const plant::Host& host : local.hosts) {
    try {
      const std::unique_ptr<Archive> kept =
          folder_archive(data_folder_in_use(local, host) / "revisions");
      if (kept->newest() > last.number) last = kept->get(kept->newest(), Share{});
    } catch (const std::runtime_error&) {
      // The hosts compare for themselves.
    }
  }
  return last;
}

void note_data_folder(const plant::Plant& local, const std::string& host, const fs::path& folder,
                      bool is_described) {
  try {
    fs::create_directories(local.cache_folder);
    if (is_described) fs::remove(option_pointer_of(local, host));
    // Relative, so that a copy of the plant's folder does not point at the original's data.
    replace_file(is_described ? pointer_of(local, host) : option_pointer_of(local, host),
                 fs::relative(folder, local.cache_folder).native());
  } catch (const std::system_error&) {
    // The cache may be read-only.
  }
}

bool has_run_here(const plant::Plant& local) {
  return std::ranges::any_of(local.hosts, [&](const plant::Host& host) {
    return read_if_there(pointer_of(local, host.name)) ||
           read_if_there(option_pointer_of(local, host.name));
  });
}

std::optional<std::string> deserted_data_folder(const plant::Plant& local, const std::string& host,
                                                const fs::path& folder) {
  const std::optional<fs::path> before = folder_with_values(pointer_of(local, host));
  // That may have been the values' new place, or a scratch folder.
  const std::optional<fs::path> given = folder_with_values(option_pointer_of(local, host));
  const bool has_described = !before || has_values_of(folder, *before);
  if (!given) return has_described ? std::nullopt : std::optional(before->string());
  if (has_values_of(folder, *given)) return std::nullopt;
  if (has_described) return given->string() + ", which `--data` named at its last start";
  return fmt::format("{} if `--data` has moved them there, and otherwise in {}", given->string(),
                     before->string());
}

}  // namespace vplc::deploy
