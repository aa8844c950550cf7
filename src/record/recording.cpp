#include "record/recording.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <atomic>
#include <set>

#include "base/error.hpp"
#include "record/events.hpp"
#include "record/ring.hpp"
#include "record/same_bytes.hpp"

namespace vplc::record {
namespace {

constexpr std::string_view kEventsExtension = ".events";
constexpr wire::Digest kFormat{0x3374'7665'636c'7076};  // "vplcevt3"

struct FileHeader {
  wire::Digest format;
  bool whole = false;
  /// The kernel's boot id, which names the monotonic clock behind the file's times.
  ByteView boot;
  Duration calendar_offset{};

  static void fields(auto& m, auto& io) { io(m.format, m.whole, m.boot, m.calendar_offset); }
};

void append(Bytes& chunk, const auto& value, std::size_t content_bytes) {
  constexpr std::size_t kMostHeaderBytes = 48;
  const std::size_t start = chunk.size();
  chunk.resize(start + kMostHeaderBytes + content_bytes);
  wire::Writer writer(ByteSpan(chunk).subspan(start));
  writer(value);
  chunk.resize(start + writer.written().size());
}

std::filesystem::path new_file_name(const std::filesystem::path& folder) {
  static std::atomic<unsigned> files_made = 0;
  return folder /
         fmt::format("{}-{}-{}{}", process_life(), ::getpid(), files_made++, kEventsExtension);
}

std::pair<std::uint64_t, std::uint64_t> field_order(const Recording::Entry& entry) {
  return {entry.batch.source.life, FieldEvents(entry.batch.bytes).sequence()};
}

}  // namespace

void append_batch(Bytes& chunk, const Batch& batch) {
  append(chunk, batch, batch.bytes.size());
}

EventFile::EventFile(const std::filesystem::path& folder, bool whole)
    : path_(new_file_name(folder)), stream_(path_, std::ios::binary) {
  std::ifstream boot_file("/proc/sys/kernel/random/boot_id");
  const Bytes boot(std::istreambuf_iterator<char>(boot_file), {});
  Bytes header;
  const Duration calendar_offset = std::chrono::system_clock::now().time_since_epoch() -
                                   Instant::clock::now().time_since_epoch();
  append(header, FileHeader{kFormat, whole, boot, calendar_offset}, boot.size());
  write(header);
}

void EventFile::write(ByteView chunk) {
  stream_.write(reinterpret_cast<const char*>(chunk.data()),
                static_cast<std::streamsize>(chunk.size()));
  if (!stream_.flush()) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + path_.string());
  }
}

Recording::Recording(std::span<const std::filesystem::path> folders)
    : names_(read_names(folders.front())) {
  std::set<std::filesystem::path> files;
  for (const std::filesystem::path& folder : folders) {
    if (read_names(folder).controllers != names_.controllers) {
      throw InputError(fmt::format("{} and {} are recordings of different plants",
                                   folders.front().string(), folder.string()));
    }
    for (const auto& entry : std::filesystem::directory_iterator(folder)) {
      if (entry.path().extension() == kEventsExtension) files.insert(canonical(entry.path()));
    }
  }
  for (const std::filesystem::path& file : files) index_file(file);
}

void Recording::index_file(const std::filesystem::path& path) {
  const auto file = static_cast<std::uint32_t>(files_.size());
  const ByteView bytes = files_.emplace_back(path, Mapping::Access::read).bytes();
  wire::Reader reader(bytes);
  FileHeader header;
  reader(header);
  if (!reader.ok() || header.format != kFormat) {
    throw InputError(path.string() + " is not an event file of this version of vplc");
  }
  if (file == 0) first_boot_.assign(header.boot.begin(), header.boot.end());
  shared_clock_ = shared_clock_ && !header.boot.empty() && same_bytes(header.boot, first_boot_);
  whole_ = whole_ && header.whole;
  calendar_offsets_.push_back(header.calendar_offset);

  while (reader.more()) {
    const auto offset = static_cast<std::size_t>(reader.raw(0).data() - bytes.data());
    Batch batch;
    reader(batch);
    if (reader.ok()) places_[batch.controller].push_back({file, offset});
  }
}

std::vector<Recording::Entry> Recording::entries_of(std::uint32_t controller) const {
  std::vector<Entry> entries;
  const auto places = places_.find(controller);
  if (places == places_.end()) return entries;
  for (const Place& place : places->second) {
    wire::Reader reader(files_[place.file].bytes().subspan(place.offset));
    reader(entries.emplace_back(Entry{{}, place.file}).batch);
  }
  if (controller == kNoController) return entries;

  const auto field = std::stable_partition(entries.begin(), entries.end(), [](const Entry& entry) {
    return entry.batch.source.role == Role::host;
  });
  std::sort(field, entries.end(),
            [](const Entry& a, const Entry& b) { return field_order(a) < field_order(b); });
  const auto same = [](const Entry& a, const Entry& b) { return field_order(a) == field_order(b); };
  entries.erase(std::unique(field, entries.end(), same), entries.end());
  return entries;
}

}  // namespace vplc::record
