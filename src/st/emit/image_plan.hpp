#pragma once

#include "st/check/module.hpp"

namespace vplc::st {

/// The byte of the first line that makes a scan set the program up, and do nothing else.
inline constexpr std::uint32_t kStartFlag = 9;

/// Where a scan counts its stack, if it could run out of that. It is zero between scans.
inline constexpr std::uint32_t kStackCountAt = 32;

/// Where the parts of an image lie. Each starts on a line. The first line, which no reference
/// can reach, holds the count of scans that tasks go by.
struct ImagePlan {
  Region inputs;
  Region outputs;
  Region memory;
  /// From here to the end lie the variables of calls that need an address. This part is zero
  /// between scans.
  std::uint32_t scratch = 0;
  /// Some code may write to %I.
  bool assigns_inputs = false;
  struct Spot {
    std::uint32_t offset = 0;
    std::optional<std::uint8_t> bit;
  };
  /// A wired member at %Q, or an assigned one at %M, is copied over its address after each scan. So
  /// if variables within that address are assigned, the code has them in the member, at these
  /// spots.
  std::map<const Variable*, Spot> in_members;

  [[nodiscard]] Region area(Area which) const {
    return which == Area::input ? inputs : which == Area::output ? outputs : memory;
  }
};

/// Gives every global, located variable and program instance its offset. Throws CompileError.
ImagePlan plan_image(Module& module);

/// The image before the first scan.
Bytes initial_image(const Module& module, const ImagePlan& plan, std::uint32_t size);

}  // namespace vplc::st
