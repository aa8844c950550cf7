// The settings that decide what a program's text means. They are stored with that text.
#pragma once

#include <cstdint>

namespace vplc::st {

/// What the number in %QW3 counts: bytes, or units of the address's own size.
enum class Addresses : std::uint8_t { bytes, words };

/// Files follow the present rules. The others are for what was stored or recorded under them, so
/// that no upgrade changes what a running program computes: see journal/language-rules.md.
enum class Rules : std::uint8_t {
  /// Up to release 0.3.0, NON_RETAIN and a declared EN or ENO had no effect, and an overlap was
  /// only a warning.
  first,
  /// Release 0.4.0, with the wrong results that the changelog of 0.5.0 lists.
  second,
  present,
};

struct Dialect {
  Addresses addresses = Addresses::bytes;
  Rules rules = Rules::present;

  [[nodiscard]] bool is_present() const { return rules == Rules::present; }
  auto operator<=>(const Dialect&) const = default;
};

}  // namespace vplc::st
