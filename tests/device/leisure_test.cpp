#include "device/leisure.hpp"

#include <gtest/gtest.h>

namespace vplc::device {
namespace {

using namespace std::chrono_literals;

constexpr Instant kNow(100s);

TEST(Leisure, ComesOnlyInAGapUnlessThereIsNone) {
  const Leisure leisure;
  EXPECT_EQ(leisure.next(kNow, kNow + 1ms, kNow), kNow);
  EXPECT_EQ(leisure.next(kNow, kNow + 50us, kNow), kNever);
  EXPECT_EQ(leisure.next(kNow, Instant::min(), kNow), kNever);
  EXPECT_EQ(leisure.next(kNow - Leisure::kLongestWait, kNow, kNow), kNow);
}

TEST(Leisure, ComesAtABoundedRateAfterABurst) {
  Leisure leisure;
  int count = 0;
  for (Instant now = kNow; (now = leisure.next(kNow, kNever, now)) < kNow + 1s; ++count) {
    EXPECT_EQ(now == kNow, count < Leisure::kBurst);
    leisure.take(now);
  }
  EXPECT_NEAR(count, Leisure::kBurst + 1s / Leisure::kEvery, 1);
}

}  // namespace
}  // namespace vplc::device
