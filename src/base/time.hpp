#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <string_view>

namespace vplc {

using Duration = std::chrono::nanoseconds;

/// A reading of one machine's monotonic clock, real or simulated.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;

inline constexpr Instant kNever = Instant::max();

/// Reads "250us", "2ms", "1.5s", "10m" or "1h". Anything else, or over a year, gives nothing.
std::optional<Duration> parse_duration(std::string_view text);

/// The shortest exact text that `parse_duration` reads back.
std::string format_duration(Duration duration);

inline double to_ms(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

}  // namespace vplc
