#include "coupler/segment.hpp"

#include <gmock/gmock.h>

#include <algorithm>

#include "base/coupler_identity.hpp"
#include "base/random.hpp"

namespace vplc::coupler {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::Pair;

constexpr Address kPrimary{1, 1};
constexpr Address kListener{2, 1};
constexpr wire::Epoch kEpoch{8};

/// One coupler with a byte each way, a period of 2 ms and a watchdog of 4 ms.
class OneCoupler : public testing::Test, Terminals {
 protected:
  OneCoupler() { ask(); }

  /// Takes a sample, and learns the coupler's life from it.
  void ask() {
    deliver(wire::Frame{.primary = kPrimary});
    sampled = replies.answer.sampled;
    wire::Reader(replies.answer.entries)(life, status, shown);
  }

  wire::Receipt release(wire::Cycle cycle, wire::Halt halted = wire::kNotHalted) {
    std::array<std::uint8_t, 5> entries{};
    wire::Writer{entries}(life, static_cast<std::uint8_t>(cycle));
    return deliver(wire::Frame{kEpoch,
                               {kEpoch, cycle},
                               wire::kNoSeat,
                               false,
                               halted,
                               sampled,
                               kPrimary,
                               kListener,
                               1,
                               entries});
  }

  /// The message arrived `waited` before the segment gets to it.
  template <typename Message = wire::Frame>
  wire::Receipt deliver(const Message& message) {
    wire::Datagram datagram{};
    wire::Writer writer(datagram.payload_room());
    wire::write_parcel(writer, wiring.controller, message);
    envelope_.advance();
    wire::seal(datagram, writer.written().size(), envelope_, wiring.key);
    now += 1us;
    return segment.receive(wiring, datagram.bytes(), now - waited, now, *this, replies);
  }

  /// What the last replies carry, in order.
  std::vector<wire::Kind> replied() const {
    std::vector<wire::Kind> kinds;
    for (const wire::Datagram& datagram : std::span(replies.datagrams).first(replies.count)) {
      wire::Reader reader(wire::payload_of(datagram.bytes()));
      while (reader.ok() && !reader.complete()) kinds.push_back(wire::read_parcel(reader).kind);
    }
    return kinds;
  }

  void wait(Duration duration) { segment.check_watchdogs(wiring, now += duration, *this); }
  void power_off() { segment.power_off(wiring, 0, now, *this); }

  Wiring wiring{7, 0, 2ms, {{"c", {0, 1}, {0, 1}, {0}, {}, 4ms}}, {9, 9}, {1}};
  CouplerMap& map = wiring.couplers.front();
  Segment segment{wiring, 1};
  Replies replies;
  Instant now{1s};
  Duration waited{};
  Instant sampled;
  wire::Life life = 0;
  std::uint8_t status = 0;
  std::uint8_t input = 0;
  std::uint8_t shown = 0;
  Bytes applied;
  std::vector<std::pair<SafeCause, Instant>> went_safe;

 private:
  void apply(std::size_t /*coupler*/, ByteView outputs, const wire::Frame& /*frame*/,
             Instant /*arrived*/) override {
    applied.push_back(outputs[0]);
  }
  void go_safe(std::size_t /*coupler*/, SafeCause cause, Instant when) override {
    went_safe.emplace_back(cause, when);
  }
  void sense(std::size_t /*coupler*/, ByteSpan inputs, Instant /*now*/) override {
    inputs[0] = input;
  }

  wire::Envelope envelope_{7, {9, 9}, 1, 0};
};

TEST_F(OneCoupler, StartsSafeAndAnswersBothCopies) {
  EXPECT_EQ(status, kStatusValid | kStatusSafe);
  release(1);
  EXPECT_THAT(applied, ElementsAre(1));
  ASSERT_EQ(replies.count, 2U);
  EXPECT_EQ(replies.datagrams[0].destination, kPrimary);
  EXPECT_EQ(replies.datagrams[1].destination, kListener);
}

TEST_F(OneCoupler, IsNotKeptAliveByRepeats) {
  release(1);
  const Instant fed = now;
  wait(3ms);
  release(1);
  wait(2ms);
  EXPECT_THAT(applied, ElementsAre(1));
  EXPECT_THAT(went_safe, ElementsAre(Pair(SafeCause::watchdog, fed + 4ms)));
}

TEST_F(OneCoupler, IsNotRevivedByAFrameThatSatInAFrozenHost) {
  release(1);
  wait(20ms);
  release(2);
  EXPECT_TRUE(segment.is_safe(0));
  ask();
  release(3);
  EXPECT_THAT(applied, ElementsAre(1, 3));
}

TEST_F(OneCoupler, ShowsATripUntilAReleasedScanHasSeenIt) {
  release(1);
  wait(5ms);
  ask();
  ask();
  EXPECT_EQ(status, kStatusValid | kStatusSafe | kStatusTripped);
  release(2);
  ask();
  EXPECT_EQ(status, kStatusValid);
}

TEST_F(OneCoupler, CanStaySafeUntilReset) {
  map.stay_safe = true;
  release(1);
  wait(5ms);
  ask();
  release(2);
  segment.reset(wiring, 0, now);
  release(3);
  EXPECT_THAT(applied, ElementsAre(1, 3));
}

class ResetFromHost : public OneCoupler {
 protected:
  ResetFromHost() {
    map.stay_safe = true;
    scan();
    wait(5ms);
  }

  void scan(wire::Halt halted = wire::kNotHalted) {
    ask();
    release(++cycle, halted);
  }
  [[nodiscard]] wire::Reset order_for(wire::Cycle seen) const {
    return {1, {kEpoch, seen}, cycle + 1, replies.answer.clock, sampled};
  }
  void reset(wire::Cycle seen) { deliver(order_for(seen)); }

  wire::Cycle cycle = 0;
};

TEST_F(ResetFromHost, ReleasesALockThatItsScanShowed) {
  scan();
  EXPECT_NE(status & kStatusLocked, 0);
  reset(cycle);
  scan();
  EXPECT_NE(status & kStatusReleased, 0);
  EXPECT_THAT(applied, ElementsAre(1, 3));
}

TEST_F(ResetFromHost, DoesNotMeanALockThatCameWhileItsScanWasOnTheWay) {
  scan();
  reset(cycle);
  scan();
  ask();
  wait(5ms);
  release(++cycle);
  ASSERT_EQ(segment.applied_cycle(0), cycle);
  reset(cycle);
  EXPECT_TRUE(segment.is_locked(0));
}

TEST_F(ResetFromHost, DoesNothingOnceTheNetworkHasHeldItUp) {
  scan();
  const wire::Reset order = order_for(cycle);
  wait(1s);
  deliver(order);
  scan();
  scan();
  deliver(order);
  EXPECT_TRUE(segment.is_locked(0));
}

TEST_F(ResetFromHost, DoesNothingInAPlantWhoseCyclesHaveBegunAnew) {
  scan();
  const wire::Reset recorded = order_for(cycle);
  const std::vector<std::function<void()>> boots{[&] {
                                                   power_off();
                                                   segment.power_on(0);
                                                 },
                                                 [&] {
                                                   segment = Segment(wiring, 2);
                                                   segment.lock(0);
                                                   now = Instant(500ms);
                                                 }};
  for (const auto& boot : boots) {
    boot();
    for (cycle = 0; cycle <= recorded.next;) {
      scan();
      deliver(recorded);
    }
    EXPECT_TRUE(segment.is_locked(0));
    reset(cycle);
    EXPECT_FALSE(segment.is_locked(0));
  }
}

TEST_F(ResetFromHost, NeverOutlastsAnotherCauseToLock) {
  Random random(1);
  const std::vector<std::function<void()>> causes{[&] { wait(3s); },
                                                  [&] {
                                                    reset(cycle);
                                                    scan();
                                                    wait(5ms);
                                                  },
                                                  [&] {
                                                    power_off();
                                                    segment.power_on(0);
                                                  },
                                                  [&] {
                                                    for (const Instant end = now + 3s; now < end;
                                                         now += 1ms)
                                                      scan(wire::kHaltedForInputs);
                                                  },
                                                  [&] {
                                                    segment = Segment(wiring, random.next());
                                                    segment.lock(0);
                                                    now = Instant(1s);
                                                  }};
  for (int round = 0; round < 200; ++round) {
    scan();
    const wire::Cycle seen = cycle;
    if (random.chance(0.5)) {
      reset(seen);
      ASSERT_FALSE(segment.is_locked(0)) << round;
      scan();
    }
    causes[random.next() % causes.size()]();
    for (int repeat = 0; repeat < 3; ++repeat) {
      reset(seen);
      scan();
      ASSERT_TRUE(segment.is_locked(0)) << round;
    }
  }
}

TEST_F(OneCoupler, StaysSafeThroughARebootWhetherItHadTrippedOrWasDriven) {
  map.stay_safe = true;
  wire::Cycle cycle = 0;
  for (const Duration pause : {0ms, 5ms}) {
    release(++cycle);
    wait(pause);
    power_off();
    segment.power_on(0);
    ask();
    release(++cycle);
    segment.reset(wiring, 0, now);
  }
  EXPECT_THAT(applied, ElementsAre(1, 3));
}

TEST_F(OneCoupler, AResetDoesNotProlongTheTimeThatItMayGoWithNoFrame) {
  map.stay_safe = true;
  release(1);
  wait(1900ms);
  ask();
  segment.reset(wiring, 0, now);
  ASSERT_FALSE(segment.is_locked(0));
  wait(200ms);
  ask();
  release(2);
  EXPECT_THAT(applied, ElementsAre(1));
}

TEST_F(OneCoupler, StaysSafeThroughARebootWhileItWasHalted) {
  map.stay_safe = true;
  release(1, true);
  power_off();
  segment.power_on(0);
  EXPECT_TRUE(segment.is_locked(0));
}

TEST_F(OneCoupler, KeepsItsPermitOnlyIfItIsOnWhileTheProgramIsStopped) {
  map.stay_safe = true;
  wire::Cycle cycle = 0;
  const auto is_safe_after = [&](wire::Halt first) {
    segment.permit(0);
    release(++cycle, first);
    release(++cycle);
    const bool safe = segment.is_safe(0);
    release(++cycle, wire::kHaltedOnPurpose);
    return safe;
  };
  EXPECT_FALSE(is_safe_after(wire::kHaltedOnPurpose));
  EXPECT_TRUE(is_safe_after(wire::kHaltedForInputs));
  EXPECT_TRUE(is_safe_after(wire::kNotHalted));
  segment.reset(wiring, 0, now);
  release(++cycle);
  EXPECT_FALSE(segment.is_safe(0));
}

TEST_F(OneCoupler, StaysSafeAfterALongWaitForInputsThatBeganWhileItWasHalted) {
  map.stay_safe = true;
  wire::Cycle cycle = 0;
  const auto after_wait_of = [&](Duration length) {
    release(++cycle, wire::kHaltedOnPurpose);
    release(++cycle, wire::kHaltedForInputs);
    wait(length);
    ask();
    release(++cycle);
    return segment.is_safe(0);
  };
  EXPECT_FALSE(after_wait_of(1s));
  EXPECT_TRUE(after_wait_of(3s));
}

TEST_F(OneCoupler, StaysSafeIfTheProgramWasStartedWhileNoFramesCame) {
  map.stay_safe = true;
  wire::Cycle cycle = 0;
  const auto is_safe_after_silence = [&](wire::Halt first) {
    release(++cycle, wire::kHaltedOnPurpose);
    wait(3s);
    ask();
    release(++cycle, first);
    release(++cycle);
    return segment.is_safe(0);
  };
  EXPECT_FALSE(is_safe_after_silence(wire::kHaltedOnPurpose));
  EXPECT_TRUE(is_safe_after_silence(wire::kNotHalted));
}

TEST_F(OneCoupler, KeepsItsPermitOnlyIfARunBeginsStopped) {
  map.stay_safe = true;
  wire::Cycle cycle = 0;
  const auto runs_after = [&](wire::Halt first) {
    ask();
    release(++cycle, first);
    deliver(wire::Notice{.epoch = kEpoch, .period = 2ms, .scans_of_run = 2});
    release(++cycle);
    const bool runs = !segment.is_safe(0);
    release(++cycle, wire::kHaltedOnPurpose);
    return runs;
  };
  segment.permit(0);
  EXPECT_TRUE(runs_after(wire::kHaltedOnPurpose));
  for (const wire::Halt first : {wire::kNotHalted, wire::kHaltedForInputs}) {
    segment.permit(0);
    EXPECT_FALSE(runs_after(first));
    EXPECT_FALSE(runs_after(wire::kHaltedOnPurpose)) << "a stop is no reset";
  }
}

TEST_F(OneCoupler, StaysSafeIfItWasStartedOrResetWhileItCouldApplyNoFrame) {
  map.stay_safe = true;
  wire::Cycle cycle = 0;
  // Its answers are lost, so the frames go on naming an old sample.
  const auto lose_answers = [&](wire::Halt halted) {
    for (int step = 0; step < 6; ++step) {
      wait(500ms);
      release(++cycle, halted);
    }
  };
  const auto is_safe_after_return = [&] {
    ask();
    release(++cycle);
    return segment.is_safe(0);
  };
  release(++cycle, wire::kHaltedOnPurpose);
  lose_answers(wire::kHaltedOnPurpose);
  EXPECT_FALSE(is_safe_after_return());
  for (const wire::Halt halted : {wire::kHaltedForInputs, wire::kNotHalted}) {
    segment.reset(wiring, 0, now);
    release(++cycle, wire::kHaltedOnPurpose);
    ASSERT_FALSE(segment.is_locked(0));
    lose_answers(halted);
    EXPECT_TRUE(is_safe_after_return());
    lose_answers(halted);
    segment.reset(wiring, 0, now);
    EXPECT_TRUE(is_safe_after_return());
  }
}

TEST_F(OneCoupler, GoesSafeAtOnceWhenTheProgramHalts) {
  release(1);
  release(2, true);
  EXPECT_THAT(went_safe, ElementsAre(Pair(SafeCause::program_halted, now)));
}

TEST_F(OneCoupler, AfterARebootFollowsNothingMeantForItsFormerLife) {
  release(1);
  power_off();
  segment.power_on(0);
  release(2);
  ask();
  release(3);
  EXPECT_THAT(applied, ElementsAre(1, 3));
}

TEST_F(OneCoupler, RefusesAFrameThatDoesNotFitItsWiring) {
  EXPECT_EQ(deliver({.named = 1}), wire::Receipt::malformed);
  EXPECT_EQ(deliver({.named = 2}), wire::Receipt::malformed);
  EXPECT_EQ(replies.count, 0U);
}

TEST_F(OneCoupler, ShowsEachLatchedEdgeUntilAReleasedScanHasUsedIt) {
  map.latched_bits = {0};
  for (const std::uint8_t level : {1, 0, 1, 0}) segment.notice_inputs(wiring, 0, {&level, 1});
  Bytes levels;
  for (wire::Cycle cycle = 1; cycle <= 5; ++cycle) {
    ask();
    ask();
    levels.push_back(shown);
    release(cycle);
  }
  EXPECT_THAT(levels, ElementsAre(1, 0, 1, 0, 0));
}

TEST_F(OneCoupler, ReplaysNoLatchedEdgeOfAHaltOrALongSilence) {
  map.latched_bits = {0};
  wire::Cycle cycle = 0;
  release(++cycle);
  for (const bool halted : {true, false}) {
    ask();
    release(++cycle, halted);
    for (const std::uint8_t level : {1, 0, 1, 0}) segment.notice_inputs(wiring, 0, {&level, 1});
    if (!halted) wait(2s);
    for (int scan = 0; scan < 4; ++scan) {
      ask();
      EXPECT_EQ(shown, 0);
      EXPECT_EQ((status & kStatusLostEdges) != 0, scan == 0);
      release(++cycle);
    }
  }
}

TEST_F(OneCoupler, KeepsTheLatchedEdgesOfAShortWaitAsOfAShortSilence) {
  map.latched_bits = {0};
  wire::Cycle cycle = 0;
  const auto levels_after = [&](wire::Halt halt) {
    release(++cycle, halt);
    for (const std::uint8_t level : {1, 0}) segment.notice_inputs(wiring, 0, {&level, 1});
    wait(20ms);
    Bytes levels;
    for (int scan = 0; scan < 3; ++scan) {
      ask();
      levels.push_back(shown);
      release(++cycle);
    }
    return levels;
  };
  EXPECT_THAT(levels_after(wire::kNotHalted), testing::Contains(1));
  EXPECT_THAT(levels_after(wire::kHaltedForInputs), testing::Contains(1));
}

TEST_F(OneCoupler, DropsTheLatchedEdgesOfALongWaitAndSaysSo) {
  map.latched_bits = {0};
  wire::Cycle cycle = 0;
  release(++cycle);
  for (const std::uint8_t level : {1, 0}) segment.notice_inputs(wiring, 0, {&level, 1});
  for (const bool is_kept : {true, true, true, false, false}) {
    wait(300ms);
    ask();
    EXPECT_EQ(shown == 1, is_kept);
    EXPECT_EQ((status & kStatusLostEdges) == 0, is_kept);
    release(++cycle, wire::kHaltedForInputs);
  }
}

TEST_F(OneCoupler, SaysThatItHasLostEdgesJustIfTheProgramCountsTooFew) {
  map.latched_bits = {0};
  Random random(1);
  wire::Cycle cycle = 0;
  release(++cycle);
  std::uint8_t last_seen = 0;
  int lossy_rounds = 0;
  for (int round = 0; round < 200; ++round) {
    int uncounted = 0;
    bool was_told = false;
    const auto scan = [&](wire::Halt halt) {
      ask();
      if (halt == wire::kNotHalted) {
        if (std::exchange(last_seen, shown) != shown) --uncounted;
        was_told = was_told || (status & kStatusLostEdges) != 0;
      }
      release(++cycle, halt);
    };
    for (int step = 0; step < 4; ++step) {
      for (auto edges = random.below(20) == 0 ? 300 : random.below(3); edges > 0; --edges) {
        input ^= 1U;
        ++uncounted;
        segment.notice_inputs(wiring, 0, {&input, 1});
      }
      if (random.below(3) == 0) wait(600ms);
      scan(static_cast<wire::Halt>(random.below(3)));
    }
    for (int step = 0; step < 300; ++step) scan(wire::kNotHalted);
    ASSERT_EQ(was_told, uncounted != 0) << "round " << round;
    lossy_rounds += was_told ? 1 : 0;
  }
  EXPECT_THAT(lossy_rounds, testing::AllOf(testing::Gt(20), testing::Lt(180)));
}

TEST_F(OneCoupler, ACopyCarriesOnAndKeepsNothingOfWhatItReplaced) {
  map.latched_bits = {0};
  for (const std::uint8_t level : {1, 0}) segment.notice_inputs(wiring, 0, {&level, 1});
  release(1);
  Wiring wider = wiring;
  wider.couplers.resize(3, map);
  Segment copy(wider, 2);
  copy.lock(2);
  const std::uint8_t high = 1;
  copy.notice_inputs(wider, 1, {&high, 1});

  copy.copy_from(segment);
  segment = copy;
  EXPECT_FALSE(segment.is_safe(0));
  EXPECT_FALSE(segment.is_locked(2));
  ask();
  EXPECT_EQ(replies.answer.present, 1);
  EXPECT_EQ(shown, 1);
  release(1);
  release(2);
  EXPECT_THAT(applied, ElementsAre(1, 2));
}

TEST_F(OneCoupler, AnswersOnlyTheFirstFrameOfAScanOnceTheyWaitOverTwoPeriods) {
  wait(5ms);
  waited = 2 * wiring.period;
  release(1);
  EXPECT_EQ(replies.count, 2);
  wait(4500us);
  waited += 1ns;
  EXPECT_EQ(release(2), wire::Receipt::accepted);
  EXPECT_EQ(replies.count, 2);
  EXPECT_THAT(applied, ElementsAre(1, 2));
  wait(5ms);
  release(2);
  EXPECT_EQ(replies.count, 0);

  // That one was never answered, so the next has crossed nothing.
  waited -= 1ns;
  release(2);
  EXPECT_EQ(replies.count, 2);
}

TEST_F(OneCoupler, AnswersOneFrameOfABacklogAndAppliesAll) {
  wait(5ms);
  waited = 2 * wiring.period + 1ns;
  release(1);
  EXPECT_EQ(replies.count, 2);
  release(2);
  EXPECT_EQ(replies.count, 0);
  waited -= 1ns;
  release(3);
  EXPECT_EQ(replies.count, 2);
  EXPECT_THAT(applied, ElementsAre(1, 2, 3));
}

TEST_F(OneCoupler, AnswersARepeatOnlyIfItArrivedAfterTheAnswerLeft) {
  release(1);
  waited = 2us;
  EXPECT_EQ(release(1), wire::Receipt::accepted);
  EXPECT_EQ(replies.count, 0);
  waited = 0us;
  release(1);
  EXPECT_EQ(replies.count, 2);
  EXPECT_THAT(applied, ElementsAre(1));
}

TEST_F(OneCoupler, AnswersAnotherCycleAskerOrListenerThoughItCrossedAnAnswer) {
  waited = 100us;
  wire::Frame frame{.scan = {kEpoch, 1}, .primary = kPrimary};
  deliver(frame);
  EXPECT_EQ(replies.count, 1);
  frame.primary = {3, 1};
  deliver(frame);
  EXPECT_EQ(replies.count, 1);
  frame.listener = kListener;
  deliver(frame);
  EXPECT_EQ(replies.count, 2);
  deliver(frame);
  EXPECT_EQ(replies.count, 0);
}

TEST_F(OneCoupler, VotesOnceOnARoundOfAClaimAndAgainOnTheNext) {
  waited = 100us;
  wire::Claim claim{.epoch = kEpoch, .ticket = 1, .candidate = kListener};
  deliver(claim);
  EXPECT_EQ(replies.count, 1);
  EXPECT_THAT(replied(), ElementsAre(wire::Kind::answer, wire::Kind::vote));
  deliver(claim);
  EXPECT_EQ(replies.count, 0);
  claim.step = wire::Step::commit;
  claim.ticket = 2;
  deliver(claim);
  EXPECT_EQ(replies.count, 1);
  EXPECT_THAT(replied(), ElementsAre(wire::Kind::answer, wire::Kind::vote));
}

/// The bytes of payload that these take, when every number in them is as long as it can be.
struct Longest {
  static constexpr std::uint64_t kNumber = INT64_MAX;
  static constexpr wire::Epoch kLast{kNumber};
  static constexpr Instant kTime{Duration(kNumber / 2)};
  static constexpr Address kAddress{1, UINT16_MAX};

  template <typename Message>
  static std::size_t size_of(const Message& message) {
    Bytes room(2 * wire::kMaxPayloadBytes);
    wire::Writer writer(room);
    wire::write_parcel(writer, 1, message);
    return writer.written().size();
  }

  [[nodiscard]] std::size_t frame() const {
    const Bytes entries(bytes + couplers * sizeof(wire::Life));
    return size_of(
        wire::Frame{kLast, {kLast, kNumber}, 0, false, 0, kTime, kAddress, kAddress, all, entries});
  }
  [[nodiscard]] std::size_t answer() const {
    const Bytes entries(bytes + couplers * (sizeof(wire::Life) + 1));
    return size_of(wire::Answer{0, 1, kTime, kNumber, kLast, kLast, kNumber, all, entries});
  }
  [[nodiscard]] std::size_t vote() const {
    Bytes room(wire::kMaxPayloadBytes);
    wire::Writer ballots(room);
    for (std::size_t i = 0; i < couplers; ++i) {
      ballots(wire::Ballot{1, wire::Verdict::granted, kLast, kLast, {kLast, kNumber}});
    }
    return size_of(wire::Vote{0, 1, all, ballots.written()});
  }

  std::size_t couplers;
  std::size_t bytes = max_segment_bytes(couplers);
  wire::CouplerMask all = static_cast<wire::CouplerMask>(bit(couplers) - 1);
};

TEST(FullSegment, TheLargestCouplerFillsADatagramWithItsAnswerAndVote) {
  const Longest one{1};
  EXPECT_EQ(one.bytes, kMaxCouplerBytes);
  EXPECT_EQ(one.answer() + one.vote(), wire::kMaxPayloadBytes);
}

TEST(FullSegment, EachMessageFitsADatagramHoweverManyCouplersShareIt) {
  for (std::size_t couplers = 1; couplers <= kMaxCouplersPerSegment; ++couplers) {
    const Longest full{couplers};
    EXPECT_GE(full.bytes, 1100) << "release 0.3.0 took that many";
    EXPECT_LE(std::max({full.frame(), full.answer(), full.vote()}), wire::kMaxPayloadBytes);
  }
}

TEST(FullSegment, ItsAnswerHasRoomForTheIdentities) {
  for (std::size_t couplers = 1; couplers <= kMaxCouplersPerSegment; ++couplers) {
    const Longest full{couplers};
    const std::size_t length_and_count = 2;
    const std::size_t tag_and_takes_old_key = 2 + 1;
    EXPECT_LE(full.answer() + length_and_count + tag_and_takes_old_key +
                  couplers * CouplerIdentity::kBytes,
              wire::kMaxPayloadBytes);
  }
}

TEST_F(OneCoupler, FollowsItsPrimarysPeriodWithADefaultWatchdog) {
  release(1);
  const Instant released = now;
  deliver(wire::Notice{kEpoch, 1ms});
  wait(3ms);
  EXPECT_THAT(went_safe, ElementsAre(Pair(SafeCause::watchdog, released + 2ms)));
  deliver(wire::Notice{kEpoch, 10ms});
  ask();
  release(2);
  wait(19ms);
  EXPECT_FALSE(segment.is_safe(0));
  wait(2ms);
  EXPECT_TRUE(segment.is_safe(0));
}

TEST_F(OneCoupler, KeepsAStatedWatchdogWhateverItsPrimarysPeriod) {
  map.watchdog = 7ms;
  deliver(wire::Notice{kEpoch, 1ms});
  EXPECT_EQ(segment.watchdog(wiring, 0), 7ms);
}

TEST_F(OneCoupler, TellsADefaultWatchdogFromAStatedOneAfterAChangeOfPeriod) {
  // The period has gone from 1 ms to 2 ms. The last coupler was added after that.
  IoMap io{.couplers = {3, map}, .segments = {{.couplers = 0b111}}, .added = 0b100};
  io.settings = {.first = {.period = 1ms, .couplers = {{2ms}, {4ms}, {4ms}}}};
  const Wiring changed = wiring_of(wiring.controller, 2ms, io, 0, wiring.key);
  deliver(wire::Notice{kEpoch, 500us});
  EXPECT_EQ(segment.watchdog(changed, 0), 1ms);
  EXPECT_EQ(segment.watchdog(changed, 1), 4ms);
  EXPECT_EQ(segment.watchdog(changed, 2), 1ms);
}

TEST_F(OneCoupler, HeedsNoNoticeOfAnOldPrimaryOrWithoutAPeriod) {
  release(1);
  deliver(wire::Notice{wire::Epoch{7}, 1s});
  EXPECT_EQ(deliver(wire::Notice{kEpoch, 0s}), wire::Receipt::malformed);
  EXPECT_EQ(segment.watchdog(wiring, 0), 4ms);
}

TEST_F(OneCoupler, SendsTheVoteApartIfTheSegmentIsFull) {
  map.inputs.size = 1100 / kMaxCouplersPerSegment;
  const std::vector<CouplerMap> full(kMaxCouplersPerSegment, map);
  wiring.couplers = full;
  segment = Segment(wiring, 1);
  // Ballots grow with the numbers in them, so only those of an old plant are too long.
  wire::Claim claim{.epoch = wire::Epoch{1U << 30}, .ticket = 1, .candidate = kListener};
  deliver(claim);
  claim.step = wire::Step::commit;
  claim.ticket = 2;
  deliver(claim);
  EXPECT_EQ(replies.count, 2);
  EXPECT_THAT(replied(), ElementsAre(wire::Kind::answer, wire::Kind::vote));
}

TEST_F(OneCoupler, PromisesNothingToAClaimThatWaitedOverTwoPeriods) {
  wait(5ms);
  waited = 2 * wiring.period + 1ns;
  deliver(wire::Claim{.epoch = wire::Epoch{16}, .ticket = 1, .candidate = kListener});
  EXPECT_EQ(replies.count, 0);
  waited = 0us;
  release(1);
  EXPECT_THAT(applied, ElementsAre(1));
}

}  // namespace
}  // namespace vplc::coupler
