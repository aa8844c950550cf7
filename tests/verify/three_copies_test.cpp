// How the checker judges a controller with two standbys, whose takeovers flag no frame.
#include "verify/script.hpp"

namespace vplc::verify {
namespace {

using replica::Milestone;
using testing::ElementsAre;
using testing::IsEmpty;

class ThreeCopies : public Script {
 protected:
  ThreeCopies() {
    plant_.controllers[0].standbys = 2;
    check_with({start_});
    start();
    reach(primary_, Milestone::complete, now_);
    beats_with(2, 5);
  }

  /// That host holds the scans too.
  void beats_with(std::uint32_t second, int count) {
    for (int i = 0; i < count; ++i) {
      beat();
      reach(second, Milestone::held, now_ + 250us);
    }
  }

  /// Host b becomes the primary, with c as its standby.
  void pass_to_b(Milestone how) {
    swap_roles();
    standby_ = 2;
    reach(primary_, how, now_ + 9ms);
    reach(primary_, Milestone::paired, now_ + 9100us);
  }

  /// Host c has missed two scans, and the primary goes on with b.
  void regroup() {
    beats(2);
    epoch_ = wire::epoch_above(epoch_, 0);
    reach(primary_, Milestone::regrouped, now_ + 2ms);
    reach(primary_, Milestone::paired, now_ + 2100us);
  }

  /// As the drill's fault `both`. The couplers trip.
  Report after_killing(std::vector<std::uint32_t> hosts) {
    checker_->tell(Fault{.from = now_ + 5ms,
                         .until = now_ + 1s,
                         .hosts = std::move(hosts),
                         .excuses_deadlines = true,
                         .struck_by = now_ + 6ms});
    trip();
    now_ += 500ms;
    return finish();
  }
};

TEST_F(ThreeCopies, AnUnflaggedTakeoverIsNoHandover) {
  pass_to_b(Milestone::took_over);
  beats(3);
  const Report report = finish();
  EXPECT_THAT(violations_in(report), IsEmpty());
  EXPECT_EQ(report.counts.standby_took_over, 1);
  EXPECT_EQ(report.counts.handovers, 0);
  EXPECT_EQ(report.counts.unprovoked_takeovers, 1);
  EXPECT_EQ(report.counts.degraded_scans, 0);
}

TEST_F(ThreeCopies, AHandoverIsPlannedAndLeavesNobodyShortOfAStandby) {
  pass_to_b(Milestone::handed_over);
  beats(30);
  const Report report = finish();
  EXPECT_EQ(report.counts.handovers, 1);
  EXPECT_EQ(report.takeovers(), 1);
  EXPECT_EQ(report.counts.unprovoked_takeovers, 0);
  EXPECT_EQ(report.full_standbys_max, 0ms);
}

TEST_F(ThreeCopies, ARegroupWithNoFaultIsUnprovoked) {
  regroup();
  beats(2);
  const Report report = finish();
  EXPECT_EQ(report.counts.regroups, 1);
  EXPECT_EQ(report.takeovers(), 1);
  EXPECT_EQ(report.counts.unprovoked_takeovers, 1);
}

TEST_F(ThreeCopies, ARegroupThatHasWaitedForItsTurnIsProvokedAllTheSame) {
  checker_->tell(Fault{1, "kill", "c", now_ + 5ms, kNever, {2}});
  beats(100);
  regroup();
  beats(2);
  const Report report = finish();
  EXPECT_EQ(report.counts.regroups, 1);
  EXPECT_EQ(report.counts.unprovoked_takeovers, 0);
}

TEST_F(ThreeCopies, AStallThatTheStandbyHasOutlivedProvokesNoLaterRegroup) {
  checker_->tell(Fault{1, "stall", "c", now_ + 5ms, now_ + 35ms, {2}});
  beats(4);
  beats_with(2, 100);
  regroup();
  beats(2);
  EXPECT_EQ(finish().counts.unprovoked_takeovers, 1);
}

TEST_F(ThreeCopies, AFaultOnTheSecondStandbyProvokesARegroupButNoClaimLongAfter) {
  checker_->tell(Fault{1, "kill", "c", now_ + 5ms, kNever, {2}});
  regroup();
  beats(30);
  regroup();
  beats(2);
  const Report report = finish();
  EXPECT_EQ(report.counts.regroups, 2);
  EXPECT_EQ(report.counts.unprovoked_takeovers, 1);
}

TEST_F(ThreeCopies, EitherStandbyMayHoldAScanButOneMust) {
  standby_ = 2;
  beats(2);
  beat({.held = false});
  EXPECT_EQ(finish().count(Violation::early_release), 1);
}

TEST_F(ThreeCopies, ANewPrimaryMayRepeatAScanUnflaggedThatItsSiblingHolds) {
  beat({.reaches = {true, false}});
  pass_to_b(Milestone::took_over);
  reach(2, Milestone::held, now_ + 3ms);
  release(1, now_ + 4ms);
  EXPECT_THAT(violations_in(finish()), IsEmpty());
}

TEST_F(ThreeCopies, ButNotOneThatOnlyItAndTheDeadPrimaryHad) {
  beat({.reaches = {true, false}});
  pass_to_b(Milestone::took_over);
  release(1, now_ + 4ms);
  EXPECT_THAT(violations_in(finish()), ElementsAre("early_release"));
}

TEST_F(ThreeCopies, AShortfallLastsFromTheFirstMissedScanAcrossATakeoverUntilAllAreBack) {
  const Instant missed = now_ + kPeriod + 250us;
  regroup();
  beats(3);
  pass_to_b(Milestone::took_over);
  beats_with(0, 4);
  const Instant back = now_ + 1ms;
  reach(primary_, Milestone::complete, back);
  beats_with(0, 20);
  const Report report = finish();
  EXPECT_EQ(report.full_standbys_max, back - missed);
  EXPECT_EQ(report.counts.short_of_standbys_at_end, 0);
}

TEST_F(ThreeCopies, AShortfallThatNeverEndsCountsUpToTheEnd) {
  regroup();
  beats(100);
  const Report report = finish();
  EXPECT_EQ(report.full_standbys_max, 1015ms - 250us);
  EXPECT_EQ(report.counts.short_of_standbys_at_end, 1);
  EXPECT_EQ(report.counts.degraded_at_end, 0);
}

TEST_F(ThreeCopies, KillingAllThreeIsExcused) {
  EXPECT_EQ(after_killing({0, 1, 2}).periods[0].excused_trips, kCouplers);
}

TEST_F(ThreeCopies, KillingTwoIsNot) {
  EXPECT_EQ(after_killing({0, 1}).periods[0].trips, kCouplers);
}

TEST_F(ThreeCopies, UnlessTheThirdLackedAReleasedScan) {
  beat();
  EXPECT_EQ(after_killing({0, 1}).periods[0].excused_trips, kCouplers);
}

TEST_F(ThreeCopies, OrHadBeenVotedOutAndWasOnlyCatchingUp) {
  regroup();
  beats_with(2, 3);
  EXPECT_EQ(after_killing({0, 1}).periods[0].excused_trips, kCouplers);
}

}  // namespace
}  // namespace vplc::verify
