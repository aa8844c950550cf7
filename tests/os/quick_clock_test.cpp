#include "os/quick_clock.hpp"

#include <gtest/gtest.h>

namespace vplc::os {
namespace {

using namespace std::chrono_literals;

TEST(QuickClock, KeepsToTheRealClockAndNeverGoesBack) {
  // Time daemons may change the real clock's rate by several percent.
  constexpr Duration kSlack = 20us;
  QuickClock clock;
  Instant last;
  for (int burst = 0; burst < 150; ++burst) {
    for (int i = 0; i < 5000; ++i) {
      const Instant before = now();
      const Instant time = clock.now();
      ASSERT_GE(time, std::max(before - kSlack, last));
      ASSERT_LE(time, now() + kSlack);
      last = time;
    }
    sleep_until(now() + burst * 10us);
  }
}

}  // namespace
}  // namespace vplc::os
