#include <gtest/gtest.h>

#include <deque>

#include "device/enip/lag.hpp"

namespace vplc::enip {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRpi = 10ms;

/// Inputs and the answers to pings share one way, whose `delay` grows by `growth` with each packet.
class EnipLag : public testing::Test {
 protected:
  void run(int packets, Duration timer, Duration growth) {
    for (; packets > 0; --packets) {
      const Instant before = now;
      now += timer + growth;
      delay += growth;
      lag.note(1, now);
      for (; answers && !asked_.empty() && asked_.front() <= now - delay; asked_.pop_front())
        lag.hear(before - asked_.front(), now - asked_.front(), now);
      if (lag.take_turn(now)) {
        asked_.push_back(now);
        ++pings;
      }
      ASSERT_LE(lag.excess(), delay);
    }
  }

  Instant now{1h};
  Lag lag{kRpi, {}, now};
  Duration delay{};
  bool answers = true;
  int pings = 0;

 private:
  std::deque<Instant> asked_;
};

TEST_F(EnipLag, FollowsAQueueThatGrowsAndEmpties) {
  for (const Duration growth : {10us, 4000us}) {
    while (delay < 2s) {
      run(1, kRpi, growth);
      ASSERT_GE(lag.excess(), delay - 2 * Lag::kSlack) << delay.count();
    }
    run(static_cast<int>(delay / kRpi), kRpi, -kRpi);
    EXPECT_EQ(lag.excess(), 0ms);
  }
}

TEST_F(EnipLag, TakesNoSlowTimerForAQueue) {
  run(10'000, kRpi * 102 / 100, {});
  EXPECT_LT(pings, 50);
  answers = false;
  run(100'000, kRpi * 102 / 100, {});
  EXPECT_LT(pings, 5000);
}

TEST_F(EnipLag, TakesNeitherLostPacketsNorOneLateAnswerForAQueue) {
  lag.note(1, now);
  lag.note(50, now += 50 * kRpi);
  EXPECT_FALSE(lag.is_suspect());
  lag.note(1, now += 1s);
  lag.hear(1s, 1s, now);
  EXPECT_EQ(lag.excess(), 0ms);
}

TEST_F(EnipLag, TakesNoFastTimerForAQueueThatEmpties) {
  run(100, kRpi * 99 / 100, 5ms);
  for (int seconds = 0; seconds < 100; ++seconds) {
    run(100, kRpi * 99 / 100, {});
    ASSERT_GE(lag.excess(), delay - 2 * Lag::kSlack) << seconds;
  }
}

TEST_F(EnipLag, FindsAQueueOfAnyLengthThatWasThereBeforeItAndHasShrunk) {
  delay = 5s;
  lag.doubt(now);
  run(1000, kRpi, {});
  EXPECT_GE(lag.excess(), delay - 2 * Lag::kSlack);
  run(1000, kRpi, -2ms);
  EXPECT_GE(lag.excess(), delay - 2 * Lag::kSlack);
}

TEST_F(EnipLag, BeginsWithTheDelayOfTheSession) {
  lag = Lag(kRpi, 500ms, now);
  EXPECT_EQ(lag.excess(), 500ms - Lag::kSlack);
  EXPECT_TRUE(lag.is_outdated(now + 10s));
  lag.hear({}, 1ms, now);
  EXPECT_EQ(lag.excess(), 0ms);
}

}  // namespace
}  // namespace vplc::enip
