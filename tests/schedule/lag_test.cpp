#include "schedule/lag.hpp"

#include <gtest/gtest.h>

namespace vplc::schedule {
namespace {

using namespace std::chrono_literals;

class LagTest : public testing::Test {
 protected:
  void period_with(Duration time) {
    lag.note(time);
    lag.advance(2ms, now += 2ms);
  }

  Lag lag;
  Instant now;
};

TEST_F(LagTest, WaitingForARoundOfScansIsNoLag) {
  for (int i = 0; i < 20; ++i) period_with(250us);
  EXPECT_EQ(lag.value(), 0us);
}

TEST_F(LagTest, OneStallAndItsBacklogAreNoLag) {
  lag.note(19ms);
  period_with(20ms);
  period_with(1ms);
  period_with(100us);
  EXPECT_EQ(lag.value(), 0us);
}

TEST_F(LagTest, FollowsTheThirdLongestWaitAndForgetsIt) {
  period_with(900us);
  period_with(700us);
  period_with(450us);
  EXPECT_EQ(lag.value(), 600us);
  for (int i = 0; i < 5; ++i) period_with(100us);
  EXPECT_EQ(lag.value(), 600us);
  period_with(100us);
  EXPECT_EQ(lag.value(), 0us);
}

TEST_F(LagTest, OverloadIsWhatMostPeriodsShow) {
  for (int i = 0; i < 4; ++i) period_with(1500us);
  EXPECT_EQ(lag.overload(), 0us);
  period_with(1000us);
  EXPECT_EQ(lag.overload(), 1500us);
}

}  // namespace
}  // namespace vplc::schedule
