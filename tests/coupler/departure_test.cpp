#include "coupler/departure.hpp"

#include <gtest/gtest.h>

namespace vplc::coupler {
namespace {

using namespace std::chrono_literals;

/// How long it takes while the controller goes on scanning, or a minute.
Duration time_to_leave(Standing standing, bool claimed = false) {
  Departure departure;
  Duration time{};
  for (standing.newest = 100; time < 1min; time += 100ms, ++standing.newest) {
    if (departure.is_due(standing, claimed, 200ms, Instant(time))) break;
  }
  return time;
}

TEST(Departure, ComesSoonForOneThatFramesNoLongerName) {
  EXPECT_EQ(time_to_leave({.present = true, .applied = 100}), 800ms);
  EXPECT_EQ(time_to_leave({.applied = 50, .applied_halt = wire::kHaltedOnPurpose}), 0ms);
  EXPECT_EQ(time_to_leave({.present = true, .driven = true, .applied = 100}), 1min);
}

TEST(Departure, LeavesOneThatDroppedOutTimeToReturn) {
  EXPECT_EQ(time_to_leave({.applied = 50, .newest_halt = wire::kHaltedForInputs}), 1min);
  EXPECT_EQ(time_to_leave({.applied = 50}), 10200ms);
  EXPECT_EQ(time_to_leave({.applied = 50}, true), 2s);
  EXPECT_EQ(time_to_leave({.present = true}), 2s);
}

}  // namespace
}  // namespace vplc::coupler
