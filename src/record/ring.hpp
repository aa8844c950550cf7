// A shared-memory file through which one thread hands batches to another process.
//
// The writer never waits, and a batch shows only once it is whole, so the writer may be frozen or
// killed at any instruction. Batches are listed in an index apart from their bytes. Several
// threads can therefore each read their own controllers' batches without touching the others.
#pragma once

#include "record/mapping.hpp"
#include "record/sink.hpp"

namespace vplc::record {

/// About two seconds of the reference load's fastest lane, and of one busy field thread.
inline constexpr std::size_t kLaneRingBytes = std::size_t{32} << 20;
inline constexpr std::size_t kFieldRingBytes = std::size_t{256} << 20;
inline constexpr std::string_view kRingExtension = ".ring";

/// A Source::life for this process: the time of day at the first call.
std::uint64_t process_life();
/// One that rises from call to call, even if the time of day is set back.
std::uint64_t new_life();

struct RingHeader;
struct RingEntry;

/// Where a ring's parts lie in its file.
struct RingParts {
  RingParts() = default;
  explicit RingParts(ByteSpan file);

  RingHeader* header = nullptr;
  RingEntry* index = nullptr;
  /// Both sizes are powers of two.
  std::size_t index_size = 0;
  ByteSpan data;
};

class RingWriter final : public Sink {
 public:
  /// Makes a new ring in `folder`, which should be in memory, as under /dev/shm. `bytes` is
  /// rounded up to a power of two. Throws std::system_error.
  RingWriter(const std::filesystem::path& folder, Source source, std::size_t bytes);

  ByteSpan reserve(std::size_t size) override;
  void commit(std::uint32_t controller, std::size_t size) override;

 private:
  RingWriter(const std::filesystem::path& draft, std::size_t bytes);
  [[nodiscard]] bool has_room(std::size_t size) const;

  std::filesystem::path draft_;
  Mapping mapping_;
  RingParts parts_;
  std::uint64_t written_ = 0;
  /// Counts bytes from the ring's start, and never wraps.
  std::uint64_t position_ = 0;
  /// What the reader had freed when the writer last looked, in batches and in bytes.
  std::uint64_t freed_ = 0;
  std::uint64_t freed_position_ = 0;
};

/// Batches are numbered from 0. All methods are thread-safe.
class RingReader {
 public:
  /// Throws InputError if the file is no ring of this version.
  explicit RingReader(const std::filesystem::path& file);

  [[nodiscard]] Source source() const;
  /// The batches from `freed` up to `written` can be read.
  [[nodiscard]] std::uint64_t freed() const;
  [[nodiscard]] std::uint64_t written() const;
  /// Batches for which the ring had no room.
  [[nodiscard]] std::uint64_t dropped() const;
  /// Its writer is gone, so `written` is final from now on.
  [[nodiscard]] bool abandoned() const { return mapping_.try_lock(); }

  [[nodiscard]] std::uint32_t controller_of(std::uint64_t number) const;
  [[nodiscard]] ByteView bytes_of(std::uint64_t number) const;
  /// Lets the writer overwrite the batches before `number`.
  void free_until(std::uint64_t number);

 private:
  Mapping mapping_;
  RingParts parts_;
};

}  // namespace vplc::record
