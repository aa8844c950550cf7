#include "coupler/arbiter.hpp"

#include <gtest/gtest.h>

namespace vplc::coupler {
namespace {

using wire::Epoch;
using wire::Step;
using wire::Verdict;

constexpr Epoch kFirst = wire::epoch_above(Epoch::none, 0);
constexpr Epoch kSecond = wire::epoch_above(kFirst, 1);
constexpr Epoch kThird = wire::epoch_above(kSecond, 0);

TEST(Arbiter, TakesOnlyRisingCycles) {
  Arbiter arbiter;
  EXPECT_TRUE(arbiter.take({kFirst, {kFirst, 5}}));
  EXPECT_FALSE(arbiter.take({kFirst, {kFirst, 5}}));
  EXPECT_FALSE(arbiter.take({kSecond, {kSecond, 4}}));
  EXPECT_TRUE(arbiter.take({kSecond, {kSecond, 6}}));
  EXPECT_EQ(arbiter.committed(), kSecond);
}

TEST(Arbiter, APromiseFencesOlderEpochs) {
  Arbiter arbiter;
  EXPECT_EQ(arbiter.judge({Step::promise, kSecond, kFirst}), Verdict::granted);
  EXPECT_FALSE(arbiter.take({kFirst, {kFirst, 1}}));
  EXPECT_EQ(arbiter.judge({Step::commit, kFirst, kFirst}), Verdict::outbid);
  EXPECT_EQ(arbiter.committed(), Epoch::none);
}

TEST(Arbiter, AStaleCopyCannotFenceAHealthyOne) {
  Arbiter arbiter;
  ASSERT_TRUE(arbiter.take({kSecond, {kSecond, 9}}));
  EXPECT_EQ(arbiter.judge({Step::promise, kThird, kFirst, {kFirst, 8}}), Verdict::turned_away);
  EXPECT_TRUE(arbiter.take({kSecond, {kSecond, 10}}));
}

TEST(Arbiter, AnHeirIsHeardOnlyIfItMayHoldTheLastScan) {
  Arbiter arbiter;
  ASSERT_TRUE(arbiter.take({kSecond, {kSecond, 9}, 0}));
  EXPECT_EQ(arbiter.judge({Step::promise, kThird, kFirst, {kFirst, 9}}), Verdict::turned_away);
  EXPECT_EQ(arbiter.judge({Step::promise, kThird, kFirst, {kSecond, 9}}), Verdict::granted);
}

TEST(Arbiter, ALateFrameDoesNotUnsealAnEpoch) {
  Arbiter arbiter;
  ASSERT_EQ(arbiter.judge({Step::commit, kSecond, kFirst}), Verdict::granted);
  ASSERT_TRUE(arbiter.take({kSecond, {kSecond, 9}, 0}));
  EXPECT_EQ(arbiter.judge({Step::promise, kThird, kFirst, {kSecond, 9}}), Verdict::turned_away);
}

}  // namespace
}  // namespace vplc::coupler
