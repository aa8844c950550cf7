// A program in a slow task misses nothing that lasts one scan.
#include <cstring>

#include "st/carry_plan.hpp"
#include "st/logix_export.hpp"
#include "st/machine.hpp"

namespace vplc::st {
namespace {

const CompileOptions kCoupler{.input_events = {{.latched = {1}, .news = {10, 12}}}};

/// The slow one runs in every fourth scan, and before the quick one.
std::string two_tasks(std::string_view declarations, std::string_view eye,
                      std::string_view wires = "") {
  return fmt::format(
      "FUNCTION_BLOCK Gate VAR_OUTPUT Eye AT %I* : BOOL; END_VAR END_FUNCTION_BLOCK "
      "VAR_GLOBAL Raw AT %IB0 : USINT; Status AT %IB1 : BYTE; {} END_VAR {} CONFIGURATION C TASK "
      "T(INTERVAL := T#40ms); PROGRAM Slow WITH T : Main; PROGRAM Quick : Main; {} "
      "END_CONFIGURATION",
      declarations,
      program_of(
          "Pulses, Trips, Losses : CTU;",
          fmt::format("Pulses(CU := {}); Trips(CU := Status.2); Losses(CU := Status.4);", eye)),
      wires);
}

TEST(SlowTask, SeesEveryLatchedPulseByAnyName) {
  for (const std::string& source :
       {two_tasks("Eye AT %IX0.1 : BOOL;", "Eye"), two_tasks("", "Raw.1"),
        two_tasks("p : POINTER TO USINT := ADR(Raw);", "p^.1"),
        two_tasks("G : Gate;", "G.Eye", "VAR_CONFIG G.Eye AT %IX0.1 : BOOL; END_VAR")}) {
    Machine machine(source, kCoupler);
    EXPECT_EQ(machine.trace("Raw", "0 2 0 2 0 2 0", "Quick.Pulses.CV"), "0 1 1 2 2 3 3");
    machine.scan(24);
    EXPECT_EQ(machine.get_all("Slow.Pulses.CV Quick.Pulses.CV Raw"), "3 3 0") << source;
  }
}

TEST(SlowTask, OfEveryKindSeesEachPulseAndTripHoweverItReadsThem) {
  for (const std::string_view task : {"CONTINUOUS := TRUE, SLICE := 900", "INTERVAL := T#40ms",
                                      "INTERVAL := T#40ms, SINGLE := Never"}) {
    for (const std::string_view eye : {"Eye", "Beside^.1"}) {
      Machine machine(
          fmt::format("VAR_GLOBAL Eye AT %IX2.1 : BOOL; Status AT %IB1 : BYTE; Never : BOOL; "
                      "END_VAR {} CONFIGURATION C TASK T({}); PROGRAM Slow WITH T : Main; "
                      "END_CONFIGURATION",
                      program_of("Pulses, Trips : CTU; i, Sum : DINT; Beside : POINTER TO BYTE;",
                                 fmt::format("Beside := ADR(Status) + 1; Pulses(CU := {}); Trips("
                                             "CU := Status.2); FOR i := 1 TO 900 DO Sum := i; "
                                             "END_FOR;",
                                             eye)),
                      task),
          {.input_events = {{.latched = {17}, .news = {10, 12}}}});
      EXPECT_TRUE(machine.program().has_slow_tasks());
      for (int count = 0; count < 5; ++count) {
        machine.trace("Eye", "1 0", "Eye");
        machine.trace("Status", "4 0", "Eye");
        machine.scan(19);
      }
      EXPECT_EQ(machine.get_all("Slow.Pulses.CV Slow.Trips.CV"), "5 5") << task << ", " << eye;
    }
  }
}

TEST(SlowTask, SeesThePulsesOfALogixTag) {
  CompileOptions options = kCoupler;
  options.dialect.wired_tags = {{"In.5", "%IX0.1"}};
  Machine machine(
      l5x::Project{.tags = l5x::tags("In:DINT n:COUNTER"),
                   .routines = l5x::ladder({"NOP()"}),
                   .other_programs = "<Program Name='Q' MainRoutineName='Main'><Routines>" +
                                     l5x::ladder({"XIC(In.5)CTU(n,?,?)"}) + "</Routines></Program>",
                   .other_tasks = "<Task Name='S' Type='PERIODIC' Rate='40'><ScheduledPrograms>"
                                  "<ScheduledProgram Name='Q'/></ScheduledPrograms></Task>"}
          .text(),
      options);
  machine.trace("%IX0.1", "0 1 0 1 0", "n.ACC");
  machine.scan(16);
  EXPECT_EQ(machine.get("n.ACC"), "2");
}

TEST(SlowTask, SeesEachTripOnce) {
  Machine machine(two_tasks("", "FALSE"), kCoupler);
  for (int trips = 0; trips < 3; ++trips) {
    machine.trace("Status", "0 20 0", "Raw");
    machine.scan(9);
  }
  EXPECT_EQ(machine.get_all("Slow.Trips.CV Slow.Losses.CV Quick.Trips.CV"), "3 3 3");
}

TEST(SlowTask, IsToldOfAFullQueueOnlyIfItReadsThatInput) {
  for (const bool reads_it : {true, false}) {
    Machine machine(two_tasks("", reads_it ? "Raw.1" : "Raw.2"), kCoupler);
    std::uint32_t lost = 0;
    for (int scan = 0; scan < 400 && lost == 0; ++scan) {
      machine.trace("Raw", scan % 2 == 0 ? "2" : "0", "Raw");
      std::memcpy(&lost, &machine.image()[kLostPulseAt], sizeof lost);
    }
    machine.scan(4);
    EXPECT_EQ(lost, reads_it ? 2 : 0);
    EXPECT_EQ(machine.get_all("Slow.Losses.CV Quick.Losses.CV"), reads_it ? "1 0" : "0 0");
  }
}

TEST(SlowTask, KeepsItsQueueThroughAnOnlineChange) {
  Machine before(two_tasks("", "Raw.1"), kCoupler);
  Machine after(two_tasks("More : LINT;", "Raw.1"), kCoupler);
  before.trace("Raw", "0 2 0 2 0 2 0", "Raw");
  const CarryPlan plan = plan_online_change(before.program(), after.program());
  plan.apply(before.image(), after.image(), nullptr);
  after.scan(24);
  EXPECT_EQ(after.get("Slow.Pulses.CV"), "3");
}

}  // namespace
}  // namespace vplc::st
