// The states of one axis, and the rules for Execute and the outputs.
#include "motion/rig.hpp"

namespace vplc::motion {
namespace {

class Block : public testing::Test {
 protected:
  Block() { rig_.set("X.", "Acceleration=1000 Deceleration=1000"); }

  std::string outputs(const std::string& block) {
    return rig_.get("OfX." + block, ".Done .Busy .Active .CommandAborted .Error");
  }
  std::string state() { return rig_.get("X.", "State"); }
  void make_modulo() {
    rig_.set("", "X.Modulo=360 OfX.Power.Enable=0");
    rig_.scan();
    rig_.set("", "OfX.Power.Enable=1");
    rig_.until("X.Powered");
  }

  Rig rig_;
};

TEST_F(Block, IsDoneWhileExecuteLastsAndForOneCall) {
  rig_.execute("OfX.Move", "Position=10 Velocity=100");
  EXPECT_EQ(outputs("Move"), "0 1 1 0 0");
  EXPECT_EQ(state(), "mcDiscreteMotion");
  rig_.set("OfX.Move.", "Position=99");  // Too late.
  rig_.scan(200);
  EXPECT_EQ(outputs("Move"), "1 0 0 0 0");
  EXPECT_EQ(rig_.get("X.", "State SetPosition"), "mcStandstill 10.0");
  rig_.execute("OfX.Move");
  rig_.set("OfX.Move.", "Execute=0");
  rig_.until("OfX.Move.Done");
  EXPECT_EQ(rig_["X.SetPosition"], 99);
  rig_.scan();
  EXPECT_EQ(outputs("Move"), "0 0 0 0 0");
}

TEST_F(Block, IsAbortedByAnotherOrWaitsForIt) {
  rig_.execute("OfX.Move", "Position=10 Velocity=100");
  rig_.execute("OfX.Move2", "Position=20 Velocity=100");
  rig_.scan();
  EXPECT_EQ(outputs("Move"), "0 0 0 1 0");
  rig_.execute("OfX.Shift", "Distance=-5 Velocity=100 BufferMode=mcBuffered");
  EXPECT_EQ(outputs("Shift"), "0 1 0 0 0");
  rig_.execute("OfX.Turn", "Velocity=100 BufferMode=mcBuffered");
  EXPECT_EQ(rig_.get("OfX.Turn.", "Error ErrorID"), "1 28681");
  rig_.until("OfX.Move2.Done");
  EXPECT_EQ(rig_["X.SetPosition"], 20);
  rig_.until("OfX.Shift.Done");
  EXPECT_NEAR(rig_["X.SetPosition"], 15, 1e-12);
}

TEST_F(Block, ThatWaitsGoesBeforeOneThatIsBufferedAsThePresentOneEnds) {
  const auto program = compile_text(R"(PROGRAM Main
    VAR
      X : AXIS_REF_VIRTUAL := (Acceleration := 1.0E4, Deceleration := 1.0E4);
      Power : MC_Power; A, B, C : MC_MoveAbsolute := (Velocity := 100.0, BufferMode := mcBuffered);
    END_VAR
    Power(Axis := X, Enable := TRUE);
    A(Axis := X, Execute := Power.Status, Position := 10.0);
    B(Axis := X, Execute := Power.Status, Position := 30.0);
    C(Axis := X, Execute := A.Done);
    END_PROGRAM)");
  Rig rig(program);
  rig.until("C.Done");
  EXPECT_EQ(rig.get("", "B.Done X.SetPosition"), "1 0.0");
}

TEST_F(Block, ARoundingErrorAtTheEndOfAMoveIsNoDirection) {
  rig_.set("OfX.Power.", "EnableNegative=0");
  // Its last velocity comes out as -1.8e-15.
  rig_.execute("OfX.Shift", "Distance=1 Velocity=500 Acceleration=500 Deceleration=500 Jerk=50000");
  rig_.until("OfX.Shift.Done");
  rig_.execute("OfX.Turn", "Velocity=100 Direction=mcCurrentDirection");
  rig_.until("OfX.Turn.InVelocity");
  EXPECT_EQ(rig_["X.SetVelocity"], 100);
}

TEST_F(Block, ThatIsRefusedLeavesTheMotionAlone) {
  rig_.set("X.", "MaxVelocity=200");
  rig_.execute("OfX.Turn", "Velocity=-100");
  for (const char* wrong : {"Velocity=0", "Velocity=201", "Velocity=1 Jerk=-1",
                            "Jerk=0 BufferMode=INT#3", "BufferMode=mcAborting Position=1E300"}) {
    rig_.execute("OfX.Move", wrong);
    EXPECT_EQ(outputs("Move"), "0 0 0 0 1") << wrong;
  }
  rig_.until("OfX.Turn.InVelocity");
  EXPECT_EQ(rig_.get("X.", "State SetVelocity"), "mcContinuousMotion -100.0");
  rig_.set("OfX.Turn.", "Execute=0");
  rig_.scan();
  EXPECT_EQ(rig_.get("OfX.Turn.", "InVelocity Busy Active"), "0 1 1");
}

TEST_F(Block, StopHoldsTheAxisUntilEveryStopLetsGo) {
  rig_.execute("OfX.Turn", "Velocity=100");
  rig_.scan(100);
  rig_.execute("OfX.Stop", "Deceleration=500");
  EXPECT_EQ(rig_.until("OfX.Stop.Done"), 100);
  rig_.execute("OfX.Stop2");
  rig_.set("OfX.Stop2.", "Execute=0");
  rig_.execute("OfX.Move", "Position=1 Velocity=1");
  EXPECT_EQ(outputs("Move"), "0 0 0 0 1");
  EXPECT_EQ(rig_["OfX.Turn.CommandAborted"], 1);
  rig_.scan(10);
  EXPECT_EQ(state(), "mcStopping");
  rig_.set("OfX.Stop.", "Execute=0");
  rig_.scan();
  EXPECT_EQ(rig_.get("X.", "State SetVelocity"), "mcStandstill 0.0");
}

TEST_F(Block, AStopThatHoldsTheAxisNoLongerIsNotDone) {
  rig_.execute("OfX.Stop");
  rig_.until("OfX.Stop.Done");
  rig_.set("OfX.", "Power.Enable=0");
  rig_.scan(2);
  EXPECT_EQ(outputs("Stop"), "0 0 0 1 0");
  rig_.set("OfX.", "Power.Enable=1");
  rig_.until("X.Powered");
  rig_.execute("OfX.Stop");
  rig_.until("OfX.Stop.Done");
  rig_.halt(1);
  rig_.scan();
  EXPECT_EQ(outputs("Stop"), "0 0 0 0 1");
}

TEST_F(Block, LosingPowerAbortsAndNothingResumes) {
  rig_.execute("OfX.Turn", "Velocity=100");
  rig_.scan(10);
  rig_.set("OfX.", "Power.Enable=0 Status.Enable=1");
  rig_.scan(2);
  EXPECT_EQ(rig_.get("OfX.", "Turn.CommandAborted Power.Status Status.Disabled"), "1 0 1");
  const double position = rig_["X.SetPosition"];
  rig_.set("OfX.", "Power.Enable=1");
  rig_.scan(10);
  EXPECT_EQ(rig_.get("OfX.", "Power.Status Status.Standstill"), "1 1");
  EXPECT_EQ(rig_["X.SetPosition"], position);
}

TEST_F(Block, ModuloMovesGoTheWayThatTheyAreTold) {
  make_modulo();
  const auto travel = [&](const std::string& values) {
    rig_.execute("OfX.Move", values + " Velocity=2000");
    double sum = 0;
    for (; rig_["OfX.Move.Busy"] != 0; rig_.scan()) sum += rig_["X.SetVelocity"] * kSeconds;
    EXPECT_EQ(rig_["X.SetPosition"], rig_["OfX.Move.Position"]);
    return sum;
  };
  EXPECT_NEAR(travel("Position=350.1"), -9.9, 0.01);
  EXPECT_NEAR(travel("Position=0.1 Direction=mcCurrentDirection"), -350, 0.01);
  EXPECT_NEAR(travel("Position=0 Direction=mcPositiveDirection"), 359.9, 0.01);
  EXPECT_NEAR(travel("Position=0 Direction=mcNegativeDirection"), 0, 0.01);
  // It needs 500 degrees to stop, so it goes round.
  rig_.execute("OfX.Turn", "Velocity=1000");
  rig_.until("OfX.Turn.InVelocity");
  EXPECT_NEAR(travel("Position=150 Direction=mcPositiveDirection"), 730, 10);
  rig_.execute("OfX.Move", "Position=360");
  EXPECT_EQ(outputs("Move"), "0 0 0 0 1");
}

TEST_F(Block, JogMovesOnlyWhileItIsHeld) {
  rig_.set("OfX.Jog.", "Velocity=10 JogBackward=1");
  rig_.scan(20);
  EXPECT_EQ(rig_["X.SetVelocity"], -10);
  rig_.set("OfX.Jog.", "JogBackward=0 JogForward=1");
  rig_.scan(20);
  EXPECT_EQ(rig_["X.SetVelocity"], 10);
  rig_.set("OfX.Jog.", "JogBackward=1 Deceleration=-1");
  rig_.until("OfX.Jog.Done", 10);
  EXPECT_EQ(rig_.get("X.", "State SetVelocity"), "mcStandstill 0.0");
}

TEST_F(Block, OverrideSlowsAMoveThatStillArrives) {
  rig_.execute("OfX.Move", "Position=50 Velocity=100 Jerk=50000");
  rig_.scan(100);
  rig_.set("OfX.Slow.", "Enable=1 VelFactor=0");
  rig_.scan(500);
  EXPECT_EQ(rig_["X.SetVelocity"], 0);
  EXPECT_EQ(outputs("Move"), "0 1 1 0 0");
  rig_.set("OfX.Slow.", "VelFactor=0.25");
  rig_.scan(100);
  EXPECT_EQ(rig_["X.SetVelocity"], 25);
  rig_.until("OfX.Move.Done");
  EXPECT_NEAR(rig_["X.Phase"], 50, 1e-12);
}

TEST_F(Block, LimitsRefuseATargetAndStopAnEndlessMoveInTime) {
  rig_.set("X.", "LowLimit=-10 HighLimit=100");
  rig_.execute("OfX.Home", "Position=5");
  rig_.until("OfX.Home.Done");
  rig_.execute("OfX.Move", "Position=101 Velocity=100");
  EXPECT_EQ(outputs("Move"), "0 0 0 0 1");
  rig_.execute("OfX.Turn", "Velocity=200");
  rig_.scan(500);
  EXPECT_EQ(rig_.get("X.", "State ErrorID SetVelocity"), "mcErrorStop mcErrorLimit 0.0");
  EXPECT_NEAR(rig_["X.SetPosition"], 99.75, 0.25);
  rig_.execute("OfX.Reset");
  rig_.execute("OfX.Move", "Position=-10");
  rig_.until("OfX.Move.Done");
}

TEST_F(Block, AForbiddenDirectionStopsTheAxis) {
  rig_.execute("OfX.Turn", "Velocity=100");
  rig_.scan(100);
  rig_.set("OfX.Power.", "EnablePositive=0");
  rig_.scan(60);
  EXPECT_EQ(rig_.get("X.", "ErrorID SetVelocity"), "mcErrorDirection 0.0");
  EXPECT_EQ(rig_.get("OfX.Turn.", "Busy Error"), "0 1");
}

TEST_F(Block, AStopOfTheProgramEndsAVirtualMotionToo) {
  rig_.execute("OfX.Turn", "Velocity=100");
  rig_.scan(100);
  const double position = rig_["X.SetPosition"];
  rig_.halt(1);
  rig_.scan(10);
  EXPECT_EQ(rig_.get("", "X.ErrorID OfX.Turn.Error M.State"), "mcErrorHalted 1 mcStandstill");
  rig_.execute("OfX.Reset");
  rig_.scan(10);
  EXPECT_EQ(state(), "mcStandstill");
  EXPECT_EQ(rig_["X.SetPosition"], position);
}

}  // namespace
}  // namespace vplc::motion
