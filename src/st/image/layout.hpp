#pragma once

#include "st/image/set_up.hpp"
#include "st/program.hpp"

namespace vplc::st {

struct Module;

inline constexpr int kLayoutVersion = 1;

/// The text behind `Program::layout`, which `carry_over` reads.
std::string describe_layout(const Module& module, const std::vector<Tag>& tags,
                            const OutsideWrites& writes);

}  // namespace vplc::st
