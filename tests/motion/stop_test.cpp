// A stop is never refused and never speeds an axis up, and no order takes an axis past its limits.
// X follows M.
#include <cmath>

#include "motion/rig.hpp"

namespace vplc::motion {
namespace {

class Stop : public testing::Test {
 protected:
  Stop() {
    rig_.set("M.", "Acceleration=5000 Deceleration=5000");
    rig_.set("X.", "Acceleration=30000 Deceleration=30000 Jerk=100000");
    // At 360 a second, its slave goes up to 750 a second.
    rig_.set("OfX.Table",
             "=(Count:=4,Points:=[(Master:=0),(Master:=36,Slave:=40),(Master:=72),(Master:=360)])");
  }

  void limit_to(const std::string& limits) {
    rig_.set("X.", limits);
    rig_.execute("OfX.Home");
    rig_.until("OfX.Home.Done");
  }

  /// Until the slave is early in a stroke, where its acceleration is greatest.
  void run_cam() {
    rig_.execute("OfX.Select");
    rig_.execute("OfX.Cam");
    rig_.execute("OfM.Turn", "Velocity=360");
    rig_.scan(300);
    while (rig_["X.SetVelocity"] < 150) rig_.scan();
  }

  struct Extremes {
    double low = HUGE_VAL;
    double high = -HUGE_VAL;
    double speed = 0;
  };
  Extremes watch(int scans) {
    Extremes seen;
    for (; scans > 0; --scans, rig_.scan()) {
      seen = {std::min(seen.low, rig_["X.SetPosition"]), std::max(seen.high, rig_["X.SetPosition"]),
              std::max(seen.speed, std::abs(rig_["X.SetVelocity"]))};
    }
    return seen;
  }

  Rig rig_;
};

TEST_F(Stop, OfASlaveDoesNotSpeedItUp) {
  for (const char* cause : {"OfX.Stop.Execute=1", "OfX.Halt.Execute=1",
                            "OfX.Halt.Execute=1 OfX.Stop.Execute=1", "OfM.Power.Enable=0"}) {
    rig_.set("", "OfX.Stop.Execute=0 OfX.Halt.Execute=0");
    rig_.execute("OfM.Move", "Position=0 Velocity=1000");
    rig_.execute("OfX.Move", "Position=0 Velocity=1000");
    rig_.until("OfM.Move.Done");
    rig_.until("OfX.Move.Done");
    run_cam();
    rig_.set("", cause);
    rig_.scan();
    const double velocity = rig_["X.SetVelocity"];
    const Extremes seen = watch(500);
    EXPECT_LE(seen.speed, velocity) << cause;
    EXPECT_LT(seen.high, 25) << cause;
    EXPECT_EQ(rig_["X.SetVelocity"], 0) << cause;
  }
}

TEST_F(Stop, ARampOntoACamKeepsToItsVelocityDiff) {
  rig_.execute("OfX.Move", "Position=1 Velocity=100");
  rig_.execute("OfX.Select");
  rig_.execute("OfM.Turn", "Velocity=360");
  while (rig_["M.SetPosition"] < 365) rig_.scan();
  rig_.execute("OfX.Cam", "StartMode=mcRampIn VelocityDiff=200");
  const Extremes seen = watch(1000);
  EXPECT_GT(seen.low, -20);
  EXPECT_LT(seen.speed, 750 + 200);
  EXPECT_EQ(rig_["OfX.Cam.InSync"], 1);
}

TEST_F(Stop, ThatIsTooGentleGivesWayToTheAxissRampAtALimit) {
  limit_to("LowLimit=0 HighLimit=100");
  rig_.set("OfX.Jog.", "Velocity=100 Acceleration=100 Deceleration=100 JogForward=1");
  while (rig_["X.SetPosition"] < 90) rig_.scan();
  rig_.set("OfX.Jog.", "JogForward=0");
  EXPECT_NEAR(watch(1000).high, 99.75, 0.25);
  EXPECT_EQ(rig_.get("X.", "ErrorID SetVelocity"), "mcErrorLimit 0.0");
}

TEST_F(Stop, ThatIsTooGentleGivesWayInAForbiddenDirectionAndAFirmOneGoesOn) {
  for (const auto& [ramp, error] :
       {std::pair("Deceleration=0", "mcNoError"), {"Deceleration=10", "mcErrorDirection"}}) {
    rig_.set("OfX.", "Power.EnablePositive=1");
    rig_.execute("OfX.Turn", "Velocity=100");
    rig_.until("OfX.Turn.InVelocity");
    rig_.set("OfX.", "Power.EnablePositive=0");
    rig_.set("OfX.Halt.", std::string(ramp) + " Execute=1");
    rig_.scan(50);
    EXPECT_EQ(rig_.get("X.", "ErrorID SetVelocity"), std::string(error) + " 0.0");
    rig_.set("OfX.Halt.", "Execute=0");
  }
}

TEST_F(Stop, AMoveAndItsSlaveMayEndAtTheLimitByAFirmerRampThanTheAxiss) {
  limit_to("LowLimit=0 HighLimit=100 Deceleration=100");
  rig_.execute("OfX.Move", "Position=100 Velocity=500 Deceleration=20000");
  rig_.until("OfX.Move.Done");
  rig_.execute("OfX.Gear", "RatioNumerator=2");
  rig_.execute("OfM.Move", "Position=-50 Velocity=300");
  rig_.until("OfM.Move.Done");
  EXPECT_EQ(rig_.get("X.", "State"), "mcSynchronizedMotion");
  // But one whose master goes on brakes in time.
  rig_.execute("OfM.Turn", "Velocity=50");
  EXPECT_NEAR(watch(2000).high, 99.75, 0.25);
  EXPECT_EQ(rig_.get("X.", "ErrorID SetVelocity"), "mcErrorLimit 0.0");
}

TEST_F(Stop, ACamMayReachTheLimitsAndAStopOfItPassesNeither) {
  limit_to("LowLimit=0 HighLimit=40 Deceleration=1000");
  run_cam();
  rig_.scan(510);
  EXPECT_EQ(rig_.get("X.", "State"), "mcSynchronizedMotion");
  ASSERT_GT(rig_["X.SetVelocity"], 500);
  rig_.execute("OfX.Stop");
  EXPECT_LE(watch(500).high, 40 + 1e-8);
  EXPECT_EQ(rig_.get("X.", "ErrorID SetVelocity"), "mcErrorLimit 0.0");
}

TEST(ChainedGear, ReachesItsLimitIfTheAxisThatLeadsItEndsThere) {
  // A follows M by a gear or a cam, and B follows A. Their own ramps are far gentler than M's.
  const auto program = compile_text(R"(PROGRAM Main
    VAR
      M, A, B : AXIS_REF_VIRTUAL := (Acceleration := 100.0, Deceleration := 100.0);
      Line : MC_CAM_REF := (Count := 2, Points := [
        (Curve := mcLine), (Master := 100.0, Slave := -200.0)]);
      Powers : ARRAY[1..3] OF MC_Power; Home : MC_Home; Select : MC_CamTableSelect; Cam : MC_CamIn;
      First, Second : MC_GearIn; ByCam, Go : BOOL;
      Move : MC_MoveAbsolute := (Velocity := 500.0, Acceleration := 5000.0, Deceleration := 5000.0);
    END_VAR
    Powers[1](Axis := M, Enable := TRUE);
    Powers[2](Axis := A, Enable := TRUE);
    Powers[3](Axis := B, Enable := TRUE);
    Home(Axis := B, Execute := Powers[3].Status AND Go);
    Select(Master := M, Slave := A, CamTable := Line, Execute := TRUE, Periodic := FALSE);
    Cam(Master := M, Slave := A, Execute := Home.Done AND ByCam, CamTableID := Select.CamTableID);
    First(Master := M, Slave := A, Execute := Home.Done AND NOT ByCam, RatioNumerator := -2);
    Second(Master := A, Slave := B, Execute := Home.Done, RatioNumerator := -3);
    Move(Axis := M, Execute := Second.InGear, Position := 100.0);
    END_PROGRAM)");
  for (const std::string link : {"ByCam=0", "ByCam=1"}) {
    for (const int limit : {600, 500}) {
      Rig rig(program);
      rig.set("", link + " Go=1 B.HighLimit=" + std::to_string(limit));
      rig.until("Move.Done");
      rig.scan(3000);
      EXPECT_EQ(rig.get("B.", "ErrorID"), limit == 600 ? "mcNoError" : "mcErrorLimit") << link;
      EXPECT_LE(rig["B.SetPosition"], limit + 1e-8) << link;
    }
  }
}

TEST_F(Stop, IsRefusedForNoInputOrSetting) {
  for (const std::string block : {"OfX.Stop", "OfX.Halt"}) {
    for (const std::string& wrong :
         std::vector<std::string>{"X.Jerk", "X.Acceleration", "X.Deceleration", block + ".Jerk",
                                  block + ".Deceleration"}) {
      for (const double value : {-1.0, std::nan(""), HUGE_VAL}) {
        rig_.execute("OfX.Turn", "Velocity=100");
        rig_.until("OfX.Turn.InVelocity");
        const double before = rig_[wrong];
        rig_.put(wrong, value);
        rig_.execute(block);
        EXPECT_GT(rig_.until(block + ".Done", 50), 1) << wrong << value;
        EXPECT_EQ(rig_.get("X.", "ErrorID SetVelocity"), "mcNoError 0.0") << wrong << value;
        rig_.put(wrong, before);
        rig_.set(block, ".Execute=0");
        rig_.scan();
      }
    }
  }
}

TEST_F(Stop, ThatIsBufferedTakesThePlaceOfAnOrderThatWaits) {
  rig_.execute("OfX.Turn", "Velocity=1000");
  rig_.execute("OfX.Move", "Position=5000 Velocity=100 BufferMode=mcBuffered");
  rig_.execute("OfX.Halt", "BufferMode=mcBuffered");
  rig_.until("OfX.Halt.Done", 500);
  EXPECT_EQ(rig_.get("", "OfX.Move.CommandAborted X.SetVelocity"), "1 0.0");
}

}  // namespace
}  // namespace vplc::motion
