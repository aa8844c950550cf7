// A program may assign its own inputs, yet a scan with no new sample must begin with the last that
// its couplers gave. So behind its variables lies a second %I area, which keeps this invariant:
//  - After every scan, what a coupler gave is its input XOR the byte at the same place there.
// So any copy can take over. The bytes of inputs that have no coupler stay zero.
#pragma once

#include <algorithm>
#include <cstring>
#include <functional>

#include "st/program.hpp"

namespace vplc::st {

/// Where the first line of an image has that area's offset. 0: the program has none.
inline constexpr std::uint32_t kInputDifferencesAt = 40;

inline void mix_into(ByteSpan target, ByteView other) {
  std::ranges::transform(target, other, target.begin(), std::bit_xor<>());
}

class InputDifferences {
 public:
  explicit InputDifferences(const Program& program) : inputs_(program.inputs()) {
    std::memcpy(&offset_, &program.initial_image()[kInputDifferencesAt], sizeof offset_);
  }

  /// Empty if the program assigns no input.
  [[nodiscard]] Region region() const { return {offset_, offset_ != 0 ? inputs_.size : 0}; }

  /// Call first in a scan. It leaves the differences zero.
  void put_back(ByteSpan image) const {
    const ByteSpan differences = image.subspan(offset_, region().size);
    mix_into(image.subspan(inputs_.offset, differences.size()), differences);
    std::ranges::fill(differences, 0);
  }

  /// Call twice for each part of %I that a coupler gives: once it has its value for the scan, and
  /// once the program and the forces are done. What lies past the end of %I is dropped.
  void note(ByteSpan image, Region part) const {
    if (part.offset >= region().size) return;
    const std::uint32_t size = std::min(part.size, inputs_.size - part.offset);
    mix_into(image.subspan(offset_ + part.offset, size),
             image.subspan(inputs_.offset + part.offset, size));
  }

 private:
  Region inputs_;
  std::uint32_t offset_ = 0;
};

}  // namespace vplc::st
