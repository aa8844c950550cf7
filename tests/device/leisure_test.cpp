#include "device/leisure.hpp"

#include <gtest/gtest.h>

namespace vplc::device {
namespace {

using namespace std::chrono_literals;

constexpr Instant kNow(100s);

TEST(Leisure, ComesOnlyInAGapUnlessThereIsNone) {
  const Leisure leisure;
  EXPECT_EQ(leisure.next(Haste::rationed, kNow, kNow + 1ms, kNow), kNow);
  EXPECT_EQ(leisure.next(Haste::rationed, kNow, kNow + 50us, kNow), kNever);
  EXPECT_EQ(leisure.next(Haste::rationed, kNow, Instant::min(), kNow), kNever);
  EXPECT_EQ(
      leisure.next(Haste::rationed, kNow - Leisure::longest_wait(Haste::rationed), kNow, kNow),
      kNow);
}

int turns_within(Duration time, std::size_t devices) {
  Leisure leisure;
  int count = 0;
  for (Instant now = kNow; (now = leisure.next(Haste::rationed, kNow, kNever, now)) <= kNow + time;
       ++count)
    leisure.take(Haste::rationed, devices, now);
  return count;
}

TEST(Leisure, ComesAtARateThatFollowsTheDevicesAfterABurst) {
  EXPECT_EQ(turns_within(0s, 2), 65);
  EXPECT_EQ(turns_within(1s, 2), 165);
  EXPECT_EQ(turns_within(1s, 1000) - turns_within(0s, 1000), 2000);
}

TEST(Leisure, PressingWorkWaitsForAGapButNotForTheRation) {
  Leisure leisure;
  for (int count = 0; count < 1000; ++count) leisure.take(Haste::rationed, 2, kNow);
  EXPECT_GT(leisure.next(Haste::rationed, kNow, kNever, kNow), kNow + 1s);
  EXPECT_EQ(leisure.next(Haste::pressing, kNow, kNever, kNow), kNow);
  EXPECT_EQ(leisure.next(Haste::pressing, kNow, kNow + 50us, kNow), kNever);
  EXPECT_EQ(leisure.next(Haste::pressing, kNow, kNow + 1ms, kNow + 1ms), kNow + 1ms);
}

}  // namespace
}  // namespace vplc::device
