#pragma once

#include <fmt/chrono.h>

namespace vplc {

/// "2027-01-05T12:09:45.850Z", from the time since 1970.
inline std::string format_utc(std::chrono::nanoseconds time) {
  const auto seconds = floor<std::chrono::seconds>(time);
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(std::time_t{seconds.count()}),
                     floor<std::chrono::milliseconds>(time - seconds).count());
}

/// "2027-01-05T12:09:45Z".
inline std::string format_utc_seconds(std::chrono::nanoseconds time) {
  return fmt::format("{:%FT%T}Z",
                     fmt::gmtime(std::time_t{floor<std::chrono::seconds>(time).count()}));
}

}  // namespace vplc
