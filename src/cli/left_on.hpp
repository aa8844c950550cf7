#pragma once

#include <fmt/format.h>

#include <stdexcept>
#include <string>
#include <vector>

namespace vplc::cli {

/// For a host or field that exits, and still owes those devices their safe values.
inline void require_none_left_on(const std::vector<std::string>& devices) {
  if (devices.empty()) return;
  throw std::runtime_error(fmt::format(
      "{} took no safe values. Outputs may be on until a device's own watchdog drops them",
      fmt::join(devices, ", ")));
}

}  // namespace vplc::cli
