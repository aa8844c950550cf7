#include "api/seat/calendar_steps.hpp"

#include <gtest/gtest.h>

namespace vplc::api {
namespace {

using namespace std::chrono_literals;

TEST(CalendarSteps, OnlyAStepBackOutdatesEarlierOffers) {
  CalendarSteps steps;
  const auto read = [&](Duration time, Duration offset, Duration stall = {}) {
    steps.note(Instant(time - stall), time + offset, Instant(time + stall));
  };
  read(1s, 1h);
  read(2s, 1h, 500ms);
  read(3s, 2h);
  read(4s, 2h);
  EXPECT_FALSE(steps.was_set_back_since(Instant(1s)));
  read(5s, 2h - 1ms);
  read(6s, 2h - 1ms);
  EXPECT_TRUE(steps.was_set_back_since(Instant(4s)));
  EXPECT_FALSE(steps.was_set_back_since(Instant(5s)));
}

}  // namespace
}  // namespace vplc::api
