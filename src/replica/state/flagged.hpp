#pragma once

#include <algorithm>
#include <cstring>

#include "base/bytes.hpp"

namespace vplc::replica {

/// `flags` has a byte for each block. Calls `use` with each piece of `part` that is one block's,
/// if its flag is set. It is quick where few are.
template <std::uint32_t kBlockBytes>
void for_each_flagged(const std::uint8_t* flags, Region part, auto&& use) {
  const std::uint32_t end = (part.end() + kBlockBytes - 1) / kBlockBytes;
  for (std::uint32_t block = part.offset / kBlockBytes; block < end; ++block) {
    for (std::uint64_t eight = 0; block + sizeof eight < end; block += sizeof eight) {
      std::memcpy(&eight, flags + block, sizeof eight);
      if (eight != 0) break;
    }
    if (flags[block] == 0) continue;
    const std::uint32_t from = std::max(block * kBlockBytes, part.offset);
    use(Region{from, std::min((block + 1) * kBlockBytes, part.end()) - from});
  }
}

}  // namespace vplc::replica
