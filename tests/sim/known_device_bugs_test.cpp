// Open bugs of stock devices. Each names its file in journal/bugs.
#include <gtest/gtest-spi.h>

#include "stock_line.hpp"

namespace vplc::sim::stock {
namespace {

/// Whether the valve has had an old value after a newer one. It empties the logs.
bool take_step_back(Line& line) {
  line.device(kMotor).log.clear();
  std::vector<StockDevice::Write> log = std::exchange(line.device(kValve).log, {});
  std::erase_if(log, [](const auto& write) { return number_at(write) == 0; });
  return !std::ranges::is_sorted(log, {}, [](const auto& write) { return number_at(write); });
}

// held-request-lands-after-a-newer-one.md
TEST(KnownBugDevices, ARequestThatIsHeldUpTakesNoOutputBack) {
  Line line;
  line.device(kValve).hold_up = 5 * kPeriod;
  line.world.run_for(kPeriod);
  line.world.host(0).crash();
  line.world.run_for(200ms);
  const bool went_back = take_step_back(line);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(went_back), "went_back");
}

// paused-machine-writes-old-outputs.md
TEST(KnownBugDevices, AHostWhoseClockStoodStillWritesNothingOld) {
  Line line(1, kPeriod / 20);
  line.world.cut(line.world.around(bit(0)), 1s);
  line.world.host(0).set_drift(-0.999);
  line.world.host(0).freeze(100ms);
  line.world.run_for(100ms);
  line.world.host(0).set_drift(0);
  line.world.run_for(800ms);
  const bool went_back = take_step_back(line);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(went_back), "went_back");
}

/// The old outputs that a primary writes as it wakes from a pause of its whole machine.
std::ptrdiff_t old_writes_after_a_pause(int seed, bool is_cut_off) {
  Line line(seed, kPeriod / 20);
  line.world.run_for(kPeriod * seed / 12);
  if (is_cut_off) line.world.cut(line.world.around(bit(0)), 2s);
  line.world.host(0).set_drift(-0.999);
  line.world.host(0).freeze(1s);
  line.world.run_for(1s - 200us);
  line.device(kValve).log.clear();
  line.world.host(0).set_drift(0);
  line.world.run_for(2 * kPeriod);
  const auto old = std::ranges::count(line.device(kValve).log, 0, &StockDevice::Write::host);
  take_step_back(line);
  return old;
}

TEST(PausedMachine, WritesAtMostOneRoundIfItHearsItsSuccessor) {
  std::ptrdiff_t most_if_cut_off = 0;
  for (int seed = 1; seed <= 12; ++seed) {
    EXPECT_LE(old_writes_after_a_pause(seed, false), 1) << "seed " << seed;
    most_if_cut_off = std::max(most_if_cut_off, old_writes_after_a_pause(seed, true));
  }
  EXPECT_GT(most_if_cut_off, 1) << "the pause has not stopped its clock";
}

// device-without-a-watchdog-stays-on.md
TEST(KnownBugDevices, TwoDeathsLeaveNoOutputOn) {
  Line line;
  line.world.host(0).crash();
  line.world.host(1).crash();
  line.world.run_for(10s);
  const std::uint32_t output = number_at(line.device(kValve).log.back());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(output, 0), "output");
}

// takeover-loses-a-devices-pulse.md
TEST(KnownBugDevices, APulseDuringATakeoverIsCounted) {
  Line line(1, kPeriod / 10);
  line.world.host(0).crash();
  line.device(kMotor).inputs = {1};
  line.world.run_for(kPeriod / 5);
  line.device(kMotor).inputs = {0};
  line.world.run_for(200ms);
  const std::uint32_t bottles = number_at(line.device(kValve).log.back(), 4);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(bottles, 1), "bottles");
}

// refusal-dies-with-the-primary.md
TEST(KnownBugDevices, ARefusalJustBeforeADeathLocksTheDevice) {
  Line line;
  line.device(kMotor).refusals = 1;
  while (line.device(kMotor).refusals > 0) line.world.run_for(10us);
  line.world.host(0).crash();
  line.world.run_for(200ms);
  const bool is_on = line.is_on(kMotor);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_on), "is_on");
}

// devices-pause-for-three-periods.md
TEST(KnownBugDevices, ACutFromThemCostsAtMostTwoPeriods) {
  double gap = 0;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Line line(seed);
    line.device(kValve).exchange_time = kPeriod * 2 / 3;
    line.world.run_for(20 * kPeriod);
    line.device(kValve).cut_from = 1;
    line.world.run_for(200ms);
    gap = std::max(gap, line.longest_gap());
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(gap, 2), "gap");
}

// cut-off-standby-takes-the-devices.md
TEST(KnownBugDevices, AStandbyThatReachesNoneLeavesThePrimaryAlone) {
  double gap = 0;
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Line line(seed);
    line.cut_from_devices(bit(1));
    // So that the standby is the first to ask the tie-breaker.
    line.world.host(0).freeze(kPeriod);
    line.world.cut(line.world.between_hosts(0, 1), 1s);
    line.world.run_for(300ms);
    gap = std::max(gap, line.longest_gap());
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(gap, 3), "gap");
}

// device-line-is-protected-before-its-tie-breaker-votes.md
TEST(DeviceStatus, AProtectedLineOutlivesADeathJustAfterItsTieBreakersRestart) {
  Line line;
  line.world.host(kTieBreaker).crash();
  line.world.host(kTieBreaker).start();
  line.world.run_for(kPeriod / 10);
  const bool was_protected = line.world.status(0).state == replica::RunState::protected_;
  line.world.host(0).crash();
  line.world.run_for(1s);
  const bool has_kept_its_word = !was_protected || line.is_on(kValve);
  EXPECT_TRUE(has_kept_its_word);
}

}  // namespace
}  // namespace vplc::sim::stock
