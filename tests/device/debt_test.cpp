// For how long a Modbus device is owed its safe values, and how a driver that leaves tries it.
#include "device/modbus/debt.hpp"

#include <gtest/gtest.h>

#include <vector>

namespace vplc::modbus {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWatchdog = 100ms;

class OwedDevice : public testing::Test {
 protected:
  OwedDevice() {
    debt.incur(now);
    debt.note_answer(now);
  }

  /// The pauses between the attempts of a driver that leaves, and that never gets `safe` through.
  std::vector<Duration> leave(bool is_answered) {
    std::vector<Duration> pauses;
    while (pauses.size() < 1000) {
      debt.review(now);
      if (is_answered) debt.note_answer(now);
      const std::optional<Duration> pause = debt.pause(is_answered, now);
      if (!pause) break;
      now += pauses.emplace_back(*pause);
    }
    return pauses;
  }

  const Instant began{1h};
  Instant now = began;
  Debt debt{kWatchdog};
};

TEST_F(OwedDevice, IsNotTriedAgainOnceItHasTakenItsSafeValues) {
  debt.settle();
  EXPECT_TRUE(leave(false).empty());
  EXPECT_FALSE(debt.is_open(now));
}

TEST_F(OwedDevice, WithNoStatedWatchdogIsTriedForTenSecondsAndOwedForAMinute) {
  leave(false);
  EXPECT_EQ(now, began + 10s);
  EXPECT_TRUE(debt.is_open(began + 60s));
  EXPECT_FALSE(debt.is_open(began + 61s));
}

TEST_F(OwedDevice, ThatHasLongBeenSilentHoldsUpNobodyButIsStillOwed) {
  now += 20s;
  EXPECT_TRUE(leave(false).empty());
  EXPECT_TRUE(debt.is_open(now));
}

TEST_F(OwedDevice, IsTriedUntilItsStatedWatchdogHasRunOut) {
  debt.set_own_watchdog(40s);
  now += 20s;
  leave(false);
  EXPECT_GT(now, began + 40s);
  EXPECT_LT(now, began + 41s);
  EXPECT_FALSE(debt.is_open(now));
}

TEST_F(OwedDevice, ThatRefusesGetsOneRestAndThenManyAttempts) {
  const std::vector<Duration> pauses = leave(true);
  ASSERT_GT(pauses.size(), 20U);
  EXPECT_EQ(pauses.front(), 2s);
  EXPECT_EQ(now, began + 10s);
  EXPECT_TRUE(debt.is_open(now));
}

TEST_F(OwedDevice, ThatRefusesIsLeftAloneForItsStatedWatchdog) {
  for (const Duration own : {1s, 30s}) {
    debt = Debt(kWatchdog);
    debt.set_own_watchdog(own);
    debt.incur(now);
    EXPECT_GT(leave(true).back(), own);
    EXPECT_FALSE(debt.is_open(now));
  }
}

}  // namespace
}  // namespace vplc::modbus
