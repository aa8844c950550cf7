// The controllers of the reference load, before they have addresses.
#pragma once

#include "base/time.hpp"
#include "plant/generate/generate.hpp"

namespace vplc::plant {

/// Of a controller's first coupler. programs/station.st has the status bytes at the start of %I,
/// and the couplers' data after them. The safe value lights the fault lamp.
inline constexpr std::array<std::string_view, 2> kKeysOfHead{R"(inputs_at = "%IB64")",
                                                             "safe = [0, 0, 4]"};

struct CouplerSize {
  std::uint32_t inputs = 0;
  std::uint32_t outputs = 0;
};

struct DrawnController {
  std::string name;
  std::string line;
  Duration period{};
  std::string_view program;
  std::string_view model;
  Duration scan_cost{};
  /// Rounds of the program's main computation that take `scan_cost`.
  std::uint32_t horizon = 0;
  /// What it rewrites on every scan, if it is one of the busiest.
  std::uint32_t trace_bytes = 0;
  std::uint32_t scan_bytes = 0;
  std::uint32_t seed = 0;
  Duration first_changeover{};
  std::vector<std::vector<CouplerSize>> segments;
};

/// Throws InputError if `options.controllers` is malformed or out of range.
std::vector<DrawnController> draw_controllers(const GenerateOptions& options);

}  // namespace vplc::plant
