#pragma once

#include "st/image/set_up.hpp"
#include "st/program.hpp"

namespace vplc::st {

struct Module;

inline constexpr int kLayoutVersion = 1;

struct Layout {
  /// The text behind `Program::layout`, which `carry_over` reads.
  std::string whole;
  /// What a program's id covers. That is all of it, since a state is saved under the layout of the
  /// first program that had its id. Before the rules of 0.9 it lacks most of the key "declared".
  std::string identifying;
};

/// `twins` are those of `module.wires`, in that order. The variables of calls lie from `scratch`
/// on.
Layout describe_layout(const Module& module, const std::vector<Tag>& tags,
                       const std::vector<Tag>& of_blocks, const std::vector<Twin>& twins,
                       const OutsideWrites& writes, std::uint32_t scratch,
                       const CompileOptions& options);

}  // namespace vplc::st
