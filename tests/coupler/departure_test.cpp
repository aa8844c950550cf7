#include "coupler/departure.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

namespace vplc::coupler {
namespace {

using namespace std::chrono_literals;

/// How long it takes while the controller goes on scanning, or a minute.
Duration time_to_leave(Standing standing, Claim claim = Claim::none) {
  Departure departure;
  Duration time{};
  for (standing.newest = 100; time < 1min; time += 100ms, ++standing.newest) {
    if (departure.is_due(standing, claim, 200ms, Instant(time))) break;
  }
  return time;
}

TEST(Departure, ComesSoonForOneThatFramesNoLongerName) {
  EXPECT_EQ(time_to_leave({.present = true, .applied = 100}), 800ms);
  EXPECT_EQ(time_to_leave({.applied = 50, .applied_halt = wire::kHaltedOnPurpose}), 0ms);
  EXPECT_EQ(time_to_leave({.present = true, .driven = true, .applied = 100}), 1min);
}

TEST(Departure, DoesNotKeepADeviceFromAnotherField) {
  const Standing halted{.present = true, .applied = 99, .applied_halt = wire::kHaltedOnPurpose};
  EXPECT_EQ(time_to_leave(halted, Claim::elsewhere), 0ms);
  EXPECT_EQ(time_to_leave(halted, Claim::here), 700ms);
}

TEST(Departure, LeavesOneThatDroppedOutTimeToReturn) {
  EXPECT_EQ(time_to_leave({.applied = 50, .newest_halt = wire::kHaltedForInputs}), 1min);
  EXPECT_EQ(time_to_leave({.applied = 50}), 10200ms);
  EXPECT_EQ(time_to_leave({.applied = 50}, Claim::here), 2s);
  EXPECT_EQ(time_to_leave({.present = true}), 2s);
}

TEST(Departure, WaitsHoweverLongAHostStillWantsIt) {
  EXPECT_EQ(time_to_leave({.wanted = true, .applied = 50}), 1min);
  EXPECT_EQ(time_to_leave({.wanted = true, .applied = 50}, Claim::here), 1min);
  EXPECT_EQ(time_to_leave({.present = true, .wanted = true}), 1min);
  // The host's word may be some seconds old.
  EXPECT_EQ(time_to_leave({.present = true, .wanted = true, .applied = 100}), 800ms);
}

// journal/bugs/n64-removed-coupler-never-returns.md
TEST(KnownBugDeparture, WaitsForTheOldProgramWhileNoHostCanSaySo) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(time_to_leave({.applied = 50}), 1min) << "switched off early",
                          "switched off early");
}

}  // namespace
}  // namespace vplc::coupler
