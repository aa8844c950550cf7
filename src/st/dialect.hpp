// The settings that decide what a program's text means. They are stored with that text.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/level.hpp"

namespace vplc::st {

/// What the number in %QW3 counts: bytes, or units of the address's own size. With `openplc`, each
/// size also has a table of its own.
enum class Addresses : std::uint8_t { bytes, words, openplc };

struct Dialect {
  Addresses addresses = Addresses::bytes;
  /// Each tag of a Logix export that a coupler reaches, with its address.
  std::vector<std::pair<std::string, std::string>> wired_tags;
  /// Those of the revision that the program is deployed in.
  Level rules = kNewestLevel;

  auto operator<=>(const Dialect&) const = default;
};

}  // namespace vplc::st
