#pragma once

#include <fmt/format.h>

#include <stdexcept>
#include <string>
#include <vector>

namespace vplc::cli {

/// For a host or field that exits, and still owes those devices their safe values.
inline std::string describe_left_on(const std::vector<std::string>& devices) {
  return fmt::format(
      "{} took no safe values. Outputs may be on until a device's own watchdog drops them",
      fmt::join(devices, ", "));
}

inline void require_none_left_on(const std::vector<std::string>& devices) {
  if (!devices.empty()) throw std::runtime_error(describe_left_on(devices));
}

}  // namespace vplc::cli
