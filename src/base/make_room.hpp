#pragma once

#include <algorithm>
#include <cstddef>

namespace vplc {

/// Like `reserve`, but a vector that must grow does so by half at least. Many small steps would
/// each leave a hole in the heap.
void make_room(auto& vector, std::size_t size) {
  if (size > vector.capacity()) vector.reserve(std::max(size, vector.capacity() * 3 / 2));
}

}  // namespace vplc
