#include "replica/devices/handover.hpp"

#include <gtest/gtest.h>

#include "base/settings.hpp"

namespace vplc::replica {
namespace {

using namespace std::chrono_literals;

/// For how long it waits for a device that never answers, if it is asked once in each period.
Duration wait_at(Duration period, bool host_stops) {
  Handover handover;
  Duration waited{};
  const Instant began(1h);
  while (waited < 100 * period &&
         handover.waits({.period = period, .due = began + waited}, host_stops, began + waited)) {
    waited += period;
  }
  return waited;
}

TEST(Handover, ADrainOutlastsTheDefaultWatchdogAtAnyPeriodAndThenEnds) {
  for (const Duration period : {Duration(10ms), Duration(500ms), Duration(5s)}) {
    EXPECT_GT(wait_at(period, false), kDirectWatchdogPeriods * period);
    EXPECT_LE(wait_at(period, false), 8 * period);
  }
}

TEST(Handover, AHostThatStopsLeavesInTime) {
  EXPECT_EQ(wait_at(500ms, true), 2s);
}

}  // namespace
}  // namespace vplc::replica
