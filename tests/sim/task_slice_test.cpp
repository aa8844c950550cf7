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
VAR_TEMP i, Sum, By_ : DINT; END_VAR
    Begun := Begun + 1;
    By_ := Divisor;
    FOR i := 1 TO 4000 DO Sum := Sum + i; END_FOR;
    IF Sum / By_ <> 8002000 THEN Wrong := Wrong + 1; END_IF;
    Ended := Ended + 1;
END_PROGRAM
CONFIGURATION C
    TASK Seldom(INTERVAL := T#100ms, SLICE := 700); TASK Rest(CONTINUOUS := TRUE, SLICE := 900);
    PROGRAM A : Quick; PROGRAM B WITH Seldom : Slow; PROGRAM D WITH Rest : Slow;
END_CONFIGURATION
)";

Edition compile(std::string_view more_variables) {
  const st::TemporaryFolder folder;
  write_file(folder.path() / "tasks.st", fmt::format(kSource, more_variables));
  const auto program =
      st::compile({folder.path() / "tasks.st"}, {.period = 2ms, .cache_folder = folder.path()});
  const ByteView image = program->initial_image();
  return replica::make_edition(program, std::make_shared<Bytes>(image.begin(), image.end()));
}

const std::array<Edition, 2>& editions() {
  static const std::array both{compile(""), compile("Added : ARRAY[1..99] OF DINT;")};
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

/// The runs that have begun and not ended, the runs that have ended, and the wrong sums.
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

void expect_only_whole_runs(Scenario& plant, const Edition& edition) {
  // At some scan both are between runs, unless one was given up.
  std::int32_t fewest = INT32_MAX;
  for (int look = 0; look < 2000 && fewest != 0; ++look)
    fewest = std::min(fewest, counts(plant, edition)[0]);
  EXPECT_EQ(fewest, 0);
  EXPECT_GT(counts(plant, edition)[1], 0);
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

TEST(TaskSlices, AChangeWaitsForTheEndOfEveryRun) {
  for (std::uint32_t wait = 40; wait < 100; wait += 7) {
    Scenario plant(kShape, sliced_plant(wait));
    const auto& [from, to] = editions();
    for (const std::uint32_t host : {0, 1, 2}) {
      const auto offer = [](Request& request) {
        request.kind = Request::Kind::offer;
        request.offered = editions()[1];
      };
      ASSERT_EQ(plant.world.call(host, {0, offer, 1s}), Outcome::done);
    }
    plant.run_periods(wait);
    const auto change = [id = to.id, old = from.id,
                         plan =
                             st::plan_online_change(*from.program, *to.program)](Request& request) {
      request.kind = Request::Kind::write;
      request.id = id;
      request.edition = old;
      request.change = {id, plan};
    };
    ASSERT_EQ(plant.world.call(0, {0, change, 150ms}), Outcome::done);
    plant.run_periods(100);
    expect_only_whole_runs(plant, to);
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
