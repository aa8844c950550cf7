#pragma once

#include <cstdint>
#include <memory>
#include <vector>

namespace vplc {

template <typename Element>
struct UntouchingAllocator : std::allocator<Element> {
  /// A new element with no value is left as it is.
  void construct(Element* /*element*/) {}
};

/// A buffer that does not begin as zeros, so the pages that are never written take no memory.
using RawBytes = std::vector<std::uint8_t, UntouchingAllocator<std::uint8_t>>;

}  // namespace vplc
