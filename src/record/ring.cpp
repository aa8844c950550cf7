#include "record/ring.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <chrono>

#include "base/error.hpp"
#include "base/footprint.hpp"

namespace vplc::record {

struct RingHeader {
  std::uint64_t format;
  Source source;
  alignas(64) std::atomic<std::uint64_t> written;
  std::atomic<std::uint64_t> dropped;
  alignas(64) std::atomic<std::uint64_t> freed;
};

struct RingEntry {
  std::uint64_t position;
  std::uint32_t controller;
  std::uint32_t size;
};

namespace {

static_assert(std::atomic<std::uint64_t>::is_always_lock_free);

constexpr std::uint64_t kFormat = 0x3167'6e72'636c'7076;  // "vplcrng1"
constexpr std::size_t kDataBytesPerEntry = 128;
constexpr std::size_t kLeastDataBytes = 4096;
constexpr std::size_t kPrefetchBytes = 2048;
constexpr std::size_t kPrefetchEntries = 16;

std::size_t file_bytes(std::size_t data_bytes) {
  return sizeof(RingHeader) + data_bytes / kDataBytesPerEntry * sizeof(RingEntry) + data_bytes;
}

std::filesystem::path draft_name(const std::filesystem::path& folder, Source source) {
  static std::atomic<unsigned> rings_made = 0;
  std::filesystem::create_directories(folder);
  return folder / fmt::format("{}{}-{}-{}-{}.draft", source.role == Role::host ? "host" : "field",
                              source.index, process_life(), ::getpid(), rings_made++);
}

}  // namespace

std::uint64_t process_life() {
  static const auto start = std::chrono::system_clock::now().time_since_epoch();
  return std::chrono::duration_cast<std::chrono::microseconds>(start).count();
}

std::uint64_t new_life() {
  using Clock = std::chrono::steady_clock;
  static const Clock::time_point first = Clock::now();
  return process_life() + (Clock::now() - first) / std::chrono::microseconds(1);
}

RingParts::RingParts(ByteSpan file)
    : header(reinterpret_cast<RingHeader*>(file.data())),
      index(reinterpret_cast<RingEntry*>(header + 1)),
      index_size(std::bit_floor(file.size()) / kDataBytesPerEntry),
      data(file.last(std::bit_floor(file.size()))) {}

RingWriter::RingWriter(const std::filesystem::path& draft, std::size_t bytes)
    : draft_(draft),
      mapping_(draft, file_bytes(std::bit_ceil(std::max(bytes, kLeastDataBytes)))),
      parts_(mapping_.bytes()) {}

RingWriter::RingWriter(const std::filesystem::path& folder, Source source, std::size_t bytes)
    : RingWriter(draft_name(folder, source), bytes) {
  parts_.header->format = kFormat;
  parts_.header->source = source;
  VPLC_INVARIANT(mapping_.try_lock());
  // Readers must never see a ring that is half made or not yet locked.
  std::filesystem::rename(draft_, std::filesystem::path(draft_).replace_extension(kRingExtension));
}

bool RingWriter::has_room(std::size_t size) const {
  return written_ - freed_ < parts_.index_size &&
         position_ + size - freed_position_ <= parts_.data.size();
}

ByteSpan RingWriter::reserve(std::size_t size) {
  const std::size_t capacity = parts_.data.size();
  const std::size_t before_wrap = capacity - (position_ & (capacity - 1));
  if (size > before_wrap && size <= capacity) position_ += before_wrap;
  if (!has_room(size)) {
    freed_ = parts_.header->freed.load(std::memory_order_acquire);
    freed_position_ =
        freed_ == written_ ? position_ : parts_.index[freed_ & (parts_.index_size - 1)].position;
    if (!has_room(size)) {
      parts_.header->dropped.fetch_add(1, std::memory_order_relaxed);
      return {};
    }
  }
  return parts_.data.subspan(position_ & (capacity - 1), size);
}

void RingWriter::commit(std::uint32_t controller, std::size_t size) {
  parts_.index[written_ & (parts_.index_size - 1)] = {position_, controller,
                                                      static_cast<std::uint32_t>(size)};
  position_ += size;
  // The ring is far larger than any cache.
  const std::size_t ahead = std::min(size, kPrefetchBytes) + kCacheLineBytes;
  for (std::size_t back = 0; back < ahead; back += kCacheLineBytes) {
    __builtin_prefetch(&parts_.data[(position_ + kPrefetchBytes - back) & (parts_.data.size() - 1)],
                       1);
  }
  __builtin_prefetch(&parts_.index[(written_ + kPrefetchEntries) & (parts_.index_size - 1)], 1);
  parts_.header->written.store(++written_, std::memory_order_release);
}

RingReader::RingReader(const std::filesystem::path& file) : mapping_(file, Mapping::Access::write) {
  const std::size_t size = mapping_.bytes().size();
  if (size > kLeastDataBytes && size == file_bytes(std::bit_floor(size))) {
    parts_ = RingParts(mapping_.bytes());
    if (parts_.header->format == kFormat) return;
  }
  throw InputError(file.string() + ": not an event ring of this version of vplc");
}

Source RingReader::source() const {
  return parts_.header->source;
}

std::uint64_t RingReader::freed() const {
  return parts_.header->freed.load(std::memory_order_acquire);
}

std::uint64_t RingReader::written() const {
  return parts_.header->written.load(std::memory_order_acquire);
}

std::uint64_t RingReader::dropped() const {
  return parts_.header->dropped.load(std::memory_order_relaxed);
}

std::uint32_t RingReader::controller_of(std::uint64_t number) const {
  return parts_.index[number & (parts_.index_size - 1)].controller;
}

ByteView RingReader::bytes_of(std::uint64_t number) const {
  const RingEntry& entry = parts_.index[number & (parts_.index_size - 1)];
  const ByteView rest = parts_.data.subspan(entry.position & (parts_.data.size() - 1));
  return rest.first(std::min<std::size_t>(entry.size, rest.size()));
}

void RingReader::free_until(std::uint64_t number) {
  std::uint64_t before = freed();
  while (before < number && !parts_.header->freed.compare_exchange_weak(before, number)) {
  }
}

}  // namespace vplc::record
