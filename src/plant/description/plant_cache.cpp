#include "plant/description/plant_cache.hpp"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <atomic>
#include <fstream>
#include <set>

#include "base/digest.hpp"
#include "base/parallel.hpp"
#include "plant/description/archive.hpp"

namespace vplc::plant {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t kMaxBlockBytes = 128U << 20;
constexpr const char* kExtension = ".loaded";
/// During a deploy, the file and the two newest revisions can all differ, and all be in use.
constexpr std::size_t kMostEntries = 4;
/// A host wants fewer, so what it keeps stays in its own thread's heap.
constexpr std::size_t kControllersPerThread = 2000;

struct BlockHeader {
  std::uint64_t size = 0;
  /// Of the content and the key together.
  XXH128_hash_t seal{};
};

XXH128_hash_t hash_of(std::string_view bytes) {
  return XXH3_128bits(bytes.data(), bytes.size());
}

std::string make_block(const std::string& key, const auto&... parts) {
  ArchiveWriter content;
  content(parts...);
  ArchiveWriter header;
  header(BlockHeader{content.bytes.size(), hash_of(hex_digest(content.bytes) + key)});
  return header.bytes + content.bytes;
}

/// Nothing if it is damaged, or was made with another key.
std::optional<std::string> read_block(std::istream& file, const std::string& key) {
  BlockHeader header;
  file.read(reinterpret_cast<char*>(&header), sizeof header);
  if (!file || header.size > kMaxBlockBytes) return std::nullopt;
  std::string content(header.size, '\0');
  file.read(content.data(), static_cast<std::streamsize>(content.size()));
  if (!file || XXH128_isEqual(header.seal, hash_of(hex_digest(content) + key)) == 0)
    return std::nullopt;
  return content;
}

std::string key_of(const fs::path& file, std::string_view text, Level rules) {
  // Another build may check or place differently.
  struct stat program {};
  if (stat("/proc/self/exe", &program) != 0) return "";
  return fmt::format("{} {} {} {} {}.{} {}", hex_digest(text), name_of(rules), program.st_ino,
                     program.st_size, program.st_ctim.tv_sec, program.st_ctim.tv_nsec,
                     file.native());
}

/// So that `sudo vplc status` leaves no folder that the hosts cannot write to.
bool would_be_mine(const fs::path& folder) {
  struct stat status {};
  return (stat(folder.c_str(), &status) == 0 || stat(folder.parent_path().c_str(), &status) == 0) &&
         status.st_uid == geteuid();
}

void drop_least_used(const fs::path& folder) {
  std::set<std::pair<fs::file_time_type, fs::path>> entries;
  std::error_code error;
  for (const fs::directory_entry& each : fs::directory_iterator(folder, error)) {
    if (each.path().extension() == kExtension) entries.emplace(each.last_write_time(error), each);
  }
  while (entries.size() > kMostEntries) {
    fs::remove(entries.extract(entries.begin()).value().second, error);
  }
}

}  // namespace

Controller outline_of(const Controller& controller) {
  CouplerMap total;
  for (const CouplerMap& coupler : controller.io.couplers) {
    total.inputs.size += coupler.inputs.size;
    total.outputs.size += coupler.outputs.size;
  }
  return {.name = controller.name,
          .id = controller.id,
          .line = controller.line,
          .period = controller.period,
          .phase = controller.phase,
          .period_class = controller.period_class,
          .standbys = controller.standbys,
          .stop_on_standby_loss = controller.stop_on_standby_loss,
          .restarts_unasked = controller.restarts_unasked,
          .scan_cost = controller.scan_cost,
          .scan_bytes = controller.scan_bytes,
          .io = {{total}, controller.io.segments},
          .field = controller.field,
          .model = controller.model,
          .seats = controller.seats,
          .source_line = controller.source_line,
          .pinned = controller.pinned,
          .empty_seats = controller.empty_seats,
          .seat_numbers = controller.seat_numbers,
          .closed_seats = controller.closed_seats,
          .uncounted_seats = controller.uncounted_seats,
          .founding = controller.founding,
          .seated_in = controller.seated_in,
          .ring = controller.ring,
          .flows = controller.flows};
}

Plant without_controllers(const Plant& plant) {
  return {plant.name,
          plant.file,
          plant.keys_folder,
          plant.cache_folder,
          plant.tuning,
          plant.hosts,
          plant.fields,
          {},
          plant.revisions_folder,
          plant.etcd,
          plant.scada,
          plant.networks,
          plant.one_port,
          plant.code_source,
          {},
          {},
          plant.pasts,
          plant.rules,
          plant.level,
          plant.heal_after,
          plant.trusts_disks};
}

PlantCache::PlantCache(const fs::path& folder, const fs::path& file, std::string_view text,
                       Level rules)
    : key_(key_of(file, text, rules)), entry_(folder / (hex_digest(key_) + kExtension)) {}

std::optional<Plant> PlantCache::find(const Resolver& resolve, const Wanted& wanted) const {
  if (key_.empty()) return std::nullopt;
  std::ifstream file(entry_, std::ios::binary);
  const std::optional<std::string> head = read_block(file, key_);
  if (!head) return std::nullopt;
  std::vector<LookUp> look_ups;
  std::vector<std::uint32_t> offsets;
  Plant plant;
  ArchiveReader{*head}(look_ups, offsets, plant);
  for (const auto& [name, ip] : look_ups) {
    if (try_to_resolve(resolve, name) != ip) return std::nullopt;
  }
  const std::streamoff first = file.tellg();
  std::vector<std::uint32_t> indexes = plant.all_controllers();
  std::erase_if(indexes, [&](auto index) { return !wanted(plant, plant.controllers[index]); });
  const std::size_t threads = std::max<std::size_t>(indexes.size() / kControllersPerThread, 1);
  std::atomic<std::size_t> found = 0;
  const auto read_share = [&](std::size_t share) {
    std::ifstream own(entry_, std::ios::binary);
    for (std::size_t at = share; at < indexes.size(); at += threads, ++found) {
      Controller& controller = plant.controllers[indexes[at]];
      const std::optional<std::string> whole =
          read_block(own.seekg(first + offsets[indexes[at]]), key_ + controller.name);
      if (!whole) return;
      ArchiveReader{*whole}(controller);
    }
  };
  threads == 1 ? read_share(0) : in_parallel(threads, read_share);
  if (found != indexes.size()) return std::nullopt;
  std::error_code read_only;
  fs::last_write_time(entry_, fs::file_time_type::clock::now(), read_only);
  return plant;
}

// The first block has the plant in outline. One for each whole controller follows.
void PlantCache::store(const Plant& plant, const std::vector<LookUp>& look_ups) const {
  if (key_.empty() || !would_be_mine(entry_.parent_path())) return;
  Plant outline = without_controllers(plant);
  std::vector<std::string> blocks(1);
  std::vector<std::uint32_t> offsets;
  std::uint32_t offset = 0;
  for (const Controller& controller : plant.controllers) {
    outline.controllers.push_back(outline_of(controller));
    offsets.push_back(offset);
    offset += blocks.emplace_back(make_block(key_ + controller.name, controller)).size();
  }
  blocks.front() = make_block(key_, look_ups, offsets, outline);

  std::error_code error;
  fs::create_directory(entry_.parent_path(), error);
  const fs::path draft = fmt::format("{}.{}", entry_.native(), gettid());
  std::ofstream file(draft, std::ios::binary);
  for (const std::string& block : blocks) file << block;
  file.close();
  if (file) fs::rename(draft, entry_, error);
  fs::remove(draft, error);
  drop_least_used(entry_.parent_path());
}

}  // namespace vplc::plant
