// What the compiler and the plant make of axes.
#include "base/file.hpp"
#include "listing/listing.hpp"
#include "motion/rig.hpp"
#include "plant/description/safe_drives.hpp"
#include "st/carry_plan.hpp"
#include "st/drives.hpp"
#include "st/translate.hpp"

namespace vplc::motion {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

std::string program_of(const std::string& variables, const std::string& body = "") {
  return "PROGRAM Main VAR " + variables + " END_VAR " + body + " END_PROGRAM\n";
}

TEST(Library, IsLeftOutOfAProgramThatHasItsOwnBlocksOfThoseNames) {
  const std::string text =
      "TYPE AXIS_REF : STRUCT n : INT; END_STRUCT END_TYPE\n"
      "FUNCTION_BLOCK MC_Power VAR_IN_OUT Axis : AXIS_REF; END_VAR Axis.n := 1; "
      "END_FUNCTION_BLOCK\n" +
      program_of("a : AXIS_REF; p : MC_Power; (* MC_Stop *)", "p(Axis := a);");
  const auto code_under = [&](Level rules) {
    const st::CProgram code =
        st::translate({{"main.st", text}}, {.dialect = {.rules = rules}}).emitted.code;
    return std::pair(code.header, code.units);
  };
  EXPECT_EQ(code_under(Level::k0_8), code_under(Level::k0_7));
  EXPECT_THAT(
      errors_of(text + "FUNCTION_BLOCK B VAR s : MC_Stop; END_VAR END_FUNCTION_BLOCK"),
      HasSubstr("1:6: error: the motion library, which this program uses, declares AXIS_REF"));
}

TEST(Library, NamesWhatItLacks) {
  const std::string move = "a : AXIS_REF; m : MC_MoveAbsolute;";
  EXPECT_THAT(errors_of(program_of("m : MC_MoveSuperimposed;")),
              HasSubstr("MC_MoveSuperimposed is not supported"));
  EXPECT_THAT(errors_of(program_of(move, "m(Axis := a, BufferMode := mcBlendingLow);")),
              HasSubstr("the buffer mode mcBlendingLow is not supported"));
  EXPECT_THAT(errors_of(program_of(move, "m(Axis := a, ContinuousUpdate := TRUE);")),
              HasSubstr("MC_MoveAbsolute has no parameter 'ContinuousUpdate'"));
  EXPECT_THAT(errors_of(program_of(move), {.dialect = {.rules = Level::k0_7}}),
              HasSubstr("vplc upgrade --commit"));
}

TEST(Library, IsNotMisledByAProgramsOwnNames) {
  EXPECT_EQ(errors_of("VAR_GLOBAL Axis, Now, Master, Pass, Open, Limits : BOOL; END_VAR\n"
                      "FUNCTION SQRT : BOOL END_FUNCTION FUNCTION Ramp : BOOL END_FUNCTION\n" +
                      program_of("a : AXIS_REF; p : MC_Power;", "p(Axis := a);")),
            "");
}

TEST(Library, RefusesToCopyAnAxis) {
  const std::string units =
      "TYPE Station : STRUCT x : AXIS_REF; END_STRUCT END_TYPE\n"
      "FUNCTION_BLOCK Unit VAR_INPUT x : AXIS_REF; r : REFERENCE TO AXIS_REF; END_VAR "
      "VAR_OUTPUT y : AXIS_REF; END_VAR END_FUNCTION_BLOCK\n";
  const std::string variables = "a, b : Station; u : Unit; i : INT; r : ARRAY[-4..4] OF Station;";
  for (const char* copy : {"a := b;", "r[-i] := r[i];", "r[(i + 1) * 2] := r[i + 1 * 2];",
                           "a.x := b.x;", "u(x := a.x);", "u(y => a.x);"})
    EXPECT_THAT(errors_of(units + program_of(variables, copy)), HasSubstr("cannot be copied"));
  EXPECT_EQ(errors_of(units + program_of(variables, "u(r := a.x); u.r REF= b.x; a.x := A.x;")), "");
}

TEST(Wiring, MustBeWholeOrBeSaidToBeAbsent) {
  const auto wired = [](const std::string& type, const std::string& lines) {
    return program_of("a : ARRAY[1..2] OF " + type + ";") +
           "VAR_CONFIG Main.a[2].Drive.Position AT %ID0 : DINT; " + lines + " END_VAR";
  };
  const st::Translation encoder = st::translate({{"main.st", wired("AXIS_REF", "")}}, {});
  EXPECT_THAT(encoder.unwired_inputs, testing::ElementsAre("Main.a[1]"));
  EXPECT_THAT(lines_of(encoder.warnings),
              testing::ElementsAre(HasSubstr("'Main.a[1]' has no drive")));
  EXPECT_THAT(errors_of(wired("AXIS_REF_VIRTUAL", "")), HasSubstr("is virtual"));
  EXPECT_THAT(errors_of(wired("AXIS_REF", "Main.a[2].Drive.TargetPosition AT %QD0 : DINT;")),
              HasSubstr("Main.a[2].Drive.ControlWord needs one"));
}

TEST(Wiring, NeedsAQuickStopAndAWayToTellSilence) {
  const auto program = compile_files({"tests/motion/rig.st"});
  plant::Controller controller;
  CouplerMap& coupler = controller.io.couplers.emplace_back(CouplerMap{
      .name = "drives", .inputs = {0, 24}, .outputs = {0, 24}, .safe_outputs = Bytes(24)});
  EXPECT_THAT(
      plant::find_unsafe_drive(controller, *program),
      HasSubstr("D would not make a quick stop. Give drives a safe control word of 2, as in "
                "safe = [2]"));
  coupler.safe_outputs[0] = 2;
  EXPECT_THAT(plant::find_unsafe_drive(controller, *program), HasSubstr("drive of W"));
  coupler.safe_outputs[16] = 0x0B;
  EXPECT_THAT(plant::find_unsafe_drive(controller, *program), IsEmpty());
  coupler.status_offset = 30;
  EXPECT_THAT(plant::find_unsafe_drive(controller, *program),
              HasSubstr("Give D.Drive.IoStatus the address %IB30"));
  coupler.substitute = Bytes(24);
  EXPECT_THAT(plant::find_unsafe_drive(controller, *program), IsEmpty());
}

TEST(Change, OfTheProgramKeepsEveryAxisOnItsPathButARestartDoesNot) {
  const auto before = compile_files({"examples/rotary/filler.st", "examples/rotary/drives.st"});
  std::string text;
  for (const char* file : {"filler.st", "drives.st"})
    text += read_file(std::filesystem::path(VPLC_SOURCES) / "examples/rotary" / file, 1U << 20U);
  // All its variables move, and all are retained.
  text.replace(text.find("VAR\n    Now"), 3, "VAR RETAIN Added : ARRAY[1..99] OF INT;");
  const auto after = compile_text(text);
  Rig steady(before, {8, 8, 8, 8, 8});
  Rig changed(before, {8, 8, 8, 8, 8});
  steady.scan(600);
  changed.scan(300);
  changed.change_to(after);
  changed.scan(300);
  const std::string tags = "Now Carousel.SetPosition CapFeeder.SetPosition CapFeeder.Homed";
  EXPECT_EQ(changed.get("", tags), steady.get("", tags));
  EXPECT_NE(changed["Carousel.SetVelocity"], 0);

  // A deploy does not hide a stop.
  steady.halt(100);
  steady.change_to(after);
  steady.scan();
  EXPECT_EQ(steady.get("", "Shaft.ErrorID"), "mcErrorHalted");

  changed.trip(100);
  changed.change_to(after, true);
  changed.scan(100);
  EXPECT_EQ(changed.get("", "Shaft.SetVelocity Carousel.State Carousel.Homed Turn.Busy"),
            "0.0 mcStandstill 0 0");
}

TEST(Change, ToTheLibraryOfTheNewestRulesKeepsEveryAxisOnItsPath) {
  const std::vector<std::string> files{"examples/rotary/filler.st", "examples/rotary/drives.st"};
  const auto old = compile_files(files, {.dialect = {.rules = Level::k0_8}});
  const auto corrected = compile_files(files);
  // Some of these moments are in homing, and some in the ramps that follow it.
  for (const int moment : {20, 60, 110, 170, 300, 777}) {
    Rig steady(old, {8, 8, 8, 8, 8});
    Rig changed(old, {8, 8, 8, 8, 8});
    steady.scan(1500);
    changed.scan(moment);
    EXPECT_THAT(changed.losses_in_change_to(*corrected), IsEmpty());
    changed.change_to(corrected);
    changed.scan(1500 - moment);
    const std::string tags = "Now Faults Bottles Carousel.SetPosition CapFeeder.SetPosition";
    EXPECT_EQ(changed.get("", tags), steady.get("", tags)) << moment;
    EXPECT_EQ(changed.get("", "Now Faults"), "Producing 0");
    EXPECT_EQ(changed.drives.tally.damage, 0U);
  }
}

TEST(Change, ThatGivesAnAxisAnotherDriveMovesNeither) {
  const auto wired = [](int of_a, int of_b) {
    std::string text = program_of(
        "A, B : AXIS_REF := (Acceleration := 1.0E5, Deceleration := 1.0E5);"
        "PowerA, PowerB : MC_Power; Move : MC_MoveAbsolute;",
        "PowerA(Axis := A, Enable := TRUE); PowerB(Axis := B, Enable := TRUE); Move(Axis := A);");
    for (const auto& [name, at] : {std::pair{"A", of_a}, {"B", of_b}}) {
      text += fmt::format(
          "VAR_CONFIG {0}ControlWord AT %QW{1} : WORD; {0}StatusWord AT %IW{1} : WORD; "
          "{0}Mode AT %QB{2} : SINT; {0}ModeDisplay AT %IB{2} : SINT; "
          "{0}TargetPosition AT %QD{3} : DINT; {0}Position AT %ID{3} : DINT; END_VAR\n",
          fmt::format("Main.{}.Drive.", name), at, at + 2, at + 4);
    }
    return compile_text(text);
  };
  EXPECT_THAT(st::rewired_axes(*wired(0, 8), *wired(0, 8)), IsEmpty());
  EXPECT_THAT(st::rewired_axes(*wired(0, 8), *wired(8, 0)), testing::ElementsAre("A", "B"));
  Rig rig(wired(0, 8), {8, 8});
  rig.until("A.Powered");
  rig.execute("Move", "Position=3000 Velocity=10000");
  rig.until("Move.Done");
  rig.scan(200);
  rig.change_to(wired(8, 0));
  rig.scan(200);
  EXPECT_EQ(rig.get("", "A.ErrorID B.ErrorID"), "mcErrorSettings mcErrorSettings");
  EXPECT_EQ(rig["A.Drive.Position"], 0);
  EXPECT_NEAR(rig["B.Drive.Position"], 3000, 1);
}

TEST(Change, ThatMovesAnAxisGivesItsOldDriveAQuickStop) {
  const auto wired_at = [](int at) {
    return compile_text(
        program_of("A : AXIS_REF; Power : MC_Power;", "Power(Axis := A, Enable := TRUE);") +
        fmt::format("VAR_CONFIG {0}ControlWord AT %QW{1} : WORD; {0}StatusWord AT %IW{1} : WORD; "
                    "{0}TargetPosition AT %QD{2} : DINT; {0}Position AT %ID{2} : DINT; END_VAR\n",
                    "Main.A.Drive.", at, at + 4));
  };
  Rig rig(wired_at(0), {8, 8});
  rig.scan(10);
  rig.change_to(wired_at(8));
  rig.scan(2);
  EXPECT_EQ(rig.image()[wired_at(8)->outputs().offset], st::kQuickStop);
  // No output lies beyond the program's last, so the host has the old program stop that drive.
  const st::CarryPlan plan = st::plan_online_change(*wired_at(8), *wired_at(0));
  ASSERT_EQ(plan.left_drives().size(), 1);
  Bytes image(rig.image().begin(), rig.image().end());
  for (const auto& [status, may_move] : {std::pair<std::uint16_t, bool>(0x27, true),
                                         {0x07, true},
                                         {0x0F, true},
                                         {0x407, false},
                                         {0x40, false},
                                         {0x23, false}}) {
    std::memcpy(&image[wired_at(8)->inputs().offset + 8], &status, sizeof status);
    EXPECT_EQ(plan.left_drives()[0].may_move(image), may_move) << status;
  }
}

TEST(Change, ThatRemovesABlockEndsItsHoldItsJogAndItsProbe) {
  const auto named = [](const char* suffix) {
    return compile_text(fmt::format(R"(PROGRAM Main
      VAR
        X, Y : AXIS_REF_VIRTUAL := (Acceleration := 1.0E4, Deceleration := 1.0E4);
        D : AXIS_REF; Trigger : MC_TRIGGER_REF := (InDrive := TRUE);
        PowerX, PowerY : MC_Power; Other : MC_Stop; Go : BOOL;
        Hold{0} : MC_Stop; Jog{0} : MC_Jog; Probe{0} : MC_TouchProbe;
      END_VAR
      PowerX(Axis := X, Enable := TRUE); PowerY(Axis := Y, Enable := TRUE);
      Hold{0}(Axis := X, Execute := Go); Other(Axis := X);
      Jog{0}(Axis := Y, JogForward := Go, Velocity := 10.0);
      Probe{0}(Axis := D, TriggerInput := Trigger, Execute := Go);
      END_PROGRAM
      VAR_CONFIG
        Main.D.Drive.Position AT %ID4 : DINT; Main.D.Drive.ProbeFunction AT %QW8 : WORD;
        Main.D.Drive.ProbeStatus AT %IW8 : WORD; Main.D.Drive.ProbeRising AT %ID12 : DINT;
      END_VAR)",
                                    suffix));
  };
  Rig rig(named(""), {16});
  rig.until("X.Powered");
  rig.set("", "Go=1 Other.Execute=1");
  rig.scan(20);
  rig.change_to(named(""));
  rig.scan(20);
  EXPECT_EQ(rig.get("", "X.State Y.SetVelocity Probe.Busy"), "mcStopping 10.0 1");
  rig.set("", "Go=0");
  rig.change_to(named("2"));
  rig.scan(20);
  EXPECT_EQ(rig.get("", "X.State Y.SetVelocity"), "mcStopping 0.0");
  rig.set("", "Other.Execute=0");
  rig.scan();
  EXPECT_EQ(rig.get("X.", "State"), "mcStandstill");
  rig.set("", "Go=1");
  rig.scan();
  EXPECT_EQ(rig.get("Probe2.", "Busy Error"), "1 0");
}

TEST(Change, ARestartKeepsNoOutcomeOfARetainedBlock) {
  const auto program =
      compile_text(program_of("RETAIN X : AXIS_REF_VIRTUAL; Power : MC_Power; Home : MC_Home;",
                              "Power(Axis := X, Enable := TRUE); Home(Axis := X);"));
  Rig rig(program);
  rig.until("X.Powered");
  rig.execute("Home");
  rig.until("Home.Done");
  rig.change_to(program, true);
  rig.scan(5);
  EXPECT_EQ(rig.get("", "X.Homed Home.Done"), "0 0");
}

/// The slow task takes so many rounds of a loop before it calls its blocks.
void expect_no_move_by_a_held_command(int rounds) {
  const auto program = compile_text(fmt::format(R"(
    VAR_GLOBAL X, Y : AXIS_REF_VIRTUAL := (Acceleration := 1.0E4, Deceleration := 1.0E4); END_VAR
    VAR_GLOBAL RETAIN Go : BOOL; END_VAR
    PROGRAM Fast VAR OfX, OfY : MC_Power; END_VAR
      OfX(Axis := X, Enable := TRUE); OfY(Axis := Y, Enable := TRUE);
    END_PROGRAM
    PROGRAM Idle END_PROGRAM
    PROGRAM Slow VAR Move, Later, Turn : MC_MoveRelative; Next : BOOL; i : DINT; END_VAR
      FOR i := 1 TO {} DO ; END_FOR;
      Move(Axis := X, Execute := Go, Distance := 5.0, Velocity := 100.0);
      IF Next THEN Later(Axis := X, Execute := TRUE, Distance := 2.0, Velocity := 100.0); END_IF;
      Turn(Axis := Y, Execute := Y.Powered, Distance := 3.0, Velocity := 100.0);
    END_PROGRAM
    CONFIGURATION C RESOURCE R ON PLC
      TASK A(INTERVAL := T#2ms); TASK B(INTERVAL := T#10ms); TASK D(INTERVAL := T#10ms, SLICE := 9000);
      PROGRAM F WITH A : Fast; PROGRAM I WITH B : Idle; PROGRAM S WITH D : Slow;
    END_RESOURCE END_CONFIGURATION)",
                                                rounds));
  Rig rig(program);
  rig.scan(20);
  rig.set("", "Go=1");
  rig.until("S.Move.Done");
  rig.change_to(program, true);
  rig.scan(100);
  EXPECT_EQ(rig.get("", "Go X.SetPosition S.Move.Error Y.SetPosition"), "1 0.0 1 3.0");
  // A block that a sequence first calls later on gives a command, and so does a new edge.
  rig.set("", "Go=0 S.Next=1");
  rig.until("S.Later.Done");
  rig.set("", "Go=1");
  rig.until("S.Move.Done");
  EXPECT_NEAR(rig["X.SetPosition"], 7, 1e-9);
}

TEST(Change, ARestartMovesNothingByACommandThatIsHeldInASlowTask) {
  expect_no_move_by_a_held_command(0);
}

TEST(Change, ARestartMovesNothingByACommandThatIsHeldInALaterSlice) {
  expect_no_move_by_a_held_command(7000);
}

TEST(Listing, ShowsAProgramWithAxes) {
  const auto program = compile_files({"examples/rotary/filler.st", "examples/rotary/drives.st"});
  const listing::Listing listing(program);
  ASSERT_TRUE(listing.trace.is_whole);
  EXPECT_TRUE(listing::Listing(compile_files({"bench/st/cams.st"})).trace.is_whole);
  Rig rig(program, {8, 8, 8, 8, 8});
  for (int scan = 1; scan <= 40; ++scan) {
    rig.scan();
    ASSERT_TRUE(listing::Replay(listing.trace, listing.document.plan,
                                {rig.image(), rig.image_before_scan(), true, kPeriod * scan})
                    .is_sound())
        << scan;
  }
  for (const auto& [name, unit] : listing.units)
    EXPECT_FALSE(
        page_of(listing, {name}, {.after = program->initial_image(), .ran = false}).empty());
}

}  // namespace
}  // namespace vplc::motion
