// An axis with a CiA 402 drive.
#include <cstring>

#include "motion/rig.hpp"

namespace vplc::motion {
namespace {

class Drive : public testing::Test {
 protected:
  Drive() {
    rig_.set("D.", "Acceleration=5000 Deceleration=5000 Jerk=100000");
    rig_.execute("OfD.Home", "Position=7");
    rig_.until("OfD.Home.Done");
  }

  void run() {
    rig_.execute("OfD.Turn", "Velocity=1000");
    rig_.until("OfD.Turn.InVelocity");
    rig_.scan(50);
  }

  /// With Enable and Execute still on.
  void expect_to_stand_even_after_a_reset() {
    rig_.scan(200);
    EXPECT_EQ(rig_.get("D.", "State Drive.ControlWord"), "mcErrorStop 2");
    const double position = rig_["D.ActualPosition"];
    rig_.execute("OfD.Reset");
    rig_.until("OfD.Reset.Done", 20);
    EXPECT_EQ(rig_.get("D.", "State"), "mcStandstill");
    rig_.scan(200);
    EXPECT_NEAR(rig_["D.ActualPosition"], position, 0.0011);
  }

  Rig rig_;
};

TEST_F(Drive, IsHomedByItselfAndThenFollowsAMove) {
  EXPECT_EQ(rig_.get("D.", "Homed SetPosition Drive.Mode"), "1 7.0 8");
  rig_.set("D.", "PositionWindow=0.0005");
  rig_.execute("OfD.Move", "Position=-300 Velocity=1000");
  rig_.until("OfD.Move.Done");
  EXPECT_EQ(rig_["D.Drive.Position"], -307'000);
  // Its counter jumps, and the target must follow before the mode changes back.
  rig_.execute("OfD.Home", "Position=1");
  rig_.until("OfD.Home.Done");
  rig_.scan(10);
  EXPECT_EQ(rig_.get("D.", "State ActualPosition Drive.TargetPosition"), "mcStandstill 1.0 0");
  EXPECT_EQ(rig_.drives.tally.damage, 0U);
}

TEST_F(Drive, RidesThroughAMissedPeriodAndTheWrapOfItsCounter) {
  rig_.execute("OfD.Turn", "Velocity=1000");
  rig_.until("OfD.Turn.InVelocity");
  for (int round = 0; round < 20; ++round) {
    rig_.miss(kPeriod);
    rig_.scan(20);
  }
  EXPECT_EQ(rig_.get("D.", "State"), "mcContinuousMotion");
  EXPECT_EQ(rig_.drives.tally.damage, 0U);

  // In 4,400 s, which the drive is told of in steps, its 32 bits go round.
  rig_.set("D.", "MaxLag=200000");
  Bytes& inputs = rig_.inputs.emplace(Bytes{0x27, 0, 8, 0, 0, 0, 0, 0});
  for (int round = 0; round < 44; ++round) {
    const auto position = static_cast<std::int32_t>(rig_["D.Drive.TargetPosition"]);
    std::memcpy(&inputs[4], &position, sizeof position);
    rig_.miss(100s - kPeriod);
    rig_.scan();
    ASSERT_NEAR(rig_["D.Lag"], 100'000, 0.001);
  }
  EXPECT_GT(rig_["D.ActualPosition"], 4'294'968);
}

TEST_F(Drive, StandsAfterATripAndIsStillHomed) {
  run();
  rig_.trip(1);
  rig_.scan();
  EXPECT_EQ(rig_.get("", "D.ErrorID OfD.Turn.Error OfD.Power.Status"), "mcErrorDriveOff 1 0");
  expect_to_stand_even_after_a_reset();
  EXPECT_EQ(rig_["D.Homed"], 1);
  EXPECT_EQ(rig_.drives.tally.damage, 0U);
}

TEST_F(Drive, StandsAfterAStopAndIsHomedOnlyWithAnAbsoluteEncoder) {
  for (const int is_absolute : {1, 0}) {
    rig_.set("D.", "AbsoluteEncoder=" + std::to_string(is_absolute));
    run();
    rig_.halt(100);
    rig_.scan();
    EXPECT_EQ(rig_.get("D.", "ErrorID"), "mcErrorHalted");
    expect_to_stand_even_after_a_reset();
    EXPECT_EQ(rig_["D.Homed"], is_absolute);
  }
}

TEST_F(Drive, ThatRebootsIsNoLongerHomed) {
  rig_.inputs = Bytes(8);
  rig_.set("OfD.Place.", "Enable=1");
  rig_.scan();
  EXPECT_EQ(rig_.get("", "D.ErrorID D.Homed OfD.Place.Valid"), "mcErrorNoDrive 0 0");
  rig_.inputs.reset();
  expect_to_stand_even_after_a_reset();
}

TEST_F(Drive, FaultsOnAFollowingErrorAndIsReset) {
  run();
  rig_.set("D.", "MaxLag=100");  // More than the drive takes.
  rig_.miss(kPeriod * 10);
  rig_.scan(2);
  EXPECT_EQ(rig_.drives.tally.damage, 1U);
  EXPECT_EQ(rig_.get("D.", "ErrorID Homed"), "mcErrorDriveFault 0");
  expect_to_stand_even_after_a_reset();
}

TEST_F(Drive, ThatIsStuckExceedsItsLag) {
  rig_.set("D.", "MaxLag=5");
  rig_.inputs = Bytes{0x27, 0, 8, 0, 0, 0, 0, 0};
  rig_.execute("OfD.Turn", "Velocity=100");
  rig_.until("OfD.Turn.Error", 100);
  EXPECT_EQ(rig_.get("D.", "ErrorID Drive.ControlWord"), "mcErrorLag 2");
}

TEST_F(Drive, InVelocityModeNeedsALagAndClosesTheLoop) {
  rig_.set("OfW.", "Power.Enable=1");
  rig_.scan(10);
  EXPECT_EQ(rig_.get("W.", "ErrorID"), "mcErrorSettings");
  // The drive is a tenth too slow, which only the loop can make up for.
  rig_.set("W.", "MaxLag=20 VelocityScale=0.9 PositionGain=50 PositionWindow=0.001");
  rig_.execute("OfW.Reset");
  rig_.until("OfW.Reset.Done");
  rig_.execute("OfW.Move", "Position=100 Velocity=500 Acceleration=5000 Deceleration=5000");
  rig_.until("OfW.Move.Done");
  EXPECT_NEAR(rig_["W.Drive.Position"], 100'000, 1);
  EXPECT_EQ(rig_.get("W.", "Drive.Mode"), "9");
}

}  // namespace
}  // namespace vplc::motion
