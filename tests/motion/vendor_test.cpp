// The names and rules of TwinCAT and CODESYS.
#include "motion/rig.hpp"
#include "st/translate.hpp"

namespace vplc::motion {
namespace {

using testing::HasSubstr;

constexpr const char* kTwinCat = R"({tool 'twincat'}
PROGRAM Main
VAR
  X, M : Tc2_MC2.AXIS_REF := (Modulo := 360, Acceleration := 5000, Deceleration := 5000, SlowJogVelocity := 3);
  Power, PowerM : MC_Power; Move : MC_MoveAbsolute; Index : MC_MoveModulo; Turn : MC_MoveVelocity;
  Stop : MC_Stop; Jog : MC_Jog; Gear : MC_GearIn; Place : MC_ReadActualPosition; Home : MC_Home;
  Define : MC_SetPosition; Status : MC_ReadStatus; Speed : MC_ReadActualVelocity;
  Reset : MC_Reset; Halt : MC_Halt; Shift : MC_MoveRelative; Out : MC_GearOut; Fault : MC_ReadAxisError;
  Override : LREAL := 100; Options : ST_MoveOptions; Stands : BOOL; Mode : MC_BufferMode;
END_VAR
X.ReadStatus();
M();
Mode := MC_BufferMode.MC_Aborting;
Stands := X.Status.MotionState = MC_AXISSTATE_STANDSTILL AND X.Status.NotMoving;
Power(Axis := X, Enable := TRUE, Enable_Positive := TRUE, Enable_Negative := TRUE, Override := Override);
PowerM(Axis := M, Enable := TRUE, Enable_Positive := TRUE, BufferMode := Mode, Options := );
Move(Axis := X, BufferMode := Mode, Options := Options);
Index(Axis := X); Turn(Axis := X); Stop(Axis := X); Jog(Axis := X); Home(Axis := X); Define(Axis := X);
Gear(Master := M, Slave := X); Place(Axis := X, Enable := TRUE); Status(Axis := X, Enable := TRUE);
)";

TEST(TwinCat, CountsAllTurnsAndIgnoresAnEdgeWhileBusy) {
  Rig rig(compile_text(kTwinCat));
  rig.until("Stands");
  rig.execute("Move", "Position=800 Velocity=1000");
  rig.execute("Move", "Position=0");
  rig.until("Move.Done");
  EXPECT_EQ(rig.get("", "Place.Position X.NcToPlc.ActPos X.NcToPlc.ModuloActPos Stands"),
            "800.0 800.0 80.0 1");
  rig.execute("Index", "Position=440 Velocity=1000 Direction=MC_Negative_Direction");
  rig.until("Index.Done");
  EXPECT_EQ(rig["X.NcToPlc.SetPos"], 440);
  rig.execute("Define", "Position=-1000 Mode=1");
  EXPECT_EQ(rig["Place.Position"], -560);
  rig.execute("Home");
  EXPECT_EQ(rig["Home.Error"], 1);
  rig.execute("Home", "HomingMode=MC_ForceCalibration");
  EXPECT_EQ(rig.get("", "Status.Status.Homed Place.Position"), "1 -560.0");
}

TEST(TwinCat, EndsAtVelocityAndStaysBusyInAStop) {
  Rig rig(compile_text(kTwinCat));
  rig.until("Stands");
  rig.set("", "Override=50");
  rig.execute("Turn", "Velocity=100 Direction=MC_Negative_Direction");
  rig.until("Turn.InVelocity");
  EXPECT_EQ(rig.get("", "Turn.Busy X.NcToPlc.SetVelo X.Status.NegativeDirection"), "0 -50.0 1");
  rig.execute("Stop");
  rig.until("Stop.Done");
  EXPECT_EQ(rig.get("", "Stop.Busy Turn.InVelocity Turn.CommandAborted X.Status.HasJob"),
            "1 1 0 0");
  rig.set("Stop.", "Execute=0");
  rig.scan();
  rig.execute("Gear", "RatioNumerator=0.25");
  rig.until("Gear.InGear", 2);
  EXPECT_EQ(rig.get("", "Stop.Busy Gear.Busy X.Status.Coupled"), "0 0 1");
}

TEST(TwinCat, AStopHoldsThoughItsExecuteBouncesWhileItBrakes) {
  Rig rig(compile_text(kTwinCat));
  rig.until("Stands");
  rig.execute("Turn", "Velocity=100");
  rig.until("Turn.InVelocity");
  rig.execute("Stop");
  rig.execute("Stop");
  rig.until("Stop.Done");
  rig.execute("Turn");
  EXPECT_EQ(rig.get("", "Stop.Done Turn.Error X.State"), "1 1 mcStopping");
}

TEST(TwinCat, IsListedAsUnconfirmed) {
  EXPECT_THAT(st::translate({{"main.st", kTwinCat}}, {}).meanings.unconfirmed,
              testing::Contains(HasSubstr("this tool's motion")));
}

TEST(TwinCat, JogsByItsMode) {
  Rig rig(compile_text(kTwinCat));
  rig.until("Stands");
  rig.set("Jog.", "JogForward=1 JogBackwards=1");
  rig.scan(10);
  EXPECT_EQ(rig["X.SetVelocity"], 3);
  rig.set("Jog.", "JogForward=0");
  rig.until("Jog.Done", 5);
  rig.scan(10);
  EXPECT_EQ(rig["Stands"], 1);
  const double position = rig["Place.Position"];
  rig.set("Jog.", "JogBackwards=0 Mode=MC_JOGMODE_INCHING Position=2 Velocity=50");
  for (const char* press : {"JogBackwards=0", "JogBackwards=1", "JogBackwards=0"}) {
    rig.set("Jog.", press);
    rig.scan();
  }
  rig.until("Jog.Done");
  EXPECT_NEAR(rig["Place.Position"], position - 2, 1e-12);
}

TEST(TwinCat, RefusesWhatItLacksByName) {
  const std::string text = kTwinCat;
  EXPECT_THAT(errors_of(text + "Home(Axis := X, bCalibrationCam := TRUE);"),
              HasSubstr("'bCalibrationCam'"));
  EXPECT_THAT(errors_of(text + "Options.EnableBlendingPosition := TRUE;"),
              HasSubstr("'EnableBlendingPosition'"));
  EXPECT_THAT(errors_of(text + "Mode := MC_BlendingLow;"),
              HasSubstr("MC_BlendingLow is not supported"));
  EXPECT_THAT(errors_of(text, {.dialect = {.rules = Level::k0_7}}), HasSubstr("upgrade --commit"));
}

TEST(Codesys, HasItsOwnPowerDirectionsAndRamps) {
  Rig rig(compile_text(R"({tool 'codesys'}
    VAR_GLOBAL X : AXIS_REF_VIRTUAL_SM3; END_VAR
    FUNCTION_BLOCK Watch VAR_IN_OUT Axis : SM3_Basic.AXIS_REF_SM3; END_VAR VAR_OUTPUT Stands : BOOL; END_VAR
      Stands := Axis.nAxisState = SMC_AXIS_STATE.standstill AND Axis.nAxisState = 3;
    END_FUNCTION_BLOCK
    PROGRAM Main
    VAR
      Power : MC_Power := (Enable := TRUE, bRegulatorOn := TRUE, bDriveStart := TRUE);
      Turn : MC_MoveVelocity; Seen : Watch; IsFine : BOOL; Way : INT := -1;
      Move : MC_MoveAbsolute; Jog : MC_Jog; Cam : MC_CamIn := (StartMode := ramp_in); Define : MC_SetPosition;
    END_VAR
    Power(Axis := X);
    Seen(Axis := X);
    Turn(Axis := X, Velocity := 100, Acceleration := 1000, Deceleration := 1000, Jerk := 10000, Direction := Way);
    Move(Axis := X, Direction := MC_DIRECTION.shortest, BufferMode := MC_BUFFER_MODE.Buffered);
    IsFine := Turn.ErrorID = SMC_ERROR.SMC_NO_ERROR;
    END_PROGRAM)"));
  rig.until("Seen.Stands");
  rig.execute("Turn");
  EXPECT_EQ(rig.until("Turn.InVelocity"), 50);
  rig.set("", "Power.Enable=0 Power.bRegulatorOn=0 X.eRampType=quadratic Way=1");
  rig.execute("Turn");
  EXPECT_NEAR(rig.until("Turn.InVelocity"), 150, 1);
  EXPECT_EQ(rig.get("", "X.fActVelocity X.nAxisState Turn.Busy IsFine"),
            "100.0 continuous_motion 1 1");
  rig.set("", "Power.Enable=1");
  rig.scan(2);
  EXPECT_EQ(rig.get("", "X.nAxisState Power.bRegulatorRealState"), "power_off 0");
}

TEST(Codesys, PutsTheZeroOfARelativeCamWhereTheMasterIs) {
  Rig rig(compile_text(R"({tool 'codesys'}
    PROGRAM Main
    VAR
      M, X : AXIS_REF_VIRTUAL_SM3; Select : MC_CamTableSelect; Cam : MC_CamIn;
      Power : MC_Power := (Enable := TRUE, bRegulatorOn := TRUE, bDriveStart := TRUE);
      Table : MC_CAM_REF := (Count := 2, Points := [(Master := -10, Slave := -5, Curve := mcLine),
                                                    (Master := 10, Slave := 5)]);
    END_VAR
    Power(Axis := X);
    Select(Master := M, Slave := X, CamTable := Table, Execute := TRUE, MasterAbsolute := FALSE);
    Cam(Master := M, Slave := X, CamTableID := Select.CamTableID, Execute := Power.Status);
    END_PROGRAM)"));
  rig.scan(5);
  EXPECT_EQ(rig.get("", "Cam.InSync X.SetPosition"), "1 0.0");
}

}  // namespace
}  // namespace vplc::motion
