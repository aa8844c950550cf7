// Presses. One sets a bit of `Churn`, on which the outputs depend, so the reference run checks in
// which scans the program has seen it.
#include "sim/scenario.hpp"

namespace vplc::sim {
namespace {

using replica::Request;

constexpr std::uint16_t kScans = 20;

Outcome give(Scenario& plant, const std::function<void(Request&)>& amend) {
  const auto prepare = [&](Request& request) {
    request.kind = Request::Kind::write;
    request.id = plant.world.random().next() | 1;
    amend(request);
  };
  return plant.world.call(plant.world.primary(0).value(), {0, prepare, 3s});
}

void add_press(Scenario& plant, Request& request, bool stops = false) {
  const st::Program& program = plant.world.edition_at(0, 0).program();
  const std::uint32_t offset = program.find_tag("Churn").region.offset;
  request.presses = {{.bit = 8 * offset + 1, .value = 1, .stops = stops ? 1U : 0U}};
  request.press_scans = kScans;
}

Outcome press(Scenario& plant, bool stops = false) {
  return give(plant, [&](Request& request) { add_press(plant, request, stops); });
}

Outcome command(Scenario& plant, replica::RunCommand which) {
  return give(plant, [&](Request& request) { request.command = which; });
}

TEST(Press, IsAnsweredOnceItHasBeenSeenAndTheNextWaitsForItsRest) {
  Scenario plant({.clients = 0});
  const Duration began = plant.world.now();
  for (int count = 0; count < 3; ++count) EXPECT_EQ(press(plant), Outcome::done);
  EXPECT_GE(plant.world.now() - began, (5 * kScans - 1) * plant.shape.period);
  EXPECT_EQ(read_tag(plant.world, 0, "Churn"), 1);
}

TEST(Press, LeavesNothingOnThroughATakeoverAtAnyMoment) {
  for (std::uint32_t moment = 0; moment < 60; moment += 3) {
    Scenario plant({.clients = 0}, moment);
    plant.host(0).crash_after(moment);
    press(plant);
    ASSERT_TRUE(plant.world.run_until([&] { return plant.world.primary(0).value_or(0) != 0; }, 5s));
    ASSERT_TRUE(plant.becomes_healthy());
    EXPECT_EQ(read_tag(plant.world, 0, "Churn"), 1);
    EXPECT_EQ(press(plant), Outcome::done);
  }
}

TEST(Press, IsRefusedWhileTheProgramDoesNotRunAndAStopIsKeptUnconfirmed) {
  Scenario plant({.clients = 0});
  plant.world.excuse_deadlines();
  ASSERT_EQ(command(plant, replica::RunCommand::stop), Outcome::done);
  EXPECT_EQ(press(plant), Outcome::not_running);
  EXPECT_EQ(press(plant, true), Outcome::press_cut_short);
  ASSERT_EQ(command(plant, replica::RunCommand::start), Outcome::done);
  plant.run_periods(3 * kScans);
  EXPECT_EQ(read_tag(plant.world, 0, "Churn"), 1);
}

TEST(Press, SaysSoIfAHaltCutsItShort) {
  Scenario plant({.clients = 0});
  plant.world.excuse_deadlines();
  const auto press_and_stop = [&](Request& request) {
    add_press(plant, request);
    request.command = replica::RunCommand::stop;
  };
  EXPECT_EQ(give(plant, press_and_stop), Outcome::press_cut_short);
  ASSERT_EQ(command(plant, replica::RunCommand::start), Outcome::done);
  plant.run_periods(3 * kScans);
}

/// Every call is an attempt at the same press.
Outcome attempt(Scenario& plant, bool stops) {
  return give(plant, [&](Request& request) {
    add_press(plant, request, stops);
    request.id = 0xdead'beef'0000'0001;
  });
}

TEST(Press, ARepeatIsConfirmedOnceTheProgramHasSeenTheStopThatWaited) {
  Scenario plant({.clients = 0});
  plant.world.excuse_deadlines();
  ASSERT_EQ(command(plant, replica::RunCommand::stop), Outcome::done);
  EXPECT_EQ(attempt(plant, true), Outcome::press_cut_short);
  EXPECT_EQ(attempt(plant, true), Outcome::press_cut_short);
  ASSERT_EQ(command(plant, replica::RunCommand::start), Outcome::done);
  EXPECT_EQ(attempt(plant, true), Outcome::done);
  EXPECT_EQ(press(plant), Outcome::done);
  EXPECT_EQ(attempt(plant, true), Outcome::done);
}

TEST(Press, NoRepeatConfirmsOneThatWasCutShort) {
  Scenario plant({.clients = 0});
  plant.world.excuse_deadlines();
  const auto press_and_stop = [&](Request& request) {
    add_press(plant, request);
    request.id = 0xdead'beef'0000'0001;
    request.command = replica::RunCommand::stop;
  };
  EXPECT_EQ(give(plant, press_and_stop), Outcome::press_cut_short);
  ASSERT_EQ(command(plant, replica::RunCommand::start), Outcome::done);
  EXPECT_EQ(attempt(plant, false), Outcome::press_cut_short);
  EXPECT_EQ(press(plant), Outcome::done);
  EXPECT_EQ(attempt(plant, false), Outcome::press_cut_short);
}

TEST(Press, ARepeatIsConfirmedThoughThePressEndedOnAnotherPrimary) {
  for (std::uint32_t moment = 0; moment < 60; moment += 7) {
    Scenario plant({.clients = 0}, moment);
    plant.host(0).crash_after(moment);
    attempt(plant, false);
    ASSERT_TRUE(plant.world.run_until([&] { return plant.world.primary(0).value_or(0) != 0; }, 5s));
    ASSERT_TRUE(plant.becomes_healthy());
    plant.run_periods(3 * kScans);
    EXPECT_EQ(attempt(plant, false), Outcome::done);
  }
}

TEST(Press, IsRefusedForAForcedTag) {
  Scenario plant({.clients = 0});
  ASSERT_TRUE(force_tag(plant.world, 0, replica::ForceCommand::set, "Churn", 1));
  EXPECT_EQ(press(plant), Outcome::forced);
}

}  // namespace
}  // namespace vplc::sim
