// The time of day, as a program gets it: an input that lies in the first line of its image, so that
// it is replicated and undone with the rest.
#pragma once

#include <cstring>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace vplc::st {

/// Both count from 1970.
struct Calendar {
  Duration utc{};
  Duration local{};
};

inline constexpr Region kCalendar{16, sizeof(Calendar)};
/// The lowest bit of this byte is 1 if the program asks for the time. No other needs to be given
/// it.
inline constexpr std::uint32_t kReadsCalendarAt = 8;
/// The macro of runtime/prelude.h by which compiled code reads it.
inline constexpr std::string_view kCalendarIntrinsic = "AT";

inline bool reads_calendar(ByteView image) {
  return (image[kReadsCalendarAt] & 1U) != 0;
}

inline Calendar calendar_in(ByteView image) {
  Calendar calendar;
  std::memcpy(&calendar, &image[kCalendar.offset], sizeof calendar);
  return calendar;
}

inline void put_calendar(ByteSpan image, const Calendar& calendar) {
  std::memcpy(&image[kCalendar.offset], &calendar, sizeof calendar);
}

}  // namespace vplc::st
