#pragma once

#include <charconv>
#include <optional>
#include <string_view>

namespace vplc {

/// Nothing unless the whole text is one decimal number that fits.
template <typename Number>
std::optional<Number> parse_number(std::string_view text) {
  Number number = 0;
  const std::from_chars_result result = std::from_chars(text.begin(), text.end(), number);
  if (result.ec != std::errc{} || result.ptr != text.end()) return std::nullopt;
  return number;
}

}  // namespace vplc
