// A client's write, as it enters a scan: a run of patches to the program's image.
#pragma once

#include "wire/codec.hpp"

namespace vplc::wire {

struct Patch {
  std::uint32_t offset = 0;
  /// The bits of each byte that it sets.
  std::uint8_t mask = 0xff;
  ByteView bytes;

  static void fields(auto& m, auto& io) { io(m.offset, m.mask, m.bytes); }
};

inline void append_patch(Bytes& patches, const Patch& patch) {
  constexpr std::size_t kMostHeaderBytes = 16;
  const std::size_t start = patches.size();
  patches.resize(start + kMostHeaderBytes + patch.bytes.size());
  Writer writer(ByteSpan(patches).subspan(start));
  writer(patch);
  patches.resize(start + writer.written().size());
}

/// Applies the patches, and calls `touched` with the Region of each. Stops at one that does not
/// fit the image.
void apply_patches(ByteView patches, ByteSpan image, auto&& touched) {
  for (Reader reader(patches); reader.more();) {
    Patch patch;
    reader(patch);
    if (!reader.ok() || patch.offset + patch.bytes.size() > image.size()) return;
    std::uint8_t* target = image.data() + patch.offset;
    for (const std::uint8_t byte : patch.bytes) {
      *target = static_cast<std::uint8_t>((*target & ~patch.mask) | (byte & patch.mask));
      ++target;
    }
    touched(Region{patch.offset, static_cast<std::uint32_t>(patch.bytes.size())});
  }
}

inline bool change_nothing(ByteView patches, ByteView image) {
  for (Reader reader(patches); reader.more();) {
    Patch patch;
    reader(patch);
    if (!reader.ok() || patch.offset + patch.bytes.size() > image.size()) return false;
    for (std::size_t at = 0; at < patch.bytes.size(); ++at) {
      if (((image[patch.offset + at] ^ patch.bytes[at]) & patch.mask) != 0) return false;
    }
  }
  return true;
}

/// A damaged one matches too.
bool any_patch(ByteView patches, const auto& matches) {
  for (Reader reader(patches); reader.more();) {
    Patch patch;
    reader(patch);
    if (!reader.ok() || matches(patch)) return true;
  }
  return false;
}

/// Whether two runs of patches set any of the same bits.
inline bool share_a_bit(ByteView some, ByteView others) {
  return any_patch(some, [&](const Patch& one) {
    return any_patch(others, [&](const Patch& other) {
      return (one.mask & other.mask) != 0 && one.offset < other.offset + other.bytes.size() &&
             other.offset < one.offset + one.bytes.size();
    });
  });
}

}  // namespace vplc::wire
