#include "base/time.hpp"

#include <fmt/core.h>

#include <array>
#include <charconv>
#include <cmath>

namespace vplc {
namespace {

using namespace std::chrono_literals;

struct Unit {
  std::string_view name;
  Duration length;
};

constexpr std::array<Unit, 6> kUnits{
    {{"h", 1h}, {"m", 1min}, {"s", 1s}, {"ms", 1ms}, {"us", 1us}, {"ns", 1ns}}};
constexpr Duration kLongest = 24h * 366;

}  // namespace

std::optional<Duration> parse_duration(std::string_view text) {
  double count = 0;
  const char* const end = text.data() + text.size();
  auto [rest, error] = std::from_chars(text.data(), end, count, std::chars_format::fixed);
  if (error != std::errc{} || !(count >= 0)) return std::nullopt;
  while (rest != end && *rest == ' ') ++rest;
  for (const Unit& unit : kUnits) {
    const double ns = count * static_cast<double>(unit.length.count());
    if (std::string_view(rest, end) == unit.name && ns <= static_cast<double>(kLongest.count())) {
      return Duration(std::llround(ns));
    }
  }
  return std::nullopt;
}

std::string format_duration(Duration duration) {
  for (const Unit& unit : kUnits) {
    if (duration >= unit.length && duration % unit.length == 0ns) {
      return fmt::format("{}{}", duration / unit.length, unit.name);
    }
  }
  return "0s";
}

}  // namespace vplc
