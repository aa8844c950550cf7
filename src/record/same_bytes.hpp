#pragma once

#include <algorithm>

#include "base/bytes.hpp"

namespace vplc::record {

/// Through pointers, for which the library uses memcmp.
inline bool same_bytes(ByteView a, ByteView b) {
  return a.size() == b.size() && std::equal(a.data(), a.data() + a.size(), b.data());
}

}  // namespace vplc::record
