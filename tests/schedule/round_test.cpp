#include "schedule/round.hpp"

#include <gtest/gtest.h>

namespace vplc::schedule {
namespace {

using namespace std::chrono_literals;

TEST(Round, HoldsItsFirstRecordForLongerOnlyOnASlowLane) {
  const std::vector<std::pair<Duration, Duration>> holds{
      {2ms, 250us}, {10ms, 625us}, {48ms, 2ms}, {1s, 4ms}};
  for (const auto& [period, hold] : holds) {
    Round round(period);
    const Instant first(1h);
    EXPECT_TRUE(round.has_room(period, first));
    round.add(first);
    round.add(first + 100us);
    EXPECT_TRUE(round.has_room(hold - 100us, first + 100us));
    EXPECT_FALSE(round.has_room(hold - 99us, first + 100us));
  }
}

}  // namespace
}  // namespace vplc::schedule
