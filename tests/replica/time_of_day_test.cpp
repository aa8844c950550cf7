#include "replica/roles/time_of_day.hpp"

#include <gtest/gtest.h>

namespace vplc::replica {
namespace {

TEST(TimeOfDay, ItWaitsForAClockThatIsBehindAndNeverGoesBack) {
  Duration told = 1h;
  Duration clock = told - 3s;
  for (int scan = 0; scan < 600; ++scan) {
    const Duration next = next_time_of_day(told, clock += 10ms, 10ms);
    ASSERT_GT(next, told);
    told = next;
  }
  EXPECT_EQ(told, clock);
}

TEST(TimeOfDay, ItFollowsAClockThatIsAheadOrHasBeenSet) {
  EXPECT_EQ(next_time_of_day(5h, 5h + 3s, 10ms), 5h + 3s);
  EXPECT_EQ(next_time_of_day(5h, 4h, 10ms), 4h);
}

}  // namespace
}  // namespace vplc::replica
