// Where a program's axes meet its I/O.
#pragma once

#include "st/program.hpp"

namespace vplc::st {

/// Whether it is the motion library's AXIS_REF, or an alias of that.
bool is_axis(const Type& type);
/// Whether it is one, or has one among its members or elements.
bool holds_axes(const Type& type);

/// An axis that has a drive or an encoder. Its addresses count from the start of their areas.
struct WiredAxis {
  std::string name;
  std::uint32_t position = 0;
  std::optional<std::uint32_t> control_word;
  std::optional<std::uint32_t> status_word;
  std::optional<std::uint32_t> io_status;
};

std::vector<WiredAxis> wired_axes(const Program& program);

}  // namespace vplc::st
