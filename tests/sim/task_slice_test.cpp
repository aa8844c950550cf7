// Two tasks that run in slices, beside one that runs in every scan. The reference run checks every
// scan, and each run checks its own sum.
#include <fmt/core.h>

#include "base/file.hpp"
#include "sim/scenario.hpp"
#include "st/runtime/temporary_folder.hpp"

namespace vplc::sim {
namespace {

using replica::Edition;
using replica::Request;

/// Between them, the two long tasks are nearly always in a run.
constexpr std::string_view kSource = R"(
VAR_GLOBAL {} Divisor : DINT := 1; Begun, Ended, Wrong : DINT; END_VAR
PROGRAM Quick VAR Scans AT %QW2 : UINT; END_VAR Scans := Scans + 1; END_PROGRAM
PROGRAM Slow
VAR InRun : BOOL; Runs : DINT; END_VAR
VAR_TEMP i, Sum, By_ : DINT; END_VAR
    IF InRun THEN Wrong := Wrong + 1; END_IF;
    InRun := TRUE;
    Begun := Begun + 1;
    By_ := Divisor;
    FOR i := 1 TO 4000 DO Sum := Sum + i; END_FOR;
    IF Sum / By_ <> 8002000 OR NOT InRun THEN Wrong := Wrong + 1; END_IF;
    InRun := FALSE;
    Runs := Runs + 1;
    Ended := Ended + 1;
END_PROGRAM
CONFIGURATION C
    TASK Seldom(INTERVAL := T#100ms, SLICE := 700); TASK Rest(CONTINUOUS := TRUE, SLICE := 900);
    PROGRAM A : Quick; PROGRAM B WITH Seldom : Slow; PROGRAM D WITH Rest : Slow;
END_CONFIGURATION
)";

/// Its rounds take 20 ms in all, or about 1 ms in a whole slice.
constexpr std::string_view kTimedSource = R"(
VAR_GLOBAL SimulatedWork : LTIME; Begun, Ended, Wrong : DINT; END_VAR
PROGRAM Quick VAR Scans AT %QW2 : UINT; END_VAR Scans := Scans + 1; END_PROGRAM
PROGRAM Slow
VAR Runs : DINT; END_VAR
VAR_TEMP i, Sum : DINT; END_VAR
    IF Begun <> Ended THEN Wrong := Wrong + 1; END_IF;
    Begun := Begun + 1;
    FOR i := 1 TO 400 DO Sum := Sum + i; SimulatedWork := SimulatedWork + LTIME#50us; END_FOR;
    IF Sum <> 80200 THEN Wrong := Wrong + 1; END_IF;
    Runs := Runs + 1;
    Ended := Ended + 1;
END_PROGRAM
CONFIGURATION C
    TASK Seldom(INTERVAL := T#100ms, SLICE := 200);
    PROGRAM A : Quick; PROGRAM B WITH Seldom : Slow;
END_CONFIGURATION
)";

Edition compile(std::string_view source) {
  const st::TemporaryFolder folder;
  write_file(folder.path() / "tasks.st", source);
  const auto program =
      st::compile({folder.path() / "tasks.st"}, {.period = 2ms, .cache_folder = folder.path()});
  const ByteView image = program->initial_image();
  return replica::make_edition(program, std::make_shared<Bytes>(image.begin(), image.end()));
}

const std::array<Edition, 2>& editions() {
  static const std::array both{compile(fmt::format(kSource, "")),
                               compile(fmt::format(kSource, "Added : ARRAY[1..99] OF DINT;"))};
  return both;
}

/// Each scan costs more than its share of a 100 ms task that needs 20 ms.
const Shape kShape{.scan_cost = 600us, .clients = 0};

Setup sliced_plant(std::uint64_t seed) {
  Setup setup = small_plant(kShape, seed);
  setup.programs = {{editions()[0].program, editions()[0].initial_image}};
  setup.other_programs = {{editions()[1].program, editions()[1].initial_image}};
  return setup;
}

/// The runs that have begun and not ended, the runs that have ended, and those that had a wrong sum
/// or followed one that never ended.
std::array<std::int32_t, 3> counts(Scenario& plant, const Edition& edition) {
  std::array<std::int32_t, 3> found{};
  const auto prepare = [&](Request& request) {
    request.bytes.resize(sizeof found);
    request.region = {edition.program->find_tag("Begun").region.offset, sizeof found};
  };
  const auto answered = [&](Outcome /*outcome*/, const Request& request) {
    std::memcpy(found.data(), request.bytes.data(), sizeof found);
  };
  EXPECT_EQ(plant.world.call(plant.world.primary(0).value(), {0, prepare, 1s, answered}),
            Outcome::done);
  return {found[0] - found[1], found[1], found[2]};
}

std::int32_t runs_of(Scenario& plant, const Edition& edition, const std::string& instance) {
  std::int32_t runs = 0;
  const auto prepare = [&](Request& request) {
    request.bytes.resize(sizeof runs);
    request.region = edition.program->find_tag(instance + ".Runs").region;
  };
  const auto answered = [&](Outcome /*outcome*/, const Request& request) {
    std::memcpy(&runs, request.bytes.data(), sizeof runs);
  };
  EXPECT_EQ(plant.world.call(plant.world.primary(0).value(), {0, prepare, 1s, answered}),
            Outcome::done);
  return runs;
}

void expect_only_whole_runs(Scenario& plant, const Edition& edition,
                            const std::vector<std::string>& instances = {"B", "D"}) {
  for (const std::string& instance : instances) {
    const std::int32_t ended = runs_of(plant, edition, instance);
    plant.run_periods(110);
    EXPECT_GE(runs_of(plant, edition, instance), ended + 2) << instance;
  }
  // A run that was given up shows when its task begins the next.
  EXPECT_EQ(counts(plant, edition)[2], 0);
}

TEST(TaskSlices, ARunGoesOnThroughAKillAtAnyMoment) {
  for (std::uint32_t moment = 0; moment < 200; moment += 17) {
    Scenario plant(kShape, sliced_plant(moment));
    plant.host(0).crash_after(moment);
    ASSERT_TRUE(plant.world.run_until([&] { return plant.world.primary(0).value_or(0) != 0; }, 5s));
    ASSERT_TRUE(plant.becomes_healthy());
    EXPECT_LE(plant.longest_gap(), 2.0);
    expect_only_whole_runs(plant, editions()[0]);
  }
}

/// The longest gap when `strike` hits the primary at any moment of a period, early in a run.
double longest_gap_in_a_run(const auto& strike) {
  static const Edition timed = compile(kTimedSource);
  const Shape shape{.clients = 0};
  double longest = 0;
  for (Duration moment{}; moment < shape.period; moment += 170us) {
    Setup setup = small_plant(shape, moment.count());
    setup.programs = {{timed.program, timed.initial_image}};
    Scenario plant(shape, std::move(setup));
    plant.run_periods(200);
    while (counts(plant, timed)[0] != 0) continue;
    while (counts(plant, timed)[0] == 0) continue;
    plant.world.run_for(moment);
    plant.longest_gap();
    strike(plant.host(0));
    EXPECT_TRUE(plant.becomes_healthy());
    expect_only_whole_runs(plant, timed, {"B"});
    longest = std::max(longest, plant.longest_gap());
  }
  return longest;
}

TEST(TaskSlices, TheFirstOutputsAfterADeathWaitForNoSlice) {
  EXPECT_LE(longest_gap_in_a_run([](Host& host) { host.crash(); }), 1.55);
}

TEST(TaskSlices, NorDoThoseAfterAStall) {
  EXPECT_LE(longest_gap_in_a_run([](Host& host) { host.freeze(1500us); }), 1.4);
}

void offer_the_change(Scenario& plant) {
  for (const std::uint32_t host : {0, 1, 2}) {
    const auto offer = [](Request& request) {
      request.kind = Request::Kind::offer;
      request.offered = editions()[1];
    };
    ASSERT_EQ(plant.world.call(host, {0, offer, 1s}), Outcome::done);
  }
}

Outcome make_the_change(Scenario& plant, Duration patience) {
  const auto& [from, to] = editions();
  const auto change = [id = to.id, old = from.id,
                       plan =
                           st::plan_online_change(*from.program, *to.program)](Request& request) {
    request.kind = Request::Kind::write;
    request.id = id;
    request.edition = old;
    request.change = {id, plan};
  };
  return plant.world.call(0, {0, change, patience});
}

TEST(TaskSlices, AChangeWaitsForTheEndOfEveryRun) {
  for (std::uint32_t wait = 40; wait < 100; wait += 7) {
    Scenario plant(kShape, sliced_plant(wait));
    offer_the_change(plant);
    plant.run_periods(wait);
    ASSERT_EQ(make_the_change(plant, 150ms), Outcome::done);
    plant.run_periods(100);
    expect_only_whole_runs(plant, editions()[1]);
  }
}

TEST(TaskSlices, ARunGoesOnAfterAStopAndBeginsAnewAfterAFault) {
  Scenario plant(kShape, sliced_plant(1));
  plant.world.excuse_deadlines();
  const auto write = [&](std::uint32_t divisor, replica::RunCommand command) {
    ASSERT_EQ(write_tag(plant.world, 0, "Divisor", divisor, command), Outcome::done);
    plant.run_periods(200);
  };
  write(1, replica::RunCommand::stop);
  write(1, replica::RunCommand::start);
  expect_only_whole_runs(plant, editions()[0]);
  write(0, replica::RunCommand::none);
  ASSERT_EQ(plant.world.status(0).state, RunState::faulted);
  const std::int32_t ended = counts(plant, editions()[0])[1];
  write(1, replica::RunCommand::run);
  EXPECT_NE(plant.world.status(0).state, RunState::faulted);
  EXPECT_GT(counts(plant, editions()[0])[1], ended);
}

}  // namespace
}  // namespace vplc::sim
