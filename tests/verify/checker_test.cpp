// What the checker must accept, and how it measures it.
#include <utility>

#include "record/write_batch.hpp"
#include "replica/calls/force.hpp"
#include "verify/script.hpp"

namespace vplc::verify {
namespace {

using replica::Milestone;
using replica::ScanInput;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

class Running : public Script {
 protected:
  Running() {
    start();
    beats(5);
  }

  Report expect(Verdict verdict) {
    Report report = finish();
    EXPECT_EQ(name_of(report.verdict()), name_of(verdict)) << to_text(report);
    EXPECT_THAT(violations_in(report), IsEmpty());
    return report;
  }

  /// The primary computes a scan and dies. The standby claims, and computes that cycle again.
  void take_over() {
    const Bytes image = image_;
    const wire::ScanId held = scan_;
    beat({.held = false, .reaches = {false, false}});
    image_ = image;
    scan_ = held;
    swap_roles();
    reach(primary_, Milestone::claimed, now_ + 3500us);
    for (const std::size_t segment : {0, 1}) sample(segment, now_ + 3600us);
    reach(primary_, Milestone::promised, now_ + 3700us);
    reach(primary_, Milestone::took_over, now_ + 3950us);
    now_ -= kPeriod;
    scan_time_ -= kPeriod;
    beat({.delay = 4ms, .held = false, .degraded = true});
  }

  void stall(std::uint32_t host, Duration length) {
    const Address lane = plant::lane_address(plant_.hosts[host], plant_.controllers[0]);
    record::write_stall(*hosts_.at(host), {now_ + 5ms, now_ + 5ms + length, lane});
  }

  /// No output for `length`, so the couplers trip. They are sampled again just before it ends.
  void pause(Duration length) {
    trip();
    now_ += length;
    scan_time_ += length;
    for (const std::size_t segment : {0, 1}) sample(segment, now_ + 1ms);
  }
};

/// Holds batches back until told.
class LateSink final : public record::Sink {
 public:
  ByteSpan reserve(std::size_t size) override { return batches.emplace_back(size); }
  void commit(std::uint32_t /*controller*/, std::size_t size) override {
    batches.back().resize(size);
  }

  std::vector<Bytes> batches;
};

TEST_F(Running, AFaultlessRunHoldsAndEveryOutputIsCompared) {
  for (int i = 0; i < 195; ++i) {
    counter_ = i / 20;
    beat();
    batch_.tallied({.produced = counter_}, now_ + 2ms);
    flush();
  }
  const Report report = expect(Verdict::held);
  EXPECT_EQ(report.counts.scans, 200);
  EXPECT_EQ(report.counts.scans_checked, 200);
  EXPECT_EQ(report.counts.outputs_checked, 200 * kCouplers);
  EXPECT_EQ(report.counts.tallies_checked, 195);
  EXPECT_EQ(report.counts.produced, 9);
  EXPECT_EQ(report.periods.at(0).gap_max, kPeriod);
  EXPECT_EQ(report.periods.at(0).input_age_max, kPeriod - 700us);
  EXPECT_EQ(report.periods.at(0).histogram[kGapBinsPerPeriod - 1], 199 * kCouplers);
  EXPECT_EQ(report.takeovers(), 0);
}

TEST_F(Running, ATakeoverIsMeasuredAndExplained) {
  reach(primary_, Milestone::paired, start_);
  checker_->tell(Fault{1, "kill", "a", now_ + kPeriod + 50us, kNever, {primary_}});
  take_over();
  beats(2, {.held = false, .degraded = true});
  standby_ = 2;
  reach(primary_, Milestone::paired, now_ + 1ms);
  beats(2);

  const Report report = expect(Verdict::held);
  EXPECT_EQ(report.counts.standby_took_over, 1);
  EXPECT_EQ(report.counts.unprovoked_takeovers, 0);
  EXPECT_EQ(report.counts.scans_discarded, 1);
  EXPECT_EQ(report.counts.degraded_scans, 3);
  EXPECT_EQ(report.reprotect_max_by_flag, 26ms);
  EXPECT_EQ(report.reprotect_max_by_hosts, 17050us);
  // From when the lost scan was due at the standby. The record has no `complete`, as of 0.3.0.
  EXPECT_EQ(report.full_standbys_max, 20800us);
  ASSERT_EQ(report.periods[0].worst.size(), 1);
  const Gap& gap = report.periods[0].worst[0];
  EXPECT_EQ(gap.length, 14ms);
  EXPECT_TRUE(gap.takeover);
  EXPECT_EQ(gap.fault, "kill a");
  EXPECT_THAT(to_text(report), HasSubstr("suspicion 3.50 ms on b, commit 0.25 ms on b"));
}

TEST_F(Running, ATakeoverIsUnprovokedIfTheFaultStruckElsewhere) {
  checker_->tell(Fault{1, "kill", "c", now_, kNever, {2}});
  take_over();
  const Report report = expect(Verdict::held);
  EXPECT_EQ(report.counts.unprovoked_takeovers, 1);
  EXPECT_EQ(report.counts.degraded_at_end, 1);
}

TEST_F(Running, ANewPrimaryMayReleaseTheLastScanToTheSegmentThatLacksIt) {
  beat({.reaches = {true, false}});
  swap_roles();
  release(1, now_ + 4ms, true);
  sample(1, now_ + 5ms);
  beat({.held = false, .degraded = true});
  const Report report = expect(Verdict::held);
  EXPECT_EQ(report.counts.scans, 7);
  EXPECT_EQ(report.counts.skipped_cycles, 0);
}

TEST_F(Running, AGapOfExactlyTwoPeriodsIsNoMiss) {
  beat({.reaches = {false, true}});
  beat();
  const Report report = expect(Verdict::held);
  EXPECT_EQ(report.periods[0].gap_max, 2 * kPeriod);
  EXPECT_EQ(report.counts.skipped_cycles, 2);
}

TEST_F(Running, AnyLongerGapIsLateEvenIfTheFieldStalled) {
  record::write_stall(*field_, {now_ + 5ms, now_ + 6ms});
  pause(kPeriod + 1ns);
  beats(2);
  const Report report = expect(Verdict::late);
  EXPECT_EQ(report.exit_status(), 3);
  EXPECT_EQ(report.periods[0].misses, kCouplers);
  EXPECT_EQ(report.periods[0].misses_in_field_stalls, kCouplers);
  EXPECT_EQ(report.safe_trips(), kCouplers);
  EXPECT_TRUE(report.periods[0].worst.at(0).field_stalled);
}

TEST_F(Running, MissesInMachineStopsCountAndAreToldFromTheRest) {
  std::vector<Interval> stops;
  const auto miss = [&] {
    pause(15ms);
    beats(5);
  };
  stops.push_back({now_ + 5ms, now_ + 17ms});
  for (const std::uint32_t host : {0, 1}) stall(host, 12ms);
  miss();
  stops.push_back({now_ + 5ms, now_ + 15ms});
  stall(0, 10ms);
  miss();
  miss();
  stops.push_back({now_ + 2ms, now_ + 8ms});
  beats(5);
  const Report report = checker_->finish(now_ + kPeriod / 2, stops);
  EXPECT_EQ(report.verdict(), Verdict::late);
  const PeriodReport& period = report.periods[0];
  EXPECT_EQ(period.misses, 3 * kCouplers);
  EXPECT_EQ(period.misses_in_machine_stops, 2 * kCouplers);
  EXPECT_EQ(period.misses_in_confirmed_stops, kCouplers);
  EXPECT_EQ(period.gap_beyond_stop_max, 15ms);
  ASSERT_EQ(report.machine_stops.size(), 3);
  // The output after the pause is applied 25.3 ms after the scan before it was due.
  EXPECT_EQ(report.recovery_from(report.machine_stops[0]), 8300us);
  EXPECT_EQ(report.recovery_from(report.machine_stops[2]), 0ms);
  EXPECT_EQ(report.recovery_max(), 10300us);
}

TEST_F(Running, AGapThatIsNoMissIsStillMeasuredBeyondItsStop) {
  const Interval stop{now_ + 5ms, now_ + 7ms};
  beat({.delay = 8ms});
  const Report report = checker_->finish(now_ + kPeriod, {&stop, 1});
  EXPECT_EQ(report.periods[0].misses, 0);
  EXPECT_EQ(report.periods[0].gap_beyond_stop_max, 16ms);
}

TEST_F(Running, AControllerThatNeverComesBackIsLost) {
  pause(2s);
  EXPECT_EQ(finish().counts.controllers_lost, 1);
}

TEST_F(Running, AControllerThatOnlyPausedIsNotLost) {
  pause(2s);
  beats(2);
  EXPECT_EQ(finish().counts.controllers_lost, 0);
}

TEST_F(Running, AControllerThatWasResumedTwiceIsOneLost) {
  for (int times = 0; times < 2; ++times) {
    pause(100ms);
    swap_roles();
    start(scan_.cycle);
    beats(2);
  }
  EXPECT_EQ(finish().counts.controllers_lost, 1);
}

TEST_F(Running, ARunThatFollowsACleanStopIsNoLoss) {
  reach(primary_, Milestone::stopped_cleanly, now_ + 1ms);
  pause(100ms);
  swap_roles();
  start(scan_.cycle);
  beats(2);
  EXPECT_EQ(finish().counts.controllers_lost, 0);
}

TEST_F(Running, MissesAreGroupedIntoEpisodesWithTheStallsBehindThem) {
  const auto miss = [&] {
    pause(15ms);
    beats(5);
  };
  stall(primary_, 16ms);
  stall(standby_, 17ms);
  miss();
  stall(primary_, 16ms);
  stall(2, 16ms);
  miss();
  checker_->tell(Fault{1, "freeze", "b", now_ + 5ms, now_ + 20ms, {standby_}});
  stall(primary_, 16ms);
  miss();
  record::write_stall(*field_, {now_ + 5ms, now_ + 6ms});
  record::write_stall(*field_, {now_ + 5ms, now_ + 6ms, {1, 1}});
  miss();

  const Report report = expect(Verdict::late);
  const std::vector<Episode>& episodes = report.periods[0].episodes;
  const auto each = [&](auto member) {
    std::vector<std::uint64_t> values;
    values.reserve(episodes.size());
    for (const Episode& episode : episodes) values.push_back(episode.*member);
    return values;
  };
  EXPECT_THAT(each(&Episode::misses), ElementsAre(kCouplers, kCouplers, kCouplers, kCouplers));
  EXPECT_THAT(each(&Episode::misses_with_no_copy_running), ElementsAre(kCouplers, 0, kCouplers, 0));
  EXPECT_THAT(each(&Episode::misses_unexplained), ElementsAre(0, kCouplers, 0, 0));
  EXPECT_THAT(each(&Episode::lanes_stalled), ElementsAre(2, 2, 1, 0));
  EXPECT_THAT(each(&Episode::field_threads_stalled), ElementsAre(0, 0, 0, 1));
  EXPECT_EQ(episodes.at(0).stall_max, 17ms);
  EXPECT_EQ(episodes.at(0).gap_max, 25ms);
  EXPECT_EQ(report.field_stalls, 1);
  EXPECT_THAT(to_text(report), HasSubstr("a stalled for 16.00 ms, b stalled for 17.00 ms"));
}

TEST_F(Running, AGapsFloorEndsWhenTheFirstCopyRunsAgain) {
  stall(primary_, 18ms);
  stall(standby_, 16ms);
  pause(15ms);
  beats(5);
  const Report report = expect(Verdict::late);
  const PeriodReport& period = report.periods[0];
  EXPECT_EQ(period.gap_max, 25ms);
  EXPECT_EQ(period.worst.at(0).floor, 20700us);
  EXPECT_EQ(period.gap_excess_max, 4300us);
  EXPECT_EQ(period.misses, kCouplers);
  EXPECT_EQ(period.avoidable_misses, 0);
  EXPECT_THAT(to_text(report), HasSubstr("2.50 periods  2.07 periods       0.43 periods"));
}

TEST_F(Running, ALongStallStillCountsAfterAFloodOfShortOnes) {
  for (int i = 0; i < 300'000; ++i) stall(2, 3ms);
  stall(primary_, 16ms);
  stall(standby_, 16ms);
  pause(15ms);
  beats(5);
  EXPECT_EQ(expect(Verdict::late).periods[0].worst.at(0).floor, 20700us);
}

TEST_F(Running, AMissIsAvoidableIfItsFloorIsUnderOneAndAHalfPeriods) {
  const auto miss = [&] {
    pause(15ms);
    beats(5);
  };
  // A host with no copy is no help, and its stall is no excuse.
  stall(primary_, 16ms);
  stall(2, 16ms);
  miss();
  stall(primary_, 16ms);
  stall(standby_, 10ms);
  miss();
  stall(primary_, 16ms);
  stall(standby_, 11ms);
  miss();
  checker_->tell(Fault{1, "kill", "b", now_ + 5ms, now_ + 22ms, {standby_}});
  stall(primary_, 16ms);
  miss();
  checker_->tell(Fault{2, "slow", "b", now_ + 5ms, now_ + 22ms, {standby_}});
  stall(primary_, 16ms);
  miss();
  // Inputs last for two periods, so only a longer stall of the field leaves a scan with none.
  for (const Duration before : {5ms, 15ms}) {
    record::write_stall(*field_, {now_ - before, now_ + 20ms});
    record::write_stall(*field_, {now_ - before, now_ + 20ms, {1, 1}});
    miss();
  }
  // A backlog is no stall.
  record::write_stall(*field_, {now_ - 15ms, now_ + 20ms});
  miss();

  const Report report = expect(Verdict::late);
  std::vector<bool> avoidable;
  avoidable.reserve(report.periods[0].episodes.size());
  for (const Episode& each : report.periods[0].episodes) {
    avoidable.push_back(each.avoidable_misses == each.misses);
  }
  EXPECT_THAT(avoidable, ElementsAre(true, true, false, false, true, true, false, true));
  EXPECT_EQ(report.periods[0].avoidable_misses, 5 * kCouplers);
  EXPECT_EQ(report.periods[0].gap_excess_max, 15ms);
}

TEST_F(Running, AnOutputPastTheInputAgeEndsNoGap) {
  beats(2, {.answered = false});
  beat();
  beat();
  const Report report = expect(Verdict::late);
  EXPECT_EQ(report.periods[0].old_outputs, kCouplers);
  EXPECT_EQ(report.periods[0].gap_max, 2 * kPeriod);
  EXPECT_EQ(report.periods[0].input_age_max, 3 * kPeriod - 700us);
}

TEST_F(Running, InputsMayBeThreePeriodsOldAcrossATakeover) {
  beats(2, {.answered = false});
  swap_roles();
  beat({.degraded = true});
  EXPECT_GT(expect(Verdict::held).periods[0].input_age_max, 2 * kPeriod);
}

TEST_F(Running, TheGapToTheEndOfTheRunCounts) {
  pause(1s);
  const Report report = expect(Verdict::late);
  EXPECT_EQ(report.periods[0].gap_max, 1s + kPeriod / 2 - 300us);
}

TEST_F(Script, ACouplerThatNeverGetsAnOutputIsAMiss) {
  start();
  beats(10, {.reaches = {true, false}});
  const Report report = finish();
  EXPECT_EQ(report.verdict(), Verdict::late);
  EXPECT_EQ(report.periods[0].misses, 1);
}

TEST_F(Running, ExcusedMissesAreCountedApart) {
  checker_->tell(
      Fault{.from = now_ + 1ms, .until = now_ + 1s, .controllers = {0}, .excuses_deadlines = true});
  pause(1s);
  beats(2);
  const Report report = expect(Verdict::held);
  EXPECT_EQ(report.periods[0].excused_misses, kCouplers);
  EXPECT_THAT(to_html(report), testing::HasSubstr("stood still for up to 1.0 s"));
  EXPECT_THAT(to_html(report), testing::Not(testing::HasSubstr("on time")));
  EXPECT_EQ(report.periods[0].excused_trips, kCouplers);
  EXPECT_EQ(report.periods[0].gap_max, kPeriod);
}

/// The copies are on hosts 0 and 1. The drill believes that the fault hits the controller.
class TwoHostsDie : public Running {
 protected:
  void strike(std::vector<std::uint32_t> hosts) {
    checker_->tell(Fault{.from = now_ + 5ms,
                         .until = now_ + 1s,
                         .hosts = std::move(hosts),
                         .controllers = {0},
                         .excuses_deadlines = true,
                         .may_lose_state = true,
                         .struck_by = now_ + 6ms});
    pause(1s);
    beats(2);
  }
};

TEST_F(TwoHostsDie, AndExcuseAControllerThatHadBothCopiesOnThem) {
  strike({1, 0});
  EXPECT_EQ(expect(Verdict::held).periods[0].excused_trips, kCouplers);
}

TEST_F(TwoHostsDie, ButNotOneWhoseStandbyWasElsewhere) {
  strike({0, 2});
  EXPECT_EQ(expect(Verdict::late).periods[0].trips, kCouplers);
}

TEST_F(TwoHostsDie, ButNotOneWhosePrimaryWasElsewhere) {
  strike({1, 2});
  EXPECT_EQ(expect(Verdict::late).periods[0].trips, kCouplers);
}

TEST_F(TwoHostsDie, ButNotOneWhoseStandbyHadLeftThem) {
  standby_ = 2;
  beats(2);
  strike({0, 1});
  EXPECT_EQ(expect(Verdict::late).periods[0].trips, kCouplers);
}

TEST_F(TwoHostsDie, AndExcuseOneWhoseNextStandbyWasStillBeingFilledElsewhere) {
  standby_ = 2;
  for (int scan = 0; scan < 3; ++scan) {
    beat();
    reach(1, replica::Milestone::held, now_ + 1ms);
  }
  strike({0, 2});
  EXPECT_EQ(expect(Verdict::held).periods[0].excused_trips, kCouplers);
}

TEST_F(TwoHostsDie, AndExcuseOneWhoseOnlyCopyWasOnThem) {
  beats(2, {.held = false, .degraded = true});
  strike({0, 2});
  EXPECT_EQ(expect(Verdict::held).periods[0].excused_trips, kCouplers);
}

TEST_F(TwoHostsDie, AndExcuseOneThatHadJustShutOutItsPartner) {
  reach(1, replica::Milestone::promised, now_ + 4ms);
  strike({1, 2});
  EXPECT_EQ(expect(Verdict::held).periods[0].excused_trips, kCouplers);
}

TEST_F(TwoHostsDie, AndLetNoOtherControllerLoseItsValues) {
  const Bytes older = image_;
  counter_ = 1;
  beats(3);
  strike({0, 2});
  swap_roles();
  image_ = older;
  start(500);
  beats(2);
  EXPECT_THAT(violations_in(finish()), testing::Contains("lost_count"));
}

TEST_F(Running, CouplersThatADeployTookAwayWaitForNoOutput) {
  trip();
  batch_.retired(now_ + 2 * kPeriod);
  flush();
  now_ += 10s;
  EXPECT_LT(finish().periods[0].gap_max, 3 * kPeriod);
}

TEST_F(Running, NoFaultExcusesAControllerThatDoesNotComeBack) {
  checker_->tell(Fault{.from = now_ + 1ms, .until = now_ + 1s, .excuses_deadlines = true});
  pause(7s);
  EXPECT_EQ(expect(Verdict::late).periods[0].misses, kCouplers);
}

TEST_F(Running, AnInvalidCouplerTakesItsSubstituteAndTheOthersHold) {
  beat({.answered = false});
  beat({.before = [](ScanInput& input, ByteSpan inputs) {
    input.valid = 0;
    std::ranges::copy(Bytes{9, 0, 0, 0, 0, 0, 0}, &inputs[8]);
  }});
  expect(Verdict::held);
}

TEST_F(Running, ReadsAndWritesThatMatchTheHistoryPass) {
  const Bytes write = patch_of("BatchTarget", 7);
  const std::uint32_t offset = region_of("BatchTarget").offset;
  const ClientRead early{0, scan_, offset, value_of("BatchTarget")};
  beats(3);
  checker_->tell(ClientWrite{0, patch_of("BatchTarget", 8)});
  // A scan that both copies hold is released by a client's seeing it, before any coupler has it.
  beat({.reaches = {false, false}, .write = write});
  checker_->tell(ClientWrite{0, write, scan_});
  checker_->tell(ClientRead{0, scan_, offset, value_of("BatchTarget")});
  checker_->tell(early);
  const Report report = expect(Verdict::held);
  EXPECT_EQ(report.counts.reads_checked, 2);
  EXPECT_EQ(report.counts.writes_checked, 2);
}

TEST_F(Running, ARunContinuesFromAStopThatNoCouplerApplied) {
  checker_->tell(Fault{.from = now_, .excuses_deadlines = true});
  const Bytes write = patch_of("BatchTarget", 0);
  beat({.reaches = {false, false}});
  beat({.reaches = {false, false}, .write = write, .before = [](ScanInput& input, ByteSpan) {
          input.ran = false;
        }});
  checker_->tell(ClientWrite{0, write, scan_});
  pause(1s);
  swap_roles();
  start(scan_.cycle);
  beats(2);
  const Report report = expect(Verdict::held);
  EXPECT_EQ(report.counts.restarts, 1);
  EXPECT_EQ(report.counts.scans_checked, 9);
}

TEST_F(Running, AnOperatorMayResumeFromAnOlderState) {
  const Bytes older = image_;
  counter_ = 1;
  beats(3);
  checker_->tell(Fault{.from = now_, .excuses_deadlines = true, .may_lose_state = true});
  pause(1s);
  swap_roles();
  image_ = older;
  start(500);
  beats(2);
  const Report report = expect(Verdict::held);
  EXPECT_EQ(report.counts.rollbacks, 1);
  EXPECT_EQ(report.counts.skipped_cycles, 0);
}

/// Every host loses its power, and the run goes on from a state that the test picks.
class PowerCut : public Running {
 protected:
  Report resume_from(const Bytes& state) {
    checker_->tell(Fault{
        .from = now_, .excuses_deadlines = true, .may_lose_state = true, .spares_disks = true});
    pause(1s);
    swap_roles();
    image_ = state;
    start(5000);
    beats(2);
    return finish();
  }

  void write() {
    const Bytes write = patch_of("BatchTarget", 7);
    beat({.write = write});
    checker_->tell(ClientWrite{0, write, scan_});
  }
};

TEST_F(PowerCut, ExcusesTheScansSinceTheLastSave) {
  write();
  const Bytes saved = image_;
  beats(90);
  const Report report = resume_from(saved);
  EXPECT_EQ(report.verdict(), Verdict::held) << to_text(report);
  EXPECT_EQ(report.counts.rollbacks, 1);
}

TEST_F(PowerCut, ExcusesNoConfirmedWrite) {
  const Bytes saved = image_;
  write();
  EXPECT_THAT(violations_in(resume_from(saved)), testing::ElementsAre("lost_write"));
}

TEST_F(PowerCut, ExcusesNoEmptyDisk) {
  beats(600);
  EXPECT_THAT(violations_in(resume_from(*edition_->loaded.initial_image)),
              testing::ElementsAre("lost_count"));
}

/// BatchTarget is forced to the value that it has, so the outputs are the same either way.
class Forced : public Running {
 protected:
  Beat forced(bool asked = false) {
    return {.before = [this, asked](ScanInput& input, ByteSpan) {
      input.forces = {reinterpret_cast<const std::uint8_t*>(&force_), sizeof force_};
      if (asked) input.writes = {&call_, 1};
    }};
  }

  replica::Force force_{.offset = region_of("BatchTarget").offset, .size = 4};
  ByteView call_;
};

TEST_F(Forced, AForceMayGoOnlyByACall) {
  beat(forced(true));
  beats(3, forced());
  beat({.before = [this](ScanInput& input, ByteSpan) { input.writes = {&call_, 1}; }});
  beat(forced(true));
  EXPECT_EQ(checker_->progress().violations, 0);
  beat();
  EXPECT_THAT(violations_in(finish()), testing::ElementsAre("lost_write"));
}

TEST_F(Forced, CountsAreComparedMeanwhile) {
  beat(forced(true));
  // The reference takes this write too, and so miscounts just as the hosts do.
  Beat miscount = forced();
  miscount.write = patch_of("Seen", -5);
  beat(miscount);
  EXPECT_THAT(violations_in(finish()), testing::ElementsAre("lost_count"));
}

TEST_F(Running, ACleanStopDoesNotExcuseTheHaltBeforeIt) {
  for (std::size_t i = 0; i < kCouplers; ++i)
    batch_.went_safe(i, coupler::SafeCause::program_halted, now_ + kPeriod);
  flush();
  beats(50, {.reaches = {false, false},
             .before = [](ScanInput& input, ByteSpan) { input.ran = false; }});
  reach(primary_, replica::Milestone::stopped_cleanly, now_);
  EXPECT_EQ(expect(Verdict::late).periods[0].misses, kCouplers);
}

TEST_F(Running, NoFaultExcusesAGapThatBeganLongBeforeIt) {
  checker_->tell(Fault{.from = now_ + 7s, .until = now_ + 8s, .excuses_deadlines = true});
  pause(8s);
  beats(2);
  EXPECT_EQ(expect(Verdict::late).periods[0].misses, kCouplers);
}

TEST_F(Running, TheFieldsBatchesMayComeInAnyOrder) {
  LateSink late;
  field_ = &late;
  beats(5);
  for (auto batch = late.batches.rbegin(); batch != late.batches.rend(); ++batch) {
    EXPECT_EQ(checker_->progress().scans_checked, 5) << "before the first has come";
    checker_->feed({{record::Role::field, 0, 1}, plant_.controllers[0].id, *batch});
    checker_->check();
  }
  EXPECT_EQ(expect(Verdict::held).counts.scans_checked, 10);
}

/// The second segment's field is behind, so its one frame is reported after far newer ones.
class FieldBehind : public Script {
 protected:
  static inline const Beat kFirstOnly{.reaches = {true, false}};

  FieldBehind() {
    start();
    beat(kFirstOnly);
    first_ = {scan_, image_};
  }

  void report_old_frame() {
    const auto newest = std::pair(scan_, image_);
    std::tie(scan_, image_) = first_;
    release(1, start_ + kPeriod + 300us);
    std::tie(scan_, image_) = newest;
  }

  /// No scan runs, and the scan time stands still.
  void pause() {
    now_ += 1s;
    sample(0, now_ + 2ms);
    beat(kFirstOnly);
  }

  void run_slow(int count) {
    for (int i = 0; i < count; ++i) {
      scan_time_ -= kPeriod / 4;
      beat(kFirstOnly);
    }
  }

  std::pair<wire::ScanId, Bytes> first_;
};

TEST_F(FieldBehind, AndAnOutageThatWasReportedFirstStillExcusesThePause) {
  pause();
  report_old_frame();
  beats(100, kFirstOnly);
  EXPECT_THAT(violations_in(finish()), Not(Contains("wrong_time")));
}

TEST_F(FieldBehind, ButThatOutageExcusesNoSlowTimeAfterIt) {
  pause();
  report_old_frame();
  run_slow(100);
  EXPECT_THAT(violations_in(finish()), Contains("wrong_time"));
}

TEST_F(FieldBehind, AndAnOldFrameAloneExcusesNothing) {
  run_slow(40);
  report_old_frame();
  run_slow(40);
  EXPECT_THAT(violations_in(finish()), Contains("wrong_time"));
}

TEST_F(Running, AMissingBatchFailsTheRunAndBlamesNoPromise) {
  ++sequence_;
  beats(5);
  EXPECT_THAT(to_text(expect(Verdict::not_shown)), HasSubstr("not shown"));
}

TEST_F(Running, AScanThatNoHostReportedFailsTheRun) {
  LateSink nowhere;
  record::Sink* sink = std::exchange(hosts_[primary_], &nowhere);
  beat();
  hosts_[primary_] = sink;
  beats(4);
  const Report report = expect(Verdict::not_shown);
  EXPECT_THAT(report.holes, ElementsAre(HasSubstr("cycle 6 ")));
  EXPECT_EQ(report.counts.scans, 10);
  EXPECT_EQ(report.counts.scans_checked, 5);
}

TEST_F(Script, HostClocksPlayNoPartWhenTheyAreNotTheFields) {
  check_with({.start = start_, .shared_clock = false});
  start();
  beat();
  beat({.held = false, .reaches = {false, false}});
  reach(standby_, Milestone::held, now_ + 1h);
  for (const std::size_t segment : {0, 1}) release(segment, now_ + 3ms);
  const Report report = finish();
  EXPECT_EQ(report.verdict(), Verdict::held);
  EXPECT_THAT(report.periods[0].worst.at(0).stages, IsEmpty());
}

}  // namespace
}  // namespace vplc::verify
