// Gears and cams. X follows M, and D follows X.
#include <cmath>

#include "motion/rig.hpp"

namespace vplc::motion {
namespace {

class Coupling : public testing::Test {
 protected:
  Coupling() {
    for (const char* axis : {"M.", "X.", "D."})
      rig_.set(axis, "Acceleration=2000 Deceleration=2000");
    // Up by 40 along a quintic, on by 10 along a line, and down by 30 along a cubic.
    rig_.set("OfX.Table",
             "=(Count:=4,Points:=[(Master:=0),(Master:=100,Slave:=40,Slope:=0.2,Curve:=mcLine),"
             "(Master:=150,Slave:=50,Slope:=0.2,Curve:=mcCubic),(Master:=200,Slave:=20)])");
  }

  static double cam(double x) {
    const double cycles = std::floor(x / 200);
    x -= cycles * 200;
    double u = x / 100;
    double y =
        40 * u * u * u * (10 - 15 * u + 6 * u * u) + 20 * u * u * u * (7 * u - 4 - 3 * u * u);
    if (x > 100) y = 40 + (x - 100) / 5;
    u = (x - 150) / 50;
    if (x > 150) y = 50 - 30 * u * u * (3 - 2 * u) + 10 * u * (1 - u) * (1 - u);
    return y + 20 * cycles;
  }

  Rig rig_;
};

TEST_F(Coupling, AChainOfGearsLagsByNoScan) {
  rig_.execute("OfD.Gear", "RatioNumerator=-1 RatioDenominator=2");
  rig_.execute("OfX.Gear", "RatioNumerator=3");
  rig_.execute("OfM.Turn", "Velocity=100");
  for (int scan = 0; scan < 100; ++scan, rig_.scan())
    ASSERT_NEAR(rig_["D.SetPosition"], -1.5 * rig_["M.SetPosition"], 1e-12);
  EXPECT_EQ(rig_.get("", "D.State D.SetVelocity OfD.Gear.InGear"), "mcSynchronizedMotion -150.0 1");
  rig_.execute("OfM.Gear");
  EXPECT_EQ(rig_.get("OfM.", "Gear.Error Turn.Active"), "1 1");
}

TEST_F(Coupling, AGearRampsInAndKeepsItsVelocityWhenItLeaves) {
  rig_.execute("OfM.Turn", "Velocity=100");
  rig_.scan(100);
  rig_.execute("OfX.Gear", "RatioNumerator=2 Acceleration=500");
  EXPECT_EQ(rig_.until("OfX.Gear.InGear"), 200);
  EXPECT_NEAR(rig_["X.SetPosition"], 40, 1e-9);
  rig_.execute("OfM.Define", "Position=5000");
  EXPECT_NEAR(rig_["X.SetPosition"], 40.4, 1e-9);
  rig_.execute("OfX.Ungear");
  EXPECT_EQ(rig_["OfX.Ungear.Done"], 1);
  rig_.execute("OfM.Halt");
  rig_.until("OfM.Halt.Done");
  EXPECT_EQ(rig_.get("", "X.State X.SetVelocity OfX.Gear.CommandAborted"),
            "mcContinuousMotion 200.0 1");
}

TEST_F(Coupling, APeriodicCamFollowsItsCurvesBothWays) {
  rig_.execute("OfX.Select");
  rig_.execute("OfX.Cam", "MasterScaling=2 SlaveScaling=-3");
  int ends = 0;
  for (const char* move : {"Position=250", "Position=-130"}) {
    rig_.execute("OfM.Move", std::string(move) + " Velocity=100");
    for (; rig_["OfM.Move.Busy"] != 0; rig_.scan()) {
      const double x = 2 * rig_["M.SetPosition"];
      ASSERT_NEAR(rig_["X.SetPosition"], -3 * cam(x), 1e-10);
      ASSERT_NEAR(rig_["X.SetVelocity"],
                  -6 * rig_["M.SetVelocity"] * (cam(x + 1e-5) - cam(x - 1e-5)) / 2e-5, 1e-3);
      ends += static_cast<int>(rig_["OfX.Cam.EndOfProfile"]);
    }
  }
  EXPECT_EQ(ends, 2 + 4);
}

TEST_F(Coupling, ASingleCamStartsWhereBothAreAndHoldsAtItsEnd) {
  rig_.execute("OfM.Define", "Position=1234");
  rig_.execute("OfX.Define", "Position=-5");
  rig_.execute("OfX.Select", "Periodic=0 MasterAbsolute=0");
  rig_.execute("OfX.Cam", "StartMode=mcRelative");
  rig_.execute("OfM.Turn", "Velocity=500");
  rig_.until("OfX.Cam.EndOfProfile");
  EXPECT_NEAR(rig_["M.SetPosition"], 1434.5, 0.51);
  rig_.scan(100);
  EXPECT_NEAR(rig_["X.SetPosition"], 15, 1e-12);
  EXPECT_EQ(rig_.get("OfX.Cam.", "InSync EndOfProfile"), "1 1");
}

TEST_F(Coupling, ASlaveThatIsOffItsCamRampsInOrIsRefused) {
  rig_.execute("OfM.Turn", "Velocity=100");
  rig_.scan(300);
  rig_.execute("OfX.Select");
  rig_.execute("OfX.Cam", "MasterOffset=10 SlaveOffset=3");
  EXPECT_EQ(rig_.get("", "OfX.Cam.Error X.State"), "1 mcStandstill");
  rig_.execute("OfX.Cam", "StartMode=mcRampIn VelocityDiff=50");
  while (rig_["OfX.Cam.InSync"] == 0) {
    const double velocity = rig_["X.SetVelocity"];
    rig_.scan();
    ASSERT_EQ(rig_["OfX.Cam.Busy"], 1);
    ASSERT_NEAR(rig_["X.SetVelocity"], velocity, 6);
  }
  EXPECT_NEAR(rig_["X.SetPosition"], cam(rig_["M.SetPosition"] + 10) + 3, 1e-10);
}

TEST_F(Coupling, ASlaveIsStillOnARisingCamAfterSomeCycles) {
  rig_.execute("OfX.Select");
  rig_.execute("OfX.Cam");
  rig_.execute("OfM.Move", "Position=1100 Velocity=1000");
  rig_.until("OfM.Move.Done");
  rig_.execute("OfX.Halt");
  rig_.execute("OfX.Cam");
  rig_.scan(10);
  EXPECT_EQ(rig_.get("OfX.Cam.", "InSync Error"), "1 0");
  EXPECT_NEAR(rig_["X.SetPosition"], cam(1100), 1e-9);
}

TEST_F(Coupling, AnOrderWaitsForASingleCamThatItsMasterHasYetToReach) {
  rig_.execute("OfX.Select", "Periodic=0");
  rig_.execute("OfX.Cam", "MasterOffset=-100");
  rig_.execute("OfX.Move", "Position=0 Velocity=100 BufferMode=mcBuffered");
  rig_.execute("OfM.Turn", "Velocity=500");
  rig_.until("OfX.Move.Active");
  EXPECT_NEAR(rig_["M.SetPosition"], 301, 1.01);
}

TEST_F(Coupling, ATableThatIsSpoiltStopsTheSlaveWithNoJump) {
  rig_.set("X.", "MaxVelocity=200");
  rig_.execute("OfM.Turn", "Velocity=100");
  for (const auto& [harm, error] : {std::pair{"Points[2].Slave=400", "mcErrorSetpointJump"},
                                    {"Count=500", "mcErrorCamTable"}}) {
    rig_.set("OfX.Table.", "Points[2].Slave=40");
    rig_.execute("OfX.Reset");
    rig_.execute("OfX.Select", "MasterAbsolute=0 SlaveAbsolute=0");
    rig_.execute("OfX.Cam");
    rig_.scan(250);
    const double position = rig_["X.SetPosition"];
    rig_.set("OfX.Table.", harm);
    rig_.scan(50);
    EXPECT_EQ(rig_.get("X.", "ErrorID SetVelocity"), std::string(error) + " 0.0");
    EXPECT_NEAR(rig_["X.SetPosition"], position, 2);
  }
  rig_.execute("OfX.Select");
  EXPECT_EQ(rig_["OfX.Select.Error"], 1);
}

TEST_F(Coupling, WithNoMaxVelocityOnlyAChangeOfTheTableAheadOfTheSlaveIsFollowed) {
  rig_.execute("OfX.Select");
  rig_.execute("OfX.Cam");
  rig_.execute("OfM.Turn", "Velocity=100");
  rig_.scan(250);
  rig_.set("OfX.Table.", "Points[3].Slave=60");
  rig_.scan(400);
  EXPECT_EQ(rig_.get("X.", "State"), "mcSynchronizedMotion");
  const double position = rig_["X.SetPosition"];
  rig_.set("OfX.Table.", "Points[3].Slave=90");
  rig_.scan(50);
  EXPECT_EQ(rig_.get("X.", "ErrorID SetVelocity"), "mcErrorSetpointJump 0.0");
  EXPECT_NEAR(rig_["X.SetPosition"], position, 1);
}

TEST_F(Coupling, ASlaveBrakesWhenItsMasterLosesPower) {
  rig_.execute("OfX.Gear");
  rig_.execute("OfM.Turn", "Velocity=100");
  rig_.scan(100);
  rig_.set("OfM.", "Power.Enable=0");
  rig_.scan(2);
  EXPECT_EQ(rig_.get("X.", "ErrorID SetVelocity"), "mcErrorMasterLost 96.0");
}

// The master goes 2.2 in a scan, so no cam ends at a scan.
TEST(BufferedCam, BeginsWhereTheLastOneEnded) {
  const auto program = compile_text(R"(PROGRAM Main
    VAR
      M, X : AXIS_REF_VIRTUAL := (Acceleration := 1.0E5, Deceleration := 1.0E5);
      Table : MC_CAM_REF := (Count := 3, Points := [(Master := 0, Slope := 0.2, Curve := mcCubic),
        (Master := 50, Slave := 10, Slope := 0.2, Curve := mcLine), (Master := 100)]);
      PowerM, PowerX : MC_Power; Move : MC_MoveAbsolute; Select : MC_CamTableSelect;
      First, Second : MC_CamIn;
    END_VAR
    PowerM(Axis := M, Enable := TRUE); PowerX(Axis := X, Enable := TRUE);
    Select(Master := M, Slave := X, CamTable := Table);
    First(Master := M, Slave := X, CamTableID := Select.CamTableID);
    Second(Master := M, Slave := X, CamTableID := Select.CamTableID, SlaveScaling := 3,
           BufferMode := mcBuffered);
    Move(Axis := M, Position := 140, Velocity := 1100);
    END_PROGRAM)");
  for (const char* flags : {"Periodic=1", "MasterAbsolute=0", "SlaveAbsolute=0",
                            "Periodic=0 MasterAbsolute=0 SlaveAbsolute=0"}) {
    Rig rig(program);
    rig.until("X.Powered");
    rig.execute("Select", flags);
    for (const char* block : {"First", "Second", "Move"}) rig.execute(block);
    rig.until("Move.Done");
    EXPECT_EQ(rig.get("Second.", "InSync Error"), "1 0") << flags;
    EXPECT_NEAR(rig["X.SetPosition"], 3 * 0.2 * 40, 1e-9) << flags;
  }
}

TEST(RotaryFiller, KeepsInStepThroughMissedPeriodsAndWaitsAfterATrip) {
  Rig rig(compile_files({"examples/rotary/filler.st", "examples/rotary/drives.st"}),
          {8, 8, 8, 8, 8});
  rig.set("", "BottlesPerHour=48000");
  for (int round = 0; round < 100; ++round) {
    rig.scan(49);
    rig.miss(kPeriod);
  }
  rig.scan();
  EXPECT_EQ(rig.get("", "Now Faults"), "Producing 0");
  EXPECT_NEAR(std::remainder(rig["Infeed.SetPosition"] + 3 * rig["Carousel.SetPosition"], 360), 0,
              1e-9);
  EXPECT_NEAR(rig["Bottles"], static_cast<double>(rig.drives.tally.produced) * 24 / 16, 2);
  EXPECT_GT(rig["Bottles"], 100);

  rig.trip(1);
  rig.scan(1000);
  const double bottles = rig["Bottles"];
  rig.scan(1000);
  EXPECT_EQ(rig.get("", "Now Faults"), "Idle 1");
  EXPECT_EQ(rig["Bottles"], bottles);
  for (const char* start : {"Start=0", "Start=1", "Start=0", "Start=1"}) {
    rig.set("", start);
    rig.scan(1000);
  }
  EXPECT_EQ(rig.get("", "Now Faults"), "Producing 1");
  EXPECT_EQ(rig.drives.tally.damage, 0U);
}

}  // namespace
}  // namespace vplc::motion
