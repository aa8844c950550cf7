#include "mqtt/own_stops.hpp"

#include <gtest/gtest.h>

namespace vplc::mqtt {
namespace {

using namespace std::chrono_literals;

constexpr Instant kCame(1h);
constexpr std::uint32_t kAnothers = 1000;

client::Reply answer(std::uint32_t mark, std::uint32_t follows, Duration age) {
  return {.result = client::Result::done, .stop = {{mark, follows, age}}};
}

TEST(OwnStops, AStartFollowsThoseThatWentSideBySideInWhateverOrderTheyAreAnswered) {
  OwnStops stops;
  stops.note(answer(2, 1, 10ms), kCame + 50ms);
  stops.note(answer(1, kAnothers, 1s), kCame + 60ms);
  EXPECT_EQ(stops.mark_for(kCame), 2U);
}

TEST(OwnStops, ItFollowsNoOtherClientsStopHoweverManyOwnOnesHideThat) {
  for (const Duration age : {10ms, 1000ms}) {
    OwnStops stops;
    stops.note(answer(1, kAnothers, age), kCame + 50ms);
    for (std::uint32_t mark = 2; mark < 200; ++mark) {
      EXPECT_EQ(stops.mark_for(kCame).value_or(0), age == 10ms ? 0 : mark - 1) << mark;
      stops.note(answer(mark, mark - 1, 0ms), kCame + 50ms);
    }
    EXPECT_EQ(stops.mark_for(kCame + 45ms), 199U);
  }
}

}  // namespace
}  // namespace vplc::mqtt
