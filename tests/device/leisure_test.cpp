#include "device/leisure.hpp"

#include <gtest/gtest.h>

namespace vplc::device {
namespace {

using namespace std::chrono_literals;

constexpr Instant kNow(100s);

TEST(Leisure, ComesOnlyInAGapUnlessThereIsNone) {
  const Leisure leisure;
  EXPECT_EQ(leisure.next(Haste::patient, kNow, kNow + 1ms, kNow), kNow);
  EXPECT_EQ(leisure.next(Haste::patient, kNow, kNow + 50us, kNow), kNever);
  EXPECT_EQ(leisure.next(Haste::patient, kNow, Instant::min(), kNow), kNever);
  EXPECT_EQ(leisure.next(Haste::patient, kNow - Leisure::longest_wait(Haste::patient), kNow, kNow),
            kNow);
}

int turns_within(Duration time, std::size_t devices) {
  Leisure leisure;
  int count = 0;
  for (Instant now = kNow; (now = leisure.next(Haste::patient, kNow, kNever, now)) <= kNow + time;
       ++count)
    leisure.take(Haste::patient, devices, now);
  return count;
}

TEST(Leisure, ComesAtARateThatFollowsTheDevicesAfterABurst) {
  EXPECT_EQ(turns_within(0s, 2), 65);
  EXPECT_EQ(turns_within(1s, 2), 165);
  EXPECT_EQ(turns_within(1s, 1000) - turns_within(0s, 1000), 2000);
}

TEST(Leisure, PressingWorkHasARationOfItsOwn) {
  Leisure leisure;
  for (int count = 0; count < 1000; ++count) leisure.take(Haste::patient, 2, kNow);
  EXPECT_GT(leisure.next(Haste::patient, kNow, kNever, kNow), kNow + 1s);
  EXPECT_EQ(leisure.next(Haste::pressing, kNow, kNever, kNow), kNow);
  EXPECT_EQ(leisure.next(Haste::pressing, kNow, kNow + 50us, kNow), kNever);
  for (int count = 0; count < 1000; ++count) leisure.take(Haste::pressing, 2, kNow);
  EXPECT_GT(leisure.next(Haste::pressing, kNow, kNever, kNow), kNow + 1s);
}

TEST(Leisure, AThreadThatIsBehindDoesLessUntilItHasRested) {
  Leisure leisure;
  Instant now = kNow;
  const auto pause_after_a_span_with = [&](Duration rest) {
    leisure.note_rest(rest, now += Leisure::kSpan);
    leisure.take(Haste::pressing, 2, now);
    return leisure.next(Haste::pressing, now, kNever, now) - now;
  };
  EXPECT_EQ(pause_after_a_span_with(0ms), 0ms);
  EXPECT_EQ(pause_after_a_span_with(Leisure::kSpan / 5), Leisure::kWhileBehind);
  EXPECT_EQ(pause_after_a_span_with(Leisure::kSpan / 3), 0ms);
}

}  // namespace
}  // namespace vplc::device
