#pragma once

#include "st/image/set_up.hpp"
#include "st/program.hpp"

namespace vplc::st {

struct Module;

inline constexpr int kLayoutVersion = 1;

struct Layout {
  /// The text behind `Program::layout`, which `carry_over` reads.
  std::string whole;
  /// The same without its key "declared", which came after programs' ids were fixed.
  std::string identifying;
};

/// `twins` are those of `module.wires`, in that order.
Layout describe_layout(const Module& module, const std::vector<Tag>& tags,
                       const std::vector<Tag>& of_blocks, const std::vector<Twin>& twins,
                       const OutsideWrites& writes);

}  // namespace vplc::st
