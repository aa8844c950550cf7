// A change, a backup, a restore and a shutdown each wait for a scan with no run under way, and hold
// up no quicker task meanwhile.
#include <fmt/core.h>

#include "base/file.hpp"
#include "sim/scenario.hpp"
#include "st/runtime/temporary_folder.hpp"
#include "st/task_runs.hpp"
#include "wire/patch.hpp"

namespace vplc::sim {
namespace {

using replica::Edition;
using replica::Request;

/// Each run moves one part from its Stock to its Shipped, by way of a temporary.
constexpr std::string_view kSource = R"(
VAR_GLOBAL {} Left, Right : BOOL; Scans : DINT; END_VAR
PROGRAM Quick VAR Out AT %QW2 : UINT; END_VAR
    Out := Out + 1; Scans := Scans + 1; Left := Scans MOD 20 = 0; Right := Scans MOD 20 = 10;
END_PROGRAM
PROGRAM Mover
VAR_INPUT Rounds : DINT; END_VAR
VAR RETAIN Stock, Shipped, Wrong : DINT; END_VAR
VAR Last, Longest, Runs : DINT; END_VAR
VAR_TEMP i, Sum, Before : DINT; END_VAR
    IF Stock + Shipped <> 0 THEN Wrong := Wrong + 1; END_IF;
    IF Last > 0 THEN Longest := MAX(Longest, Scans - Last); END_IF;
    Last := Scans;
    Before := Shipped;
    Stock := Stock - 1;
    FOR i := 1 TO Rounds DO Sum := Sum + i; END_FOR;
    Shipped := Before + 1;
    Runs := Runs + 1;
END_PROGRAM
CONFIGURATION C PROGRAM Q : Quick; {} END_CONFIGURATION
)";

/// A has runs of 3 slices, B of about 13, and D of about 250.
constexpr std::string_view kThreePaces =
    "TASK Fill(INTERVAL := T#10ms, SLICE := 1000); TASK Mid(CONTINUOUS := TRUE, SLICE := 1000);"
    "TASK Sums(INTERVAL := T#600ms, SLICE := 1000); PROGRAM A WITH Fill : Mover(Rounds := 300);"
    "PROGRAM B WITH Mid : Mover(Rounds := 1600); PROGRAM D WITH Sums : Mover(Rounds := 32000);";
/// The runs of B and D overlap, so one of them is always under way.
constexpr std::string_view kTwoEvents =
    "TASK Fill(INTERVAL := T#10ms, SLICE := 1000); TASK L(SINGLE := Left, SLICE := 1000);"
    "TASK R(SINGLE := Right, SLICE := 1000); PROGRAM A WITH Fill : Mover(Rounds := 300);"
    "PROGRAM B WITH L : Mover(Rounds := 1600); PROGRAM D WITH R : Mover(Rounds := 1600);";
/// D needs about 130 whole slices, and is spread over eight times as many.
constexpr std::string_view kSpread =
    "TASK Fill(INTERVAL := T#10ms, SLICE := 1000); TASK Sums(INTERVAL := T#8s);"
    "PROGRAM A WITH Fill : Mover(Rounds := 300); PROGRAM D WITH Sums : Mover(Rounds := 50000000);";

using Programs = std::array<Edition, 2>;

Programs compile(std::string_view tasks, Level rules = kNewestLevel) {
  const st::TemporaryFolder folder;
  const auto with = [&](std::string_view added) {
    write_file(folder.path() / "tasks.st", fmt::format(kSource, added, tasks));
    const auto program =
        st::compile({folder.path() / "tasks.st"},
                    {.period = 2ms, .dialect = {.rules = rules}, .cache_folder = folder.path()});
    const ByteView image = program->initial_image();
    return replica::make_edition(program, std::make_shared<Bytes>(image.begin(), image.end()));
  };
  return {with(""), with("Added : LINT;")};
}

class Line : public Scenario {
 public:
  Line(const Programs& programs, std::uint64_t seed)
      : Scenario(kShape, setup_of(programs, seed)), programs_(programs) {}

  /// The whole image, as a backup or a plain read gets it.
  Bytes read(bool between_runs) {
    Bytes image(running().initial_image->size());
    const auto prepare = [&](Request& request) {
      request.bytes = image;
      request.region = {0, static_cast<std::uint32_t>(image.size())};
      request.between_runs = between_runs;
    };
    const auto answered = [&](Outcome /*outcome*/, const Request& request) {
      image = request.bytes;
    };
    EXPECT_EQ(world.call(world.primary(0).value(), {0, prepare, 3s, answered}), Outcome::done);
    return image;
  }

  std::int32_t value(const std::string& name, const Bytes& image) {
    std::int32_t number = 0;
    std::memcpy(&number, &image[running().program->find_tag(name).region.offset], sizeof number);
    return number;
  }
  std::int32_t value(const std::string& name) { return value(name, read(false)); }

  Outcome write(const std::string& name, std::int32_t number) {
    const auto prepare = [&](Request& request) {
      request.kind = Request::Kind::write;
      request.id = world.random().next() | 1;
      wire::append_patch(request.bytes,
                         {.offset = running().program->find_tag(name).region.offset,
                          .bytes = std::bit_cast<std::array<std::uint8_t, 4>>(number)});
    };
    return world.call(world.primary(0).value(), {0, prepare, 3s});
  }

  Outcome restore() {
    const auto prepare = [&](Request& request) {
      request.kind = Request::Kind::write;
      request.id = world.random().next() | 1;
      request.between_runs = true;
      for (const std::string task : {"A", "B", "D"}) {
        const Region stock = running().program->find_tag(task + ".Stock").region;
        wire::append_patch(request.bytes, {.offset = stock.offset, .bytes = Bytes(2 * stock.size)});
      }
    };
    return world.call(world.primary(0).value(), {0, prepare, 3s});
  }

  Outcome change(Duration patience = 3s) {
    for (const std::uint32_t host : {0, 1, 2}) {
      const auto offer = [&](Request& request) {
        request.kind = Request::Kind::offer;
        request.offered = programs_[1];
      };
      EXPECT_EQ(world.call(host, {0, offer, 1s}), Outcome::done);
    }
    const auto prepare = [&](Request& request) {
      request.kind = Request::Kind::write;
      request.id = programs_[1].id;
      request.edition = programs_[0].id;
      request.change = {programs_[1].id,
                        st::plan_online_change(*programs_[0].program, *programs_[1].program)};
    };
    const Outcome outcome = world.call(0, {0, prepare, patience});
    is_changed_ = outcome == Outcome::done;
    return outcome;
  }

 private:
  static inline const Shape kShape{.clients = 0};

  static Setup setup_of(const Programs& programs, std::uint64_t seed) {
    Setup setup = small_plant(kShape, seed);
    setup.programs = {{programs[0].program, programs[0].initial_image}};
    setup.other_programs = {{programs[1].program, programs[1].initial_image}};
    return setup;
  }
  [[nodiscard]] const Edition& running() const { return programs_[is_changed_ ? 1 : 0]; }

  const Programs& programs_;
  bool is_changed_ = false;
};

enum class Operation : std::uint8_t { change, backup, restore, shutdown };

/// Makes each operation at many slices of the runs.
void expect_whole_runs(const Programs& programs) {
  for (std::uint64_t seed = 0; seed < 32; ++seed) {
    const auto operation = static_cast<Operation>(seed % 4);
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Line line(programs, seed);
    line.run_periods(300 + line.world.random().next() % 300);
    if (operation == Operation::change) {
      ASSERT_EQ(line.change(), Outcome::done);
    } else if (operation == Operation::restore) {
      ASSERT_EQ(line.restore(), Outcome::done);
    } else if (operation == Operation::shutdown) {
      line.world.excuse_deadlines();
      ASSERT_TRUE(line.world.stop_cleanly());
      line.world.start_hosts();
      ASSERT_TRUE(line.becomes_healthy());
    }
    const Bytes backup = operation == Operation::backup ? line.read(true) : Bytes();
    line.run_periods(700);
    for (const std::string task : {"A", "B", "D"}) {
      if (!backup.empty()) {
        EXPECT_EQ(line.value(task + ".Stock", backup), -line.value(task + ".Shipped", backup));
      }
      EXPECT_EQ(line.value(task + ".Wrong"), 0) << task;
      EXPECT_GE(line.value(task + ".Runs"), 2) << task;
    }
    // Neither waits for a run of D: at most for those of tasks that are as quick as itself.
    EXPECT_LE(line.value("A.Longest"), 12);
    EXPECT_LE(line.value("B.Longest"), 45);
  }
}

TEST(RunBarrier, EachOperationAtAnySliceFindsWholeRunsAndHoldsUpNoQuickerTask) {
  expect_whole_runs(compile(kThreePaces));
}

TEST(RunBarrier, ThatHoldsForAProgramUnderTheLastReleasesRules) {
  expect_whole_runs(compile(kThreePaces, Level::k0_8));
}

TEST(RunBarrier, AndBesideEventTasksWhoseRunsOverlap) {
  const Programs programs = compile(kTwoEvents);
  expect_whole_runs(programs);
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Line line(programs, seed);
    line.run_periods(100 + seed);
    ASSERT_EQ(line.change(), Outcome::done);
    line.run_periods(100);
    const Bytes image = line.read(false);
    // No event is lost. The last one's run may be under way.
    EXPECT_EQ(-line.value("B.Stock", image), line.value("Scans", image) / 20) << seed;
  }
}

TEST(RunBarrier, EventTasksThatCannotBeHeldStopNoOtherTask) {
  const Programs programs = compile(kTwoEvents, Level::k0_8);
  Line line(programs, 1);
  line.run_periods(100);
  EXPECT_EQ(line.change(1s), Outcome::timed_out);
  EXPECT_LE(line.value("A.Longest"), 5);
}

/// Of 20 power cuts beside that task, those after which a run finds half of an earlier one.
int torn_by_power_cuts(std::string_view settings, int rounds, Level rules = kNewestLevel) {
  const Programs programs =
      compile(fmt::format("TASK T({}, SLICE := 1000); PROGRAM A WITH T : Mover(Rounds := {});",
                          settings, rounds),
              rules);
  int torn = 0;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Line line(programs, seed);
    line.run_periods(600 + line.world.random().next() % 300);
    const std::int32_t shipped = line.value("A.Shipped");
    line.world.excuse_deadlines();
    for (const std::uint32_t host : {0, 1, 2}) line.host(host).crash();
    line.world.start_hosts();
    line.world.run_for(3s);
    EXPECT_TRUE(line.world.resume(0));
    EXPECT_TRUE(line.becomes_healthy());
    line.run_periods(300);
    torn += line.value("A.Wrong") != 0 ? 1 : 0;
    EXPECT_GE(line.value("A.Shipped"), shipped - 5);
  }
  return torn;
}

TEST(RunBarrier, APowerCutFindsWholeRunsOfATaskThatRestsOftenEnough) {
  // The rules of 0.8 have no copy to go back to.
  EXPECT_EQ(torn_by_power_cuts("INTERVAL := T#100ms", 5500, Level::k0_8), 0);
  EXPECT_EQ(torn_by_power_cuts("CONTINUOUS := TRUE", 5500, Level::k0_8), 0);
}

TEST(RunBarrier, APowerCutFindsWholeRunsOfASlowerTask) {
  EXPECT_EQ(torn_by_power_cuts("INTERVAL := T#600ms", 32000), 0);
}

std::int32_t after_restart(Line& line, const Edition& edition, const std::string& name) {
  Bytes restarted = *edition.initial_image;
  st::warm_restart(*edition.program, *edition.program).apply(line.read(false), restarted, nullptr);
  return line.value(name, restarted);
}

TEST(RunBarrier, NoRestartBringsBackAPressThatARunBeganWith) {
  const Programs programs = compile(
      "TASK T(CONTINUOUS := TRUE, SLICE := 1000); PROGRAM A WITH T : Mover(Rounds := 1600);");
  const st::Program& program = *programs[0].program;
  constexpr std::uint32_t kBit = 30;
  const auto press = [&](Request& request) {
    request.kind = Request::Kind::write;
    request.id = 1;
    const std::uint32_t first = 8 * program.find_tag("A.Wrong").region.offset;
    request.presses = {{.bit = first + kBit, .value = 1, .momentary = 1}};
  };
  Line line(programs, 1);
  std::optional<Outcome> outcome;
  line.host(line.world.primary(0).value())
      .submit({0, press, 3s, [&](Outcome end, const Request& /*request*/) { outcome = end; }});
  for (int look = 0; look < 60; ++look) {
    EXPECT_EQ(after_restart(line, programs[0], "A.Wrong") >> kBit, 0) << look;
  }
  EXPECT_EQ(outcome, Outcome::done);
}

TEST(RunBarrier, NoPowerCutUndoesAWriteInTheMiddleOfARun) {
  const Programs programs = compile(
      "TASK T(INTERVAL := T#20s, SLICE := 1000); PROGRAM A WITH T : Mover(Rounds := 1000000);");
  // The first is what the run has made of it, so that write changes no byte.
  for (const std::int32_t stock : {-1, 500}) {
    Line line(programs, 1);
    line.run_periods(100);
    ASSERT_EQ(line.value("A.Stock"), -1);
    ASSERT_EQ(line.write("A.Stock", stock), Outcome::done);
    line.run_periods(500);
    line.world.excuse_deadlines();
    for (const std::uint32_t host : {0, 1, 2}) line.host(host).crash();
    line.world.start_hosts();
    line.world.run_for(3s);
    ASSERT_TRUE(line.world.resume(0));
    line.run_periods(500);
    // The next run has taken one more.
    EXPECT_EQ(line.value("A.Stock"), stock - 1);
  }
}

TEST(RunBarrier, NoRestartUndoesAForceInTheMiddleOfARun) {
  const Programs programs = compile(
      "TASK T(INTERVAL := T#20s, SLICE := 1000); PROGRAM A WITH T : Mover(Rounds := 1000000);");
  Line line(programs, 1);
  line.run_periods(100);
  ASSERT_EQ(after_restart(line, programs[0], "A.Stock"), 0);
  const auto force = [&](Request& request) {
    request.kind = Request::Kind::write;
    request.id = 1;
    request.force_command = replica::ForceCommand::set;
    request.force_entry = {programs[0].program->find_tag("A.Stock").region.offset, 4, 0xff, {77}};
  };
  ASSERT_EQ(line.world.call(line.world.primary(0).value(), {0, force, 3s}), Outcome::done);
  EXPECT_EQ(after_restart(line, programs[0], "A.Stock"), 77);
}

/// Its first run faults after 500 ms.
constexpr std::string_view kEndless =
    "TASK T(CONTINUOUS := TRUE, SLICE := 1000); PROGRAM A WITH T : Mover(Rounds := 1000000);";

TEST(RunBarrier, AChangeThatWaitsForARunUndoesItIfItFaults) {
  const Programs programs = compile(kEndless);
  Line line(programs, 1);
  line.judged = false;
  line.run_periods(20);
  ASSERT_EQ(line.value("A.Stock"), -1);
  ASSERT_EQ(line.change(), Outcome::done);
  EXPECT_EQ(line.value("A.Stock"), 0);
}

TEST(RunBarrier, AResumeThatUndoesARunIsTurnedAwayOnceThatWouldUndoMore) {
  const Programs programs = compile(kEndless);
  const st::Program& program = *programs[0].program;
  enum Between : std::uint8_t { nothing, earlier_write, write_in_its_scan, other_resume };
  for (const Between between : {nothing, earlier_write, write_in_its_scan, other_resume}) {
    Line line(programs, 1);
    line.judged = false;
    line.run_periods(300);
    std::uint64_t id = 0;
    const auto write = [&](Request& request) {
      request.kind = Request::Kind::write;
      request.id = ++id;
      wire::append_patch(request.bytes, {program.find_tag("A.Stock").region.offset, 1, Bytes{0}});
    };
    const auto resume = [&](Request& request) {
      write(request);
      request.command = replica::RunCommand::run;
      wire::append_patch(request.bytes, {st::run_copies_of(program)[0].offset, 0xff, Bytes{0}});
    };
    const std::uint32_t primary = line.world.primary(0).value();
    if (between == earlier_write) line.world.call(primary, {0, write, 3s});
    if (between == write_in_its_scan)
      line.host(primary).submit({0, write, 3s, [](Outcome /*end*/, const Request& /*request*/) {}});
    if (between == other_resume) line.world.call(primary, {0, resume, 3s});
    EXPECT_EQ(line.world.call(primary, {0, resume, 3s}),
              between == nothing ? Outcome::done : Outcome::not_primary)
        << int{between};
  }
}

TEST(LateScan, GivesAContinuousTaskNoSliceThoughNoTaskHasAnInterval) {
  const Programs programs = compile(
      "TASK T(CONTINUOUS := TRUE, SLICE := 1000); PROGRAM A WITH T : Mover(Rounds := 25000);",
      Level::k0_8);
  Line line(programs, 1);
  const auto hurried = [&] {
    const std::uint32_t record = st::sliced_tasks_of(*programs[0].program).front().record;
    return st::record_at(line.read(false), record).hurried;
  };
  line.read(true);
  line.run_periods(5);
  ASSERT_EQ(hurried(), 0U);
  line.world.excuse_deadlines();
  for (const std::uint32_t host : {0, 1, 2}) line.host(host).freeze(line.periods(3));
  line.run_periods(10);
  EXPECT_GT(hurried(), 0U);
}

TEST(RunBarrier, BackupsWithNoPauseBetweenThemStarveNoTask) {
  const Programs programs = compile(kThreePaces);
  Line line(programs, 1);
  line.run_periods(400);
  const Bytes first = line.read(true);
  Bytes last = first;
  while (line.value("Scans", last) < line.value("Scans", first) + 1000) last = line.read(true);
  const auto runs_of = [&](const std::string& task) {
    return line.value(task + ".Runs", last) - line.value(task + ".Runs", first);
  };
  EXPECT_GE(runs_of("A"), 150);
  EXPECT_GE(runs_of("B"), 60);
  EXPECT_GE(runs_of("D"), 3);
}

TEST(RunBarrier, ARunThatIsSpreadOverALongIntervalIsHurried) {
  const Programs programs = compile(kSpread);
  Line line(programs, 1);
  line.run_periods(4010);
  ASSERT_EQ(line.value("D.Stock") + line.value("D.Shipped"), -1);
  EXPECT_EQ(line.change(1s), Outcome::done);
}

}  // namespace
}  // namespace vplc::sim
