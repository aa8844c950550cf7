#include "mqtt/own_stops.hpp"

#include <gtest/gtest.h>

namespace vplc::mqtt {
namespace {

using namespace std::chrono_literals;

constexpr Instant kCame(1h);
constexpr std::uint32_t kAnothers = 1000;

client::Reply answer(std::uint32_t mark, std::uint32_t follows, Duration age, bool other = false) {
  return {.result = client::Result::done, .other_stop = other, .stop = {{mark, follows, age}}};
}

TEST(OwnStops, AStartFollowsThoseThatWentSideBySideInWhateverOrderTheyAreAnswered) {
  OwnStops stops;
  stops.note(answer(2, 1, 10ms), kCame + 50ms);
  stops.note(answer(1, kAnothers, 1s, true), kCame + 60ms);
  EXPECT_EQ(stops.date(kCame), kCame + 50ms);
}

TEST(OwnStops, ItFollowsNoOtherClientsStopHoweverManyOwnOnesHideThat) {
  for (const Duration age : {10ms, 1000ms}) {
    OwnStops stops;
    stops.note(answer(1, kAnothers, age), kCame + 50ms);
    for (std::uint32_t mark = 2; mark < 200; ++mark) {
      EXPECT_EQ(stops.date(kCame), age == 10ms ? kCame : kCame + 50ms) << mark;
      stops.note(answer(mark, mark - 1, 0ms), kCame + 50ms);
    }
    EXPECT_EQ(stops.date(kCame + 45ms), kCame + 50ms);
  }
}

}  // namespace
}  // namespace vplc::mqtt
