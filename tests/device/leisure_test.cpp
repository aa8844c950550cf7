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

int turns_within(Duration time, std::size_t devices) {
  Leisure leisure;
  int count = 0;
  for (Instant now = kNow; (now = leisure.next(kNow, kNever, now)) <= kNow + time; ++count)
    leisure.take(devices, now);
  return count;
}

TEST(Leisure, ComesAtARateThatFollowsTheDevicesAfterABurst) {
  EXPECT_EQ(turns_within(0s, 2), 65);
  EXPECT_EQ(turns_within(1s, 2), 165);
  EXPECT_EQ(turns_within(1s, 1000) - turns_within(0s, 1000), 2000);
}

}  // namespace
}  // namespace vplc::device
