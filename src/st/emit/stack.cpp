#include "st/emit/stack.hpp"

#include <algorithm>

#include "st/limits.hpp"

namespace vplc::st {

std::uint64_t stack_bytes_of(std::string_view c_type) {
  if (c_type == "open_array") return 8 + 8 * kMaxOpenDimensions;
  return c_type == "text" || c_type == "i128" ? 16 : 8;
}

std::uint64_t frame_of(const Pou& pou, std::uint64_t temporaries) {
  constexpr std::uint64_t kAroundCall = 256;
  std::uint64_t bytes = kAroundCall + temporaries;
  for (const Variable& variable :
       (pou.routes != nullptr ? *pou.routes->signature : pou).variables) {
    if (variable.storage != Storage::local && variable.storage != Storage::reference) continue;
    const Type& type = *variable.type;
    // Once as it is passed, and once more as it is kept or passed on.
    bytes += 2 * stack_bytes_of(type.is(Kind::open_array) ? "open_array"
                                : type.is(Kind::string)   ? "text"
                                                          : "u64");
  }
  return bytes;
}

std::uint64_t deepest_stack(const Module& module, const StackFrames& frames) {
  struct Cycle {
    std::uint64_t method = 0;
    std::uint64_t router = 0;
    std::uint64_t below = 0;
  };
  std::map<std::size_t, Cycle> cycles;
  StackFrames depths;
  const auto depth_of = [&](const Pou& pou) {
    if (pou.cycle == 0) return depths.at(&pou);
    const Cycle& cycle = cycles.at(pou.cycle);
    return kMaxReentry * (cycle.method + cycle.router) + cycle.below;
  };
  for (const Pou* pou : module.call_order) {
    std::uint64_t below = 0;
    for (const auto& [callee, position] : pou->callees()) {
      if (pou->cycle == 0 || callee->cycle != pou->cycle)
        below = std::max(below, depth_of(*callee));
    }
    depths[pou] = frames.at(pou) + below;
    Cycle& cycle = cycles[pou->cycle];
    std::uint64_t& largest = pou->routes != nullptr ? cycle.router : cycle.method;
    largest = std::max(largest, frames.at(pou));
    cycle.below = std::max(cycle.below, below);
  }
  return depth_of(module.scan);
}

}  // namespace vplc::st
