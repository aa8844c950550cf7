// What an axis makes of a position that does not follow from the last. D has a drive, and W follows
// D.
#include <fmt/format.h>

#include <cstring>

#include "base/file.hpp"
#include "motion/rig.hpp"

namespace vplc::motion {
namespace {

/// Gives the program these inputs in place of its first drive's.
void report(Rig& rig, std::uint16_t status, std::int32_t position) {
  Bytes& inputs = rig.inputs.emplace(Bytes{0, 0, 8, 0, 0, 0, 0, 0});
  std::memcpy(inputs.data(), &status, sizeof status);
  std::memcpy(&inputs[4], &position, sizeof position);
}

void enable_switch(Rig& rig, const std::string& unit, const std::string& settings) {
  rig.set(unit, ".Switches[1]=(TrackNumber:=1," + settings + ") .Switch.Enable=1");
}

bool switches_on(Rig& rig, const std::string& unit, int scans) {
  bool was_on = false;
  for (; scans > 0; --scans, rig.scan()) was_on |= rig[unit + ".Outputs[1]"] != 0;
  return was_on;
}

std::shared_ptr<const st::Program> with_encoder(const std::string& settings) {
  return compile_text(fmt::format(R"(PROGRAM Main
    VAR
      E : AXIS_REF := ({});
      X : AXIS_REF_VIRTUAL := (Acceleration := 1.0E6, Deceleration := 1.0E6, MaxVelocity := 50000.0);
      Power : MC_Power; Gear : MC_GearIn; Home : MC_Home := (HomingMode := mcForceCalibration);
      Switches : MC_CAMSWITCH_REF; Outputs : MC_OUTPUT_REF; Tracks : MC_TRACK_REF;
      Switch : MC_DigitalCamSwitch;
    END_VAR
    Power(Axis := X, Enable := TRUE); Gear(Master := E, Slave := X); Home(Axis := E);
    Switch(Axis := E, Switches := Switches, Outputs := Outputs, TrackOptions := Tracks);
    END_PROGRAM
    VAR_CONFIG Main.E.Drive.Position AT %ID4 : DINT; END_VAR)",
                                  settings));
}

TEST(Feedback, HomingByTheDriveFiresNoSwitch) {
  Rig rig;
  rig.execute("OfD.Move", "Position=20 Velocity=100 Acceleration=5000 Deceleration=5000");
  rig.until("OfD.Move.Done");
  enable_switch(rig, "OfD", "FirstOnPosition:=5,LastOnPosition:=6");
  rig.scan(20);
  rig.execute("OfD.Home", "Position=100");
  EXPECT_FALSE(switches_on(rig, "OfD", 500));
  EXPECT_EQ(rig["OfD.Home.Done"], 1);
}

TEST(Feedback, TheFallBackToAJammedMotorIsNoTravel) {
  Rig rig;
  rig.set("D.", "MaxLag=5 Acceleration=5000 Deceleration=5000");
  enable_switch(rig, "OfD", "FirstOnPosition:=2,LastOnPosition:=3,AxisDirection:=2");
  report(rig, 0x27, 0);
  rig.execute("OfD.Turn", "Velocity=100");
  rig.until("OfD.Turn.Error");
  EXPECT_EQ(rig.get("D.", "ErrorID"), "mcErrorLag");
  EXPECT_NEAR(rig["D.SetPosition"], 0, 1e-9);
  EXPECT_FALSE(switches_on(rig, "OfD", 10));
}

TEST(Feedback, AStallNeverStepsATargetByOverFivePeriods) {
  Rig rig;
  rig.execute("OfD.Home");
  rig.until("OfD.Home.Done");
  rig.miss(kPeriod * 20);  // One that stands rides through any.
  rig.execute("OfD.Turn", "Velocity=100 Acceleration=5000 Deceleration=5000");
  rig.until("OfD.Turn.InVelocity");
  rig.miss(kPeriod * 4);
  rig.scan(20);
  EXPECT_EQ(rig.get("D.", "State"), "mcContinuousMotion");
  const double target = rig["D.Drive.TargetPosition"];
  rig.miss(kPeriod * 5);
  rig.scan();
  EXPECT_EQ(rig.get("D.", "ErrorID Drive.ControlWord Homed"), "mcErrorSetpointJump 2 1");
  EXPECT_NEAR(rig["D.Drive.TargetPosition"], target, 500);
}

TEST(Feedback, AResetFailsIfThePowerDoesNotComeBack) {
  Rig rig;
  report(rig, 0, 0);
  rig.scan();
  rig.execute("OfD.Reset");
  rig.scan(2600);
  EXPECT_EQ(rig.get("OfD.Reset.", "Done Error ErrorID"), "0 1 28931");
}

TEST(Feedback, AProbeNeedsTheAddressOfItsEdge) {
  Rig rig;
  rig.set("OfD.Trigger.", "InDrive=1 Falling=1");
  rig.execute("OfD.Probe");
  EXPECT_EQ(rig.get("OfD.Probe.", "Error ErrorID"), "1 28682");
}

TEST(Feedback, AnAxisThatLosesItsDriveKeepsNothingOfIt) {
  Rig rig;
  rig.set("D.", "Acceleration=5000 Deceleration=5000 PositionWindow=0.01");
  rig.execute("OfD.Turn", "Velocity=100");
  rig.scan(100);
  report(rig, 0x08, 0);  // A fault.
  rig.scan();
  const std::string text =
      read_file(std::filesystem::path(VPLC_SOURCES) / "tests/motion/rig.st", 1U << 20U);
  rig.change_to(compile_text(text.substr(0, text.find("VAR_CONFIG"))));
  rig.scan();
  rig.execute("OfD.Reset");
  rig.until("OfD.Reset.Done", 10);
  rig.execute("OfD.Move", "Position=10 Velocity=100");
  rig.until("OfD.Move.Done", 500);
  EXPECT_EQ(rig.get("D.", "ActualPosition Lag"), "10.0 0.0");
}

TEST(Encoder, AOneWaySwitchStaysOffWhenItStopsAfterRunningBackwards) {
  Rig rig(with_encoder("CountsPerUnit := 1.0"), {8});
  enable_switch(rig, "Main", "FirstOnPosition:=-200,LastOnPosition:=-100,AxisDirection:=1");
  for (int position = 0; position >= -150; position -= 10) {
    report(rig, 0, position);
    EXPECT_FALSE(switches_on(rig, "Main", 3)) << position;
  }
  report(rig, 0, -149);
  EXPECT_TRUE(switches_on(rig, "Main", 3));
}

TEST(Encoder, ALateSampleDoesNotStopItsSlaveButTooMuchSpeedDoes) {
  Rig rig(with_encoder("CountsPerUnit := 1.0"), {8});
  rig.until("X.Powered");
  rig.execute("Gear");
  int position = 0;
  const auto run = [&](std::initializer_list<int> steps) {
    for (const int step : steps) {
      report(rig, 0, position += step);
      rig.scan();
    }
    return rig.get("X.", "ErrorID");
  };
  // MaxVelocity is 100 in a scan.
  EXPECT_EQ(run({90, 90, 0, 180, 90, 90, 0, 0, 270, 90}), "mcNoError");
  EXPECT_EQ(run({150, 150, 150, 150, 150}), "mcErrorSetpointJump");
}

TEST(Encoder, ItsSlaveDoesNotFollowTheWayThatItWentWhileCutOff) {
  for (const auto& [position, state] :
       {std::pair(0, "mcSynchronizedMotion"), {90, "mcErrorStop"}}) {
    Rig rig(with_encoder("CountsPerUnit := 1.0"), {8});
    rig.until("X.Powered");
    rig.execute("Gear");
    rig.set("E.", "IsCutOff=1");
    rig.scan();
    report(rig, 0, position);
    rig.scan();
    EXPECT_EQ(rig.get("X.", "State SetPosition"), std::string(state) + " 0.0");
  }
}

TEST(Feedback, AMovingDriveThatIsCutOffGetsAQuickStopInPlaceOfAStep) {
  Rig rig;
  for (const char* state : {"mcStandstill 15", "mcErrorStop 2"}) {
    rig.set("D.", "IsCutOff=1");
    rig.scan();
    EXPECT_EQ(rig.get("D.", "State Drive.ControlWord"), state);
    rig.execute("OfD.Turn", "Velocity=100 Acceleration=5000 Deceleration=5000");
  }
}

TEST(Encoder, AnAbsoluteOneKeepsItsAngleThroughARestartAfterItsCountHasWrapped) {
  const auto program = with_encoder("Modulo := 1310720.0, AbsoluteEncoder := TRUE");
  Rig rig(program, {8});
  for (std::uint32_t step = 0; step < 11; ++step) {
    report(rig, 0, static_cast<std::int32_t>(step * 1'000'000'000U));
    rig.scan();
  }
  const double angle = rig["E.ActualPosition"];
  rig.change_to(program, true);
  rig.scan();
  rig.execute("Home");
  EXPECT_EQ(rig["E.Homed"], 1);
  EXPECT_EQ(rig["E.ActualPosition"], angle);
}

TEST(Encoder, KeepsItsWrapsIfTheProgramAssignsThatItIsAbsolute) {
  const auto program = compile_text(R"(PROGRAM Main
    VAR E : AXIS_REF; END_VAR
    E.AbsoluteEncoder := TRUE;
    END_PROGRAM
    VAR_CONFIG Main.E.Drive.Position AT %ID4 : DINT; END_VAR)");
  Rig rig(program, {8});
  for (std::uint32_t step = 0; step < 11; ++step) {
    report(rig, 0, static_cast<std::int32_t>(step * 1'000'000'000U));
    rig.scan();
  }
  rig.change_to(program, true);
  rig.scan(3);
  EXPECT_EQ(rig["E.ActualPosition"], 1e10);
}

TEST(Feedback, NoDriveIsEnabledDuringALongFirstRun) {
  Rig rig(compile_text(R"(
    VAR_GLOBAL D : AXIS_REF; HasRun : BOOL; END_VAR
    PROGRAM Fast VAR Power : MC_Power; END_VAR Power(Axis := D, Enable := TRUE); END_PROGRAM
    PROGRAM Slow VAR i : DINT; END_VAR FOR i := 1 TO 30000 DO ; END_FOR; HasRun := TRUE; END_PROGRAM
    CONFIGURATION C
      TASK A(INTERVAL := T#2ms); TASK B(INTERVAL := T#1s, SLICE := 3000);
      PROGRAM F WITH A : Fast; PROGRAM S WITH B : Slow;
      VAR_CONFIG
        D.Drive.ControlWord AT %QW0 : WORD; D.Drive.Mode AT %QB2 : SINT;
        D.Drive.TargetPosition AT %QD4 : DINT; D.Drive.StatusWord AT %IW0 : WORD;
        D.Drive.ModeDisplay AT %IB2 : SINT; D.Drive.Position AT %ID4 : DINT;
      END_VAR
    END_CONFIGURATION)"),
          {8});
  int scans = 0;
  for (; rig["HasRun"] == 0; ++scans, rig.scan())
    ASSERT_NE(rig.get("D.", "Drive.ControlWord"), "15");
  EXPECT_GT(scans, 10);
  rig.until("D.Powered", 10);
}

}  // namespace
}  // namespace vplc::motion
