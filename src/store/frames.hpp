// The outer layer of the log: a preamble, then frames that each stand or fall whole.
//
//   preamble:  "vplc-log" | version (4) | complement of the version (4)
//   frame:     size (4) | generation (4) | header check (4) | payload check (8) | payload
//
// Both checks are XXH3, and cover the frame's offset in the file and the file's generation. So a
// frame counts only where it was written, and a reader can find the next one after damage.
#pragma once

#include <functional>
#include <string_view>

#include "base/bytes.hpp"
#include "base/level.hpp"

namespace vplc::store {

/// Each level has a format of its own, so that a release which cannot follow it refuses the file.
constexpr std::uint32_t format_at(Level level) {
  return 4 + static_cast<std::uint32_t>(level);
}

constexpr Level level_of_format(std::uint32_t version) {
  return version < format_at(Level::k0_7) ? Level::k0_7
                                          : static_cast<Level>(version - format_at(Level::k0_7));
}

inline constexpr std::uint32_t kFormatVersion = format_at(kNewestLevel);
/// Its frames are the same, and its records are still understood.
inline constexpr std::uint32_t kOldestFormatVersion = 1;
inline constexpr std::size_t kFrameHeaderBytes = 20;

Bytes preamble(std::uint32_t version = kFormatVersion);

/// Fills in the first kFrameHeaderBytes of `frame`. The rest is its payload.
void seal_frame(ByteSpan frame, std::uint64_t offset, std::uint32_t generation);

enum class Condition : std::uint8_t {
  intact,
  /// It ends in bytes that are no frame, as after a crash in the middle of a write.
  torn,
  /// No crash explains it.
  damaged,
};

struct FramesRead {
  Condition condition = Condition::intact;
  std::uint32_t generation = 0;
  std::uint32_t version = 0;
};

/// Gives each sound frame's payload to `take`, in order. Throws std::runtime_error, which starts
/// with `name`, if the file is of an unknown version.
FramesRead read_frames(ByteView file, std::string_view name,
                       const std::function<void(ByteView)>& take);

}  // namespace vplc::store
