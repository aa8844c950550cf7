// Tasks that run in slices, and event tasks. A Machine is taken over after every scan.
#include "st/carry_plan.hpp"
#include "st/logix_export.hpp"
#include "st/machine.hpp"
#include "st/prescan.hpp"
#include "st/task_runs.hpp"
#include "st/translate.hpp"

namespace vplc::st {
namespace {

using testing::HasSubstr;

/// `Slow` runs Main, after `Quick`, which runs in every scan.
std::string two_tasks(std::string_view units, std::string_view settings,
                      std::string_view quick = "", std::string_view more = "") {
  return fmt::format(
      "{}\nPROGRAM Often VAR Scans : DINT; END_VAR Scans := Scans + 1; {} END_PROGRAM "
      "CONFIGURATION C TASK F(PRIORITY := 1); TASK T({}, PRIORITY := 2); "
      "PROGRAM Quick WITH F : Often; PROGRAM Slow WITH T : Main; {} END_CONFIGURATION",
      units, quick, settings, more);
}

constexpr std::string_view kSliced = "INTERVAL := T#1s, SLICE := 1000";

/// Takes about eight slices.
std::string around_work(std::string_view variables, std::string_view before,
                        std::string_view after) {
  return program_of(
      fmt::format("i, Sum, Runs : DINT; {}", variables),
      fmt::format("{} FOR i := 1 TO 1000 DO Sum := Sum + i; END_FOR; {} Runs := Runs + 1;", before,
                  after));
}

bool is_mid_run(Machine& machine) {
  return has_run_flag(machine.image(), kMidRun);
}

/// Returns the scans that it took.
int finish_run(Machine& machine) {
  int scans = 0;
  do {
    EXPECT_EQ(machine.scan(), "");
  } while (++scans < 100'000 && is_mid_run(machine));
  return scans;
}

TEST(TaskSlices, ALongRunIsSpreadOverScansAndKeepsItsInterval) {
  Machine machine(two_tasks(around_work("", "", ""), kSliced));
  const int scans = finish_run(machine);
  EXPECT_THAT(scans, testing::AllOf(testing::Gt(4), testing::Lt(12)));
  EXPECT_EQ(machine.get_all("Slow.Sum Slow.Runs Quick.Scans"), fmt::format("500500 1 {}", scans));
  machine.scan(100 - scans);
  EXPECT_FALSE(is_mid_run(machine));
  EXPECT_EQ(finish_run(machine), scans);
  EXPECT_EQ(machine.get("Slow.Runs"), "2");
}

TEST(TaskSlices, ARunThatFitsEndsInItsScan) {
  const std::string units = program_of("i, Sum : DINT; n : DINT := 1000; Out AT %QD0 : DINT;",
                                       "FOR i := 1 TO n DO Sum := Sum + i; END_FOR; Out := Sum;");
  Machine machine(two_tasks(units, "INTERVAL := T#100ms"));
  EXPECT_EQ(finish_run(machine), 1);
  EXPECT_EQ(machine.get("Slow.Out"), "500500");
  EXPECT_FALSE(has_run_flag(machine.image(), kRanSlice));
}

TEST(TaskSlices, TasksShareAScansWorkByPriorityAndNoneStarves) {
  Machine machine(
      two_tasks(program_of("i : DINT;", "WHILE TRUE DO i := i + 1; END_WHILE;"), "INTERVAL := T#1s",
                "", "TASK Rest(CONTINUOUS := TRUE); PROGRAM Last WITH Rest : Main;"),
      {.period = std::chrono::milliseconds(1)});
  machine.scan(4);
  EXPECT_NEAR(std::stod(machine.get("Slow.i")) / std::stod(machine.get("Last.i")), 8, 0.01);
}

TEST(TaskSlices, OnceItsWorkIsKnownARunIsSpreadOverItsInterval) {
  const std::string units = program_of("i, Sum : DINT; n : DINT := 80000;",
                                       "FOR i := 1 TO n DO Sum := Sum + i; END_FOR;");
  Machine machine(two_tasks(units, "INTERVAL := T#1600us"),
                  {.period = std::chrono::microseconds(100)});
  const auto slices_for = [&](std::string_view rounds) {
    machine.set("Slow.n", rounds);
    const int slices = finish_run(machine);
    machine.scan(16 - slices);
    return slices;
  };
  EXPECT_EQ(slices_for("80000"), 4);
  EXPECT_EQ(slices_for("80000"), 14);
  EXPECT_EQ(slices_for("10"), 1);
  EXPECT_EQ(slices_for("110000"), 16);
  EXPECT_EQ(slices_for("110000"), 14);
}

std::string scan_late(Machine& machine) {
  machine.image()[late_mark_of(machine.program()).value()] = 1;
  return machine.scan();
}

TEST(TaskSlices, ALateScanGivesALongRunOneRoundAndAShortOneAll) {
  const std::string units = program_of("i, Sum : DINT; n : DINT := 10;",
                                       "Sum := 0; FOR i := 1 TO n DO Sum := Sum + 1; END_FOR;");
  Machine machine(two_tasks(units, "CONTINUOUS := TRUE, SLICE := 1000"));
  machine.scan();
  scan_late(machine);
  EXPECT_FALSE(is_mid_run(machine));
  machine.set("Slow.n", "1000");
  machine.scan();
  const int before = std::stoi(machine.get("Slow.Sum"));
  scan_late(machine);
  EXPECT_EQ(std::stoi(machine.get("Slow.Sum")), before + 1);
  EXPECT_LT(finish_run(machine), 12);
  EXPECT_EQ(machine.get("Slow.Sum"), "1000");
  scan_late(machine);
  EXPECT_TRUE(is_mid_run(machine));
  EXPECT_EQ(machine.get("Slow.Sum"), "1000");  // It has paused at its start.
}

TEST(TaskSlices, LateScansBringNoRunNearerToItsFault) {
  Machine machine(
      two_tasks(program_of("", "WHILE TRUE DO ; END_WHILE;"), "INTERVAL := T#100ms, SLICE := 99"));
  for (int slice = 0; slice < 59; ++slice) {
    ASSERT_EQ(machine.scan(), "");
    ASSERT_EQ(scan_late(machine), "");
  }
  EXPECT_EQ(machine.scan(), "");
  EXPECT_THAT(machine.scan(), HasSubstr("has not ended after 60 periods"));
}

TEST(TaskSlices, TheRulesOfTheLastReleaseHaveNone) {
  const CompileOptions old{.dialect = {.rules = Level::k0_7}};
  const std::string units =
      program_of("i, Sum : DINT;", "FOR i := 1 TO 9000000 DO Sum := Sum + i; END_FOR;");
  EXPECT_THAT(Machine(two_tasks(units, "INTERVAL := T#1s"), old).scan(), HasSubstr("budget"));
  Machine machine(two_tasks(units, "INTERVAL := T#1s"));
  EXPECT_GT(finish_run(machine), 1);
  EXPECT_THAT(errors_of(two_tasks(units, kSliced), old), HasSubstr("SLICE needs level 0.8"));
}

constexpr std::string_view kEveryConstruct = R"(
TYPE Pair : STRUCT a : ARRAY[0..3] OF DINT; END_STRUCT END_TYPE
VAR_GLOBAL Big : ARRAY[0..2999] OF DINT; Cells : ARRAY[0..99] OF Cell; END_VAR
INTERFACE Worker METHOD Work : DINT VAR_INPUT n : DINT; END_VAR END_METHOD
  METHOD Say : STRING VAR_INPUT word : STRING; list : Pair; END_VAR END_METHOD END_INTERFACE
FUNCTION Spin : DINT VAR_INPUT n : DINT; END_VAR VAR i : DINT; END_VAR
  WHILE TRUE DO i := i + 1; IF i MOD 3 = 0 THEN CONTINUE; END_IF;
    Spin := Spin * 7 + i; IF i > n THEN RETURN; END_IF; END_WHILE;
END_FUNCTION
FUNCTION Fill : DINT VAR_IN_OUT list : ARRAY[*] OF DINT; last : DINT; END_VAR VAR i : DINT; END_VAR
  FOR i := LOWER_BOUND(list, 1) TO UPPER_BOUND(list, 1) BY 97 DO list[i] := Spin(i MOD 5); last := i; END_FOR;
  Fill := last;
END_FUNCTION
FUNCTION Repeated : STRING VAR_INPUT word : STRING; n : DINT; END_VAR VAR_OUTPUT size : DINT; END_VAR
  REPEAT Repeated := CONCAT(Repeated, word); n := n - 1; UNTIL n <= 0 END_REPEAT;
  size := LEN(Repeated);
END_FUNCTION
FUNCTION_BLOCK Cell IMPLEMENTS Worker VAR Total : DINT; END_VAR
  METHOD Work : DINT VAR_INPUT n : DINT; END_VAR VAR own : DINT; r : REFERENCE TO DINT; END_VAR
    r REF= own; WHILE n > 0 DO n := n - 1; r := r + n; Total := Total + own; END_WHILE; Work := own;
  END_METHOD
  METHOD Say : STRING VAR_INPUT word : STRING; list : Pair; END_VAR
    Say := Repeated(word, list.a[1] MOD 3 + 1);
  END_METHOD
END_FUNCTION_BLOCK
PROGRAM Main
VAR i, j, k, a, b, c, d, e : DINT; x : LREAL; s, u : STRING; m : ARRAY[0..999] OF INT; w : Worker; p, q : Pair; END_VAR
VAR_TEMP t : ARRAY[0..9] OF DINT; END_VAR
  FOR i := 0 TO 9 DO t[i] := Spin(i) + Spin(i + 1) * i; END_FOR;
  FOR i := 9 TO 0 BY -1 DO a := a * 3 + t[i]; END_FOR;
  k := 2000;
  b := Fill(Big, Big[k + 1]);
  s := CONCAT(LEFT(DINT_TO_STRING(a), 2), Repeated(CONCAT('a', DINT_TO_STRING(b)), 4, size => c));
  FOR i := 0 TO 99 BY 33 DO w := Cells[i]; d := d + w.Work(5) + Cells[99 - i].Work(3); END_FOR;
  q.a[1] := 11;
  u := w.Say(CONCAT(s, '!'), SEL(CONCAT(s, 'x') > '-', p, q));
  FOR i := 0 TO 999 BY 3 DO
    IF i MOD 7 = 0 THEN CONTINUE; ELSIF i > 900 THEN EXIT; END_IF;
    FOR j := 2 TO 0 BY -1 DO m[i + j] := DINT_TO_INT(i - j); END_FOR;
  END_FOR;
  FOR i := 0 TO 5 DO
    CASE Spin(i) MOD 3 OF
      0: e := e + SEL(i > 2, Spin(4), Spin(6));
      1: FOR j := 0 TO 9 DO IF Spin(j) > 50 THEN EXIT; END_IF; x := x * 1.5 + SIN(j); END_FOR;
    ELSE e := e + Spin(EN := i > 1, n := 3);
    END_CASE;
    p := SEL(Spin(2) > i, p, q);
  END_FOR;
  {}
END_PROGRAM)";

TEST(TaskSlices, ARunMayPauseAnywhereAndGivesTheSameResults) {
  std::string divided;
  for (int count = 0; count < 150; ++count)
    divided += "IF Spin(2) <> e THEN e := e * 3 + Spin(1); END_IF;";
  const std::string tags =
      "Slow.a Slow.b Slow.c Slow.d Slow.e Slow.x Slow.s Slow.u Slow.m Slow.p Big Cells";
  // With the larger slice, loops run in batches.
  for (const auto& [ending, slice] : {std::pair(std::string(), 1), {"", 150}, {divided, 1}}) {
    const std::string units = fmt::format(fmt::runtime(kEveryConstruct), ending);
    // The quick task uses the same functions, and so the same scratch space.
    const std::string quick = "Scans := LEN(Repeated('zz', 3)) + Spin(3);";
    Machine whole(two_tasks(units, "INTERVAL := T#100s", quick),
                  {.dialect = {.rules = Level::k0_7}});
    ASSERT_EQ(whole.scan(), "");
    Machine sliced(two_tasks(units, fmt::format("INTERVAL := T#100s, SLICE := {}", slice), quick));
    EXPECT_GT(finish_run(sliced), slice == 1 ? 1000 : 100);
    EXPECT_EQ(sliced.get_all(tags), whole.get_all(tags));
  }
}

TEST(TaskSlices, ARunSeesOneInputImageAndSharedVariablesAsTheyAre) {
  const std::string units =
      "VAR_GLOBAL In AT %IW0 : INT; Shared, QuickSaw : INT; END_VAR " +
      around_work("Wired AT %I* : INT; a, b, c : INT;", "", "a := In; b := Wired; c := Shared;");
  Machine machine(
      two_tasks(units, kSliced, "QuickSaw := In;", "VAR_CONFIG Slow.Wired AT %IW2 : INT; END_VAR"));
  const auto set_all = [&](std::string_view value) {
    for (const char* tag : {"In", "%IW2", "Shared"}) machine.set(tag, value);
  };
  set_all("1");
  machine.scan();
  set_all("2");
  finish_run(machine);
  EXPECT_EQ(machine.get_all("Slow.a Slow.b Slow.c QuickSaw In Slow.Wired"), "1 1 2 2 2 2");
}

TEST(TaskSlices, ItsOutputsAppearTogetherAtItsEndAndThoseOfOthersAtOnce) {
  const std::string units =
      "VAR_GLOBAL Lamp AT %QX0.0 : BOOL; Blink AT %QX0.1 : BOOL; Speed AT %QW2 : INT; END_VAR " +
      around_work("Wired AT %Q* : INT; Back : INT;", "Lamp := TRUE; Speed := 1; Wired := 7;",
                  "Back := Speed;");
  Machine machine(two_tasks(units, kSliced,
                            "Blink := NOT Blink; IF Scans = 3 THEN Speed := 256; END_IF;",
                            "VAR_CONFIG Slow.Wired AT %QW4 : INT; END_VAR"));
  EXPECT_EQ(machine.trace("Quick.Scans", "0 0 0 2", "Blink"), "1 0 1 0");
  EXPECT_EQ(machine.get_all("Lamp Speed %QW4"), "FALSE 256 0");
  const bool blink = finish_run(machine) % 2 != 0;
  EXPECT_EQ(machine.get_all("Lamp Speed %QW4 Slow.Back"), "TRUE 1 7 1");
  EXPECT_EQ(machine.get("Blink"), blink ? "TRUE" : "FALSE");
}

TEST(TaskSlices, EachProgramOfATaskSeesEveryLatchedPulseAndTrip) {
  const std::string units =
      "VAR_GLOBAL Raw AT %IB0 : USINT; Status AT %IB1 : BYTE; END_VAR " +
      around_work("Pulses, Trips : CTU;", "", "Pulses(CU := Raw.1); Trips(CU := Status.2);");
  Machine machine(
      two_tasks(units, "INTERVAL := T#300ms, SLICE := 1000", "", "PROGRAM Next WITH T : Main;"),
      {.input_events = {{.latched = {1}, .news = {10, 12}}}});
  machine.trace("Raw", "0 2 0 2 0 2 0", "Raw");
  for (int trips = 0; trips < 3; ++trips) {
    machine.trace("Status", "4 0", "Raw");
    machine.scan(95);
  }
  EXPECT_EQ(machine.get_all("Slow.Pulses.CV Next.Pulses.CV Slow.Trips.CV Next.Trips.CV Raw Status"),
            "3 3 3 3 0 0");
}

TEST(TaskSlices, AnOverrunIsNamedAndTheNextRunFollowsAtOnce) {
  Machine machine(two_tasks(around_work("", "", ""), "INTERVAL := T#50ms, SLICE := 1000"));
  machine.scan(5);
  EXPECT_FALSE(has_run_flag(machine.image(), kOverran));
  machine.scan();
  ASSERT_TRUE(has_run_flag(machine.image(), kOverran));
  EXPECT_EQ(task_name(machine.program(), overrun_task(machine.program(), machine.image())), "T");
  finish_run(machine);
  machine.scan();
  EXPECT_TRUE(is_mid_run(machine));
}

TEST(TaskSlices, ARunThatNeverEndsIsAFault) {
  Machine machine(
      two_tasks(program_of("", "WHILE TRUE DO ; END_WHILE;"), "INTERVAL := T#100ms, SLICE := 99"));
  EXPECT_EQ(machine.scan(60), "");
  EXPECT_THAT(machine.scan(), HasSubstr("a run of task T has not ended after 60 periods"));
}

TEST(TaskSlices, ARunThatIsGivenUpLeavesItsOutputsAsTheyWere) {
  Machine machine(two_tasks(around_work("Out AT %QB0 : USINT;", "Out := Out + 1;", ""), kSliced));
  machine.scan(2);
  machine.image()[kRunFlagsAt] &= ~kMidRun;
  machine.scan(98);
  EXPECT_EQ(machine.get_all("Slow.Out Slow.Runs"), "0 0");
  finish_run(machine);
  EXPECT_EQ(machine.get_all("Slow.Out Slow.Runs"), "1 1");
}

TEST(TaskSlices, AChangeOfAStoppedProgramGivesItsRunUp) {
  Machine before(two_tasks(around_work("", "", ""), "CONTINUOUS := TRUE, SLICE := 1000"));
  before.scan(2);
  // Its variables lie as they did, but its code has other places to resume at.
  Machine after(two_tasks(around_work("", "Sum := 0; WHILE Sum < 0 DO ; END_WHILE;", ""),
                          "CONTINUOUS := TRUE, SLICE := 1000"));
  plan_online_change(before.program(), after.program())
      .apply(before.image(), after.image(), nullptr);
  finish_run(after);
  EXPECT_EQ(after.get_all("Slow.Sum Slow.Runs"), "500500 1");
}

TEST(TaskSlices, TheDescriptionMayGiveTheSliceThatAFileCannot) {
  const std::string text =
      l5x::Project{.tags = l5x::tags("i,Sum:DINT"),
                   .routines = l5x::structured("FOR i := 1 TO 1000 DO Sum := Sum + 1; END_FOR;")}
          .text();
  Machine whole(text);
  EXPECT_EQ(finish_run(whole), 1);
  Machine sliced(text, {.dialect = {.slices = {{"t", 1000}}}});
  EXPECT_GT(finish_run(sliced), 4);
  EXPECT_EQ(sliced.get("Sum"), "1000");
  for (const std::string& source : {text, program_of("", "")}) {
    EXPECT_THAT(errors_of(source, {.dialect = {.slices = {{"Other", 1000}}}}),
                HasSubstr("a slice is given for 'Other', but no such task runs"));
  }
}

TEST(TaskSlices, TheContinuousTaskOfLogixPausesExceptBetweenUidAndUie) {
  const auto machine_for = [](const std::string& before, const std::string& after) {
    return Machine(
        l5x::Project{
            .tags = l5x::tags("i,Sum,Runs,Firsts,Ticks,In,Out:DINT"),
            .routines =
                l5x::structured("Out := Out + 1;\n" + before +
                                "FOR i := 1 TO 100000 DO Sum := Sum + 1; END_FOR;\n" + after +
                                "IF S:FS THEN Firsts := In; END_IF; Runs := Runs + 1;"),
            .other_programs = "<Program Name='Q' MainRoutineName='Main'><Routines>" +
                              l5x::ladder({"ADD(Ticks,1,Ticks)"}) + "</Routines></Program>",
            .other_tasks = "<Task Name='S' Type='PERIODIC' Rate='0.1'><ScheduledPrograms>"
                           "<ScheduledProgram Name='Q'/></ScheduledPrograms></Task>"}
            .text(),
        {.period = std::chrono::microseconds(100),
         .dialect = {.wired_tags = {{"In", "%ID0"}, {"Out", "%QD0"}}}});
  };
  Machine machine = machine_for("", "");
  machine.set("%ID0", "5");
  machine.scan();
  machine.set("%ID0", "6");
  EXPECT_EQ(machine.get("%QD0"), "0");
  const int scans = 1 + finish_run(machine);
  EXPECT_GT(scans, 4);
  EXPECT_EQ(machine.get_all("Runs Firsts Ticks %QD0"), fmt::format("1 5 {} 1", scans));
  EXPECT_EQ(finish_run(machine), scans);
  EXPECT_FALSE(has_run_flag(machine.image(), kOverran));
  // A start after a stop asks for a prescan.
  machine.scan(2);
  machine.set(kPrescanned, "FALSE");
  EXPECT_EQ(finish_run(machine), scans);
  EXPECT_EQ(machine.get_all("Runs Firsts"), "3 6");
  Machine held = machine_for("UID();\n", "UIE();\n");
  EXPECT_EQ(finish_run(held), 1);
}

TEST(TaskSlices, ARunChangesOnlyTheBitsOfANumberThatItAssigns) {
  struct Way {
    std::string_view variables;
    std::string_view code;
  };
  const std::string helpers =
      "VAR_GLOBAL Card AT %QW0 : INT; END_VAR FUNCTION Light VAR_IN_OUT w : INT; END_VAR w.0 := "
      "TRUE; "
      "END_FUNCTION ";
  for (const auto& [variables, code] : {Way{"", "Card.0 := TRUE;"},
                                        {"", "Card := Card OR 1;"},
                                        {"", "%QX0.0 := TRUE;"},
                                        {"Lamp AT %QX0.0 : BOOL;", "Lamp := TRUE;"},
                                        {"Low AT %QB0 : USINT;", "Low := 1;"},
                                        {"Same AT %QW0 : INT;", "Same.0 := TRUE;"},
                                        {"", "Light(Card);"},
                                        {"p : POINTER TO BYTE;", "p := ADR(Card); p^ := 1;"},
                                        {"Wired AT %Q* : INT;", "Wired.0 := TRUE;"}}) {
    const bool is_wired = variables.starts_with("Wired");
    Machine machine(two_tasks(helpers + around_work(variables, code, ""), kSliced, "",
                              is_wired ? "VAR_CONFIG Slow.Wired AT %QW2 : INT; END_VAR" : ""));
    const std::string card = is_wired ? "Slow.Wired" : "Card";
    machine.scan(2);
    machine.set(card, "512");
    finish_run(machine);
    EXPECT_EQ(machine.get(card), "513") << code;
  }
}

TEST(TaskSlices, NorDoesItTurnOnAPointOfALogixCardThatAnotherHasTurnedOff) {
  for (const char* code : {"Card.0 := 1;", "Card.[Sum AND 0] := 1;"}) {
    Machine machine(
        l5x::Project{.tags = l5x::tags("i,Sum,Card:DINT"),
                     .routines = l5x::structured(
                         code + std::string("FOR i := 1 TO 1000 DO Sum := Sum + 1; END_FOR;"))}
            .text(),
        {.dialect = {.wired_tags = {{"Card", "%QD0"}}, .slices = {{"T", 1000}}}});
    machine.set("Card", "2");
    machine.scan(2);
    machine.set("Card", "0");
    finish_run(machine);
    EXPECT_EQ(machine.get_all("Card %QD0"), "1 1") << code;
  }
}

TEST(TaskSlices, ANumberWhoseBitsAreOnlyTestedStaysWhole) {
  for (const std::string test : {"Odd := Speed.0;", "Odd := (Speed AND 1) = 1;",
                                 "IF NOT Speed.15 THEN Odd := TRUE; END_IF;"}) {
    Machine machine(two_tasks("VAR_GLOBAL Speed AT %QW0 : INT; END_VAR " +
                                  around_work("Odd : BOOL;", test + "Speed := 256;", ""),
                              kSliced));
    machine.scan(2);
    machine.set("Speed", "255");
    finish_run(machine);
    EXPECT_EQ(machine.get("Speed"), "256") << test;
  }
}

TEST(TaskSlices, ARunThatFitsItsSliceIsNotCutByTheStepBudget) {
  Machine machine(
      two_tasks(program_of("i, Sum : DINT;", "FOR i := 1 TO 1500000 DO Sum := Sum + 1; END_FOR;"),
                "INTERVAL := T#1s"));
  finish_run(machine);
  EXPECT_EQ(machine.get("Slow.Sum"), "1500000");
}

TEST(TaskSlices, AUnitWithManyLocalsAndLoopsNeedsLittleMoreCodeForItsPauses) {
  std::string locals;
  std::string loops;
  for (int at = 0; at < 100; ++at) {
    locals += fmt::format("v{} : DINT := {};", at, at);
    if (at % 3 == 0)
      loops +=
          fmt::format("WHILE v{0} < n DO v{0} := v{0} + 1; F := F + v{1}; END_WHILE;", at, at / 2);
  }
  const std::string units =
      fmt::format("FUNCTION F : DINT VAR_INPUT n : DINT; END_VAR VAR {} END_VAR {} END_FUNCTION ",
                  locals, loops) +
      program_of("Sum : DINT;", "Sum := F(300);");
  const auto code_bytes = [&](std::string_view settings) {
    const CProgram code = translate({{"main.st", two_tasks(units, settings)}}, {}).emitted.code;
    return fmt::format("{}", fmt::join(code.units, "")).size();
  };
  const std::string_view quick = "INTERVAL := T#10ms";
  ASSERT_LT(code_bytes(kSliced), 3 * code_bytes(quick));
  Machine whole(two_tasks(units, quick));
  whole.scan();
  Machine sliced(two_tasks(units, kSliced));
  EXPECT_GT(finish_run(sliced), 20);
  EXPECT_EQ(sliced.get("Slow.Sum"), whole.get("Slow.Sum"));
}

TEST(TaskSlices, AHeldStretchHasTheWholeStepBudgetWhereverItBegins) {
  const auto fault_of = [](int rounds) {
    std::string round;
    for (int count = 0; count < 20; ++count) round += "Sum := Sum * 3 + i;";
    return Machine(
               l5x::Project{.tags = l5x::tags("i,Sum:DINT"),
                            .routines = l5x::structured(fmt::format(
                                "UID(); FOR i := 1 TO {} DO {} END_FOR; UIE();", rounds, round))}
                   .text(),
               {.step_budget = 10'000, .dialect = {.slices = {{"T", 1000}}}})
        .scan(3);
  };
  EXPECT_EQ(fault_of(9000), "");
  EXPECT_THAT(fault_of(900'000), HasSubstr("between UID and UIE"));
}

std::string event_task(std::string_view settings) {
  return two_tasks("VAR_GLOBAL Go : BOOL; END_VAR " + around_work("", "", ""), settings);
}

TEST(EventTask, RunsOnceAtEachRisingEdge) {
  EXPECT_EQ(Machine(event_task("SINGLE := Go")).trace("Go", "0 1 1 0 0 1 0", "Slow.Runs"),
            "0 1 1 1 1 2 2");
}

TEST(EventTask, WithAnIntervalItAlsoRunsWhileItsEventIsFalse) {
  EXPECT_EQ(Machine(event_task("SINGLE := Go, INTERVAL := T#20ms"))
                .trace("Go", "0 0 0 1 1 1 1 0 0", "Slow.Runs"),
            "1 1 2 3 3 3 3 3 4");
}

TEST(EventTask, AnEdgeDuringItsRunIsAnOverrunAndGetsTheNextRun) {
  Machine machine(event_task("SINGLE := Go, SLICE := 1000"));
  machine.trace("Go", "1 0 1", "Slow.Runs");
  EXPECT_TRUE(has_run_flag(machine.image(), kOverran));
  finish_run(machine);
  EXPECT_EQ(machine.get("Slow.Runs"), "1");
  finish_run(machine);
  EXPECT_EQ(machine.get("Slow.Runs"), "2");
}

TEST(EventTask, ADeployMakesNoEdge) {
  Machine before(event_task("SINGLE := Go"));
  before.trace("Go", "1 1", "Slow.Runs");
  Machine after("VAR_GLOBAL Added : LINT; END_VAR " + event_task("SINGLE := Go"));
  plan_online_change(before.program(), after.program())
      .apply(before.image(), after.image(), nullptr);
  EXPECT_EQ(after.trace("Go", "1 0 1", "Slow.Runs"), "1 1 2");
}

std::string replaced(std::string text, std::string_view from, std::string_view to) {
  for (std::size_t at = 0; (at = text.find(from, at)) != std::string::npos; at += to.size())
    text.replace(at, from.size(), to);
  return text;
}

std::string renamed(const std::string& source) {
  return replaced(replaced(source, "TASK T(", "TASK U("), "WITH T ", "WITH U ");
}

TEST(EventTask, NorDoesOneThatRenamesOrAddsTheTaskOrGivesItAnotherEvent) {
  const std::string more = "VAR_GLOBAL Other : BOOL := TRUE; END_VAR ";
  for (const auto& [from, to] :
       {std::pair(event_task("SINGLE := Go"), renamed(event_task("SINGLE := Go"))),
        {event_task("INTERVAL := T#1h"), event_task("SINGLE := Go")},
        {event_task("INTERVAL := T#1h"), event_task("SINGLE := Go AND Other")},
        {event_task("SINGLE := NOT Other"), event_task("SINGLE := Go")}}) {
    Machine before(more + from);
    before.trace("Go", "1 1", "Slow.Runs");
    before.set("Slow.Runs", "0");
    Machine after(more + to);
    plan_online_change(before.program(), after.program())
        .apply(before.image(), after.image(), nullptr);
    EXPECT_EQ(after.trace("Go", "1 0 1", "Slow.Runs"), "0 0 1") << to;
  }
}

/// Scans once for each value of Go, while a host holds the long tasks back.
void scan_held(Machine& machine, std::initializer_list<const char*> values) {
  for (const char* value : values) {
    machine.set("Go", value);
    machine.image()[kRunFlagsAt] |= kWindDown;
    EXPECT_EQ(machine.scan(), "");
  }
}

TEST(EventTask, AnEventThatIsHeldBackGetsItsRunAfterTheChange) {
  const std::string sliced = event_task("SINGLE := Go, SLICE := 1000");
  for (const std::string& next : {sliced, renamed(sliced), event_task("SINGLE := Go")}) {
    Machine before(sliced);
    before.set("Go", "1");
    finish_run(before);
    scan_held(before, {"0", "1", "0"});
    ASSERT_FALSE(is_mid_run(before));
    Machine after("VAR_GLOBAL Added : LINT; END_VAR " + next);
    plan_online_change(before.program(), after.program())
        .apply(before.image(), after.image(), nullptr);
    after.scan(40);
    EXPECT_EQ(after.get("Slow.Runs"), "2");
  }
}

TEST(EventTask, IsHeldBackOnlyUntilItsNextEvent) {
  Machine machine(event_task("SINGLE := Go, SLICE := 1000"));
  machine.set("Go", "1");
  finish_run(machine);
  scan_held(machine, {"0", "1", "0", "1"});
  EXPECT_TRUE(is_mid_run(machine));
  machine.scan(40);
  EXPECT_EQ(machine.get("Slow.Runs"), "3");
}

TEST(EventTask, SettingsThatCannotWorkAreRefused) {
  for (const auto& [settings, message] :
       {std::pair("SINGLE := TRUE", "is a BOOL variable"),
        {"SINGLE := Gone", "Gone"},
        {"SLICE := 5", "due in every scan"},
        {"SINGLE := Go, SLICE := 0", "at least one"},
        {"SINGLE := Go, CONTINUOUS := TRUE", "neither an INTERVAL nor a SINGLE"}})
    EXPECT_THAT(errors_of(event_task(settings)), HasSubstr(message));
}

}  // namespace
}  // namespace vplc::st
