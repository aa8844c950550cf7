#include "deploy/agent/level_of_files.hpp"

#include "base/file.hpp"
#include "client/client.hpp"
#include "deploy/agent/last_start.hpp"
#include "deploy/revision/layout.hpp"
#include "plant/keys/keys.hpp"
#include "store/log.hpp"
#include "store/memory_disk.hpp"

namespace vplc::deploy {
namespace {

namespace fs = std::filesystem;

struct Evidence {
  /// A controller has run there at this level.
  std::optional<Level> ran_at;
  /// That of a host which has started there, or else the newest for a folder that was formatted.
  std::optional<Level> likely;
  std::map<std::uint32_t, std::uint64_t> runs;
};

Evidence evidence_in(const plant::Plant& plant, const fs::path& data_folder) try {
  store::MemoryDisk copy;
  const std::string bytes = read_file(data_folder / "retained.log", SIZE_MAX);
  copy.file.emplace(bytes.begin(), bytes.end());
  const store::Log log(copy, 0, plant::read_plant_id(plant));
  if (!log.moves().empty()) return {.ran_at = log.level(), .runs = log.moves()};
  if (log.origin() == wire::LogOrigin::unknown) return {};
  return {.likely = has_started_from_files(data_folder) ? log.found_level() : kNewestLevel};
} catch (const std::runtime_error&) {
  return {};  // The host reports what is wrong with its log.
}

std::optional<Level> ask_hosts(const plant::Plant& plant) try {
  return level_of_hosts(client::Client(plant, plant::Access::read_only).status());
} catch (const std::runtime_error&) {
  return std::nullopt;  // The token cannot be read.
}

std::optional<Level> level_shown(const plant::Plant& local) {
  if (const std::optional<Level> level = ask_hosts(local)) return level;
  std::optional<Level> likely;
  for (const plant::Host& host : local.hosts) {
    const Evidence found = evidence_in(local, host.data_folder);
    if (found.ran_at) return found.ran_at;
    if (!likely) likely = found.likely;
  }
  return likely;
}

}  // namespace

std::optional<Level> level_of_hosts(const client::PlantStatus& status) {
  std::optional<Level> lowest;
  for (const std::optional<client::HostReport>& report : status.hosts) {
    if (report) lowest = std::min(lowest.value_or(kNewestLevel), report->level);
  }
  return lowest;
}

Level level_of_files(const plant::Plant& peers, const fs::path& data_folder) {
  const Evidence own = evidence_in(peers, data_folder);
  if (own.ran_at) return *own.ran_at;
  return ask_hosts(peers).value_or(own.likely.value_or(plant::level_of_keys(peers)));
}

Level level_of_files(const plant::Plant& local) {
  return level_shown(local).value_or(plant::level_of_keys(local));
}

std::map<std::uint32_t, std::uint64_t> runs_on_disk(const plant::Plant& plant,
                                                    const fs::path& data_folder) {
  return evidence_in(plant, data_folder).runs;
}

plant::Plant files_as_run(const plant::Plant& local) {
  const Level level = level_shown(local).value_or(kNewestLevel);
  return level == local.rules
             ? local
             : read_beside(local, plant::read_text(local.file), plant::every_controller, level);
}

}  // namespace vplc::deploy
