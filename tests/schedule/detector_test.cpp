#include "schedule/detector.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "schedule/timetable.hpp"

namespace vplc::schedule {
namespace {

/// A record was expected at time 0, in a period of 10 ms.
class DetectorTest : public testing::Test {
 protected:
  DetectorTest() { detector_.expect(timing_, kTerms); }

  static constexpr Instant at(Duration time) { return Instant(1s + time); }
  static constexpr Detector::Terms kTerms{Instant(1s + 3500us), Instant(1s + 5500us),
                                          Instant(1s + 8500us)};

  /// Looks whenever it is asked to, but not before `awake`. Returns the time of the claim.
  Duration claim_time(Duration awake = {}) {
    Instant echo_at = kNever;
    for (;;) {
      const Instant now = std::max(at(awake), std::min(detector_.deadline(), echo_at));
      if (now >= echo_at) {
        detector_.on_echo(now, true, paths_);
        echo_at = kNever;
      }
      const auto orders = detector_.look(timing_,
                                         {.now = now,
                                          .partner_heard = partner_heard_,
                                          .has_neighbours = has_neighbours_,
                                          .after_stall = after_stall_},
                                         paths_);
      if (orders.claim) return now - at({});
      if (orders.knock) knocks_.push_back(now - at({}));
      if (orders.knock && knocks_.size() > knocks_lost_) partner_heard_ = now;
      field_tests_ += orders.test_field ? 1 : 0;
      if (orders.test_field && echo_) echo_at = std::min(echo_at, now + *echo_);
      if (orders.test_hosts && neighbours_answer_) paths_.host_heard = now;
    }
  }

  Timing timing_{10ms, 0.35, 0.5, 1};
  Paths paths_;
  Detector detector_;
  std::optional<Duration> echo_ = 50us;
  Instant partner_heard_ = Instant::min();
  Instant after_stall_ = Instant::min();
  bool has_neighbours_ = true;
  bool neighbours_answer_ = true;
  std::size_t knocks_lost_ = SIZE_MAX;
  std::vector<Duration> knocks_;
  int field_tests_ = 0;
};

TEST_F(DetectorTest, ASilentPartnerIsClaimedFromAfterTheSuspicion) {
  EXPECT_EQ(claim_time(), 3500us);
  EXPECT_EQ(field_tests_, 1);
  EXPECT_EQ(detector_.deadline(), kNever);
}

TEST_F(DetectorTest, OneControllerOfALaneAtATimeRepeatsATestThatHasNoAnswer) {
  std::array<Detector, 12> lane;
  for (Detector& each : lane) each.expect(timing_, kTerms);
  int repeats = 0;
  for (Instant now = at({}); now < at(12ms); now += 10us) {
    for (Detector& each : lane)
      repeats += each.look(timing_, {.now = now}, paths_).is_retest ? 1 : 0;
  }
  EXPECT_GT(repeats, 2);
  EXPECT_LE(repeats, 12ms / timing_.test_retry);
}

TEST_F(DetectorTest, APartnerWhoseLaneIsHeardGetsAtMostTheGrace) {
  partner_heard_ = at(1ms);
  EXPECT_EQ(claim_time(), 4500us);
  detector_.expect(timing_, kTerms);
  partner_heard_ = at(3ms);
  EXPECT_EQ(claim_time(), 5500us);
}

TEST_F(DetectorTest, APartnerThatCannotHearGetsNoGrace) {
  partner_heard_ = at(3ms);
  detector_.refuse_grace();
  EXPECT_EQ(claim_time(), 3500us);
}

TEST_F(DetectorTest, ASlowEchoPutsTheClaimOff) {
  echo_ = 4ms;
  EXPECT_EQ(claim_time(), 1750us + 3 * 4ms);
}

TEST_F(DetectorTest, WithNoEchoItClaimsInTheEnd) {
  echo_.reset();
  EXPECT_EQ(claim_time(), 3500us + 15ms);
}

TEST_F(DetectorTest, ALaneThatHearsNoHostClaimsLast) {
  neighbours_answer_ = false;
  EXPECT_EQ(claim_time(), 8500us);
}

TEST_F(DetectorTest, OfTwoHostsNeitherWaitsForAThird) {
  has_neighbours_ = neighbours_answer_ = false;
  EXPECT_EQ(claim_time(), 3500us);
}

TEST_F(DetectorTest, ALaneThatStalledGivesItsPartnerAMoment) {
  after_stall_ = after_stall(timing_, {at(20ms), 20ms}, at(13ms));
  EXPECT_EQ(claim_time(20ms), 20ms + 15ms);
}

TEST_F(DetectorTest, NoTrainOfStallsPutsAClaimOffForLong) {
  for (const Duration length : {4ms, 9ms, 19ms, 21ms, 100ms}) {
    detector_.expect(timing_, kTerms);
    Instant now = at({});
    for (bool claims = false; !claims && now < at(10s);) {
      now += length;
      paths_ = {.host_heard = now, .echo_sent = now};
      const Instant excused = after_stall(timing_, {now, length}, at(13ms));
      claims = detector_.look(timing_, {.now = now, .after_stall = excused}, paths_).claim;
    }
    EXPECT_LE(now - at({}), 35ms + 3 * length) << length.count();
  }
}

TEST_F(DetectorTest, ALaneThatLooksLateLeavesTimeToAnswerItsKnock) {
  paths_ = {.host_heard = at(1ms), .echo_sent = at(1ms), .echo_took = 50us};
  EXPECT_EQ(claim_time(4ms), 4ms + timing_.claim_retry);
}

TEST_F(DetectorTest, OneLostKnockDoesNotCostABusyPartnerItsGrace) {
  knocks_lost_ = 1;
  EXPECT_EQ(claim_time(), 5500us);
}

using KnownBugKnocks = DetectorTest;

TEST_F(KnownBugKnocks, TwoThatAreLostDoNotCostABusyPartnerItsGrace) {
  knocks_lost_ = 2;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(claim_time(), 5500us), "claim_time");
}

TEST_F(DetectorTest, APartnerIsKnockedAtOnlyOnceItHasFallenSilent) {
  partner_heard_ = at(1ms);
  claim_time();
  EXPECT_EQ(knocks_, (std::vector<Duration>{2750us, 2750us + timing_.knock_retry}));
}

TEST_F(DetectorTest, ALaneThatStalledWaitsForABacklogButOnlyThatOfAPartnerAtWork) {
  after_stall_ = at(5ms);
  EXPECT_EQ(claim_time(), 5ms);
  detector_.expect(timing_, kTerms);
  knocks_lost_ = 0;
  EXPECT_EQ(claim_time(), 5ms + timing_.grace);
}

TEST_F(DetectorTest, ALaneThatHasNotReadItsSocketLatelyDoesSoOnceBeforeItClaims) {
  paths_ = {.host_heard = at(1ms), .echo_sent = at(1ms), .echo_took = 50us};
  const auto claims = [&](Duration time) {
    return detector_.look(timing_, {.now = at(time), .unread_for = 1ms}, paths_).claim;
  };
  EXPECT_FALSE(claims(2ms));
  EXPECT_FALSE(claims(4ms));
  EXPECT_TRUE(claims(5ms));
}

TEST_F(DetectorTest, AnotherControllersEchoServes) {
  paths_ = {.host_heard = at(1ms), .echo_sent = at(1ms), .echo_took = 50us};
  EXPECT_EQ(claim_time(), 3500us);
  EXPECT_EQ(field_tests_, 0);
}

TEST_F(DetectorTest, AnEchoFromBeforeTheWaitDoesNot) {
  paths_ = {.host_heard = at(1ms), .echo_sent = at(-1ms), .echo_took = 50us};
  echo_.reset();
  EXPECT_GT(claim_time(), 10ms);
}

}  // namespace
}  // namespace vplc::schedule
