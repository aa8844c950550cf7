#include "base/station_name.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "base/profinet_station.hpp"

namespace vplc {

namespace {

/// As "port-001" or "port-001-00002", which the standard keeps for ports.
bool is_like_port(std::string_view label) {
  std::string shape(label);
  std::ranges::replace_if(
      shape, [](char each) { return each >= '0' && each <= '9'; }, '0');
  return shape == "port-000" || shape == "port-000-00000";
}

}  // namespace

bool is_station_name(std::string_view name) {
  constexpr std::size_t kLongestLabel = 63;
  constexpr auto kNowhere = std::string_view::npos;
  const bool is_like_address =
      name.find_first_not_of("0123456789.") == kNowhere && std::ranges::count(name, '.') == 3;
  if (name.size() > kMaxProfinetNameBytes || is_like_address ||
      is_like_port(name.substr(0, name.find('.'))) ||
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-.") != kNowhere)
    return false;
  for (std::size_t at = 0; at <= name.size();) {
    const std::string_view label = name.substr(at, name.find('.', at) - at);
    if (label.empty() || label.size() > kLongestLabel || label.starts_with('-') ||
        label.ends_with('-'))
      return false;
    at += label.size() + 1;
  }
  return true;
}

std::optional<std::uint64_t> parse_mac(std::string_view text) {
  constexpr std::size_t kLength = 17;
  if (text.size() != kLength) return std::nullopt;
  std::uint64_t mac = 0;
  for (std::size_t at = 0; at < kLength; at += 3) {
    std::uint8_t byte = 0;
    const char* const end = text.data() + at + 2;
    if (std::from_chars(end - 2, end, byte, 16).ptr != end ||
        (at + 2 < kLength && *end != ':' && *end != '-'))
      return std::nullopt;
    mac = mac << 8U | byte;
  }
  return mac;
}

std::string format_mac(std::uint64_t mac) {
  std::string text;
  for (int shift = 40; shift >= 0; shift -= 8) text += fmt::format(":{:02x}", mac >> shift & 0xFFU);
  return text.substr(1);
}

}  // namespace vplc
