#pragma once

#include <memory>

namespace vplc {

template <auto kFree>
struct FreeWith {
  void operator()(auto* object) const { kFree(object); }
};

/// Owns an object of a C library, which `kFree` releases.
template <typename Object, auto kFree>
using Handle = std::unique_ptr<Object, FreeWith<kFree>>;

}  // namespace vplc
