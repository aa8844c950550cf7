// The variables of a program whose writes a primary keeps track of: those that a panel can write,
// and those that have a stop value.
#pragma once

#include <algorithm>
#include <vector>

#include "wire/patch.hpp"

namespace vplc::replica {

/// A BOOL or a number in a program's image.
struct WatchedValue {
  static constexpr std::uint32_t kMostBytes = 8;

  Region region;
  /// The bits of each of its bytes.
  std::uint8_t mask = UINT8_MAX;

  bool operator==(const WatchedValue&) const = default;
};

/// In the order of their offsets.
using WatchedValues = std::vector<WatchedValue>;

/// Calls `use` with the index of each value that a patch writes to, and with that part of the
/// patch.
void for_each_written(const WatchedValues& values, ByteView patches, const auto& use) {
  const auto furthest_end = [](const WatchedValue& value) {
    return value.region.offset + WatchedValue::kMostBytes;
  };
  for (wire::Reader reader(patches); !values.empty() && reader.more();) {
    wire::Patch patch;
    reader(patch);
    const std::uint32_t end = patch.offset + patch.bytes.size();
    for (auto value = std::ranges::upper_bound(values, patch.offset, {}, furthest_end);
         value != values.end() && value->region.offset < end; ++value) {
      const std::uint32_t from = std::max(patch.offset, value->region.offset);
      const std::uint32_t to = std::min(end, value->region.end());
      const std::uint8_t mask = patch.mask & value->mask;
      if (from >= to || mask == 0) continue;
      use(static_cast<std::uint32_t>(value - values.begin()),
          wire::Patch{from, mask, patch.bytes.subspan(from - patch.offset, to - from)});
    }
  }
}

}  // namespace vplc::replica
