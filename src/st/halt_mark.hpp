// Two bits of the image's first line tell a program's axes that it has not run for a while, or
// begins anew with a prescan. Its time stood still meanwhile, so nothing else would.
#pragma once

#include "st/calendar.hpp"
#include "st/presses.hpp"

namespace vplc::st {

/// The line is full, and that flag needs one bit of its byte.
inline constexpr std::uint32_t kHaltMarkAt = kReadsCalendarAt;
/// Each scan of a program with axes sets the first and clears the second. No other program has
/// them.
inline constexpr std::uint8_t kAxesRan = 2;
inline constexpr std::uint8_t kAxesHalted = 4;
inline constexpr std::uint8_t kHaltMark = kAxesRan | kAxesHalted;

/// All that a scan does to the image if it does not run the program. True if the first line may
/// have changed.
inline bool pass_over_scan(ByteSpan image) {
  const bool halts_axes = (image[kHaltMarkAt] & kHaltMark) == kAxesRan;
  if (halts_axes) image[kHaltMarkAt] |= kAxesHalted;
  return interrupt_presses(image) || halts_axes;
}

}  // namespace vplc::st
