// What the axes of TwinCAT's Tc2_MC2 and of CODESYS's SM3_Basic have besides.

// A further definition adds to the text of a name.
{define VENDOR_SETTINGS} (* Of a vendor: *)
{define VENDOR_OUTPUTS} (* Of a vendor: *)
{define VENDOR_STATE} (* Of a vendor: *)
{define VENDOR_METHODS} (* Of a vendor: *)
{define VENDOR_HALTED} (* Of a vendor: *)
{define VENDOR_BEFORE} (* Of a vendor: *)
{define VENDOR_AFTER} (* Of a vendor: *)
{twincat codesys}{define VENDOR_BEFORE} ReadStatus();

{for codesys}
TYPE AXIS_REF_SM3 : AXIS_REF; END_TYPE
TYPE AXIS_REF_VIRTUAL_SM3 : AXIS_REF; END_TYPE
TYPE SMC_ERROR : MC_ERROR; END_TYPE
TYPE SMC_AXIS_STATE : MC_AXIS_STATE; END_TYPE
TYPE MC_StartMode : MC_START_MODE; END_TYPE
TYPE SMC_RAMPTYPE : (trapez, quadratic := 2); END_TYPE

{define VENDOR_SETTINGS} eRampType : SMC_RAMPTYPE;
{define VENDOR_OUTPUTS}
  nAxisState : SMC_AXIS_STATE;
  fSetPosition, fSetVelocity, fSetAcceleration, fActPosition, fActVelocity : LREAL;
  bRegulatorRealState, bDriveStartRealState, bCommunication : BOOL;
{end}
{define VENDOR_METHODS}
  METHOD ReadStatus
    nAxisState := State;
    fSetPosition := SetPosition;
    fSetVelocity := SetVelocity;
    fSetAcceleration := SetAcceleration;
    fActPosition := ActualPosition;
    fActVelocity := ActualVelocity;
    bRegulatorRealState := Powered;
    bDriveStartRealState := Powered;
    bCommunication := IsHeard OR Wiring = MC__Wiring#mc__Virtual;
  END_METHOD
{end}

{for twincat}
TYPE MC_BufferMode : MC_BUFFER_MODE; END_TYPE
TYPE MC_HomingMode : MC_HOMING_MODE; END_TYPE

// It has none of its members here, so that each is refused by its name.
TYPE ST_MoveOptions : STRUCT __None : BOOL; END_STRUCT END_TYPE

TYPE E_JogMode : (
  MC_JOGMODE_STANDARD_SLOW, MC_JOGMODE_STANDARD_FAST, MC_JOGMODE_CONTINOUS, MC_JOGMODE_INCHING);
END_TYPE

TYPE MC_AxisStates : (
  MC_AXISSTATE_UNDEFINED, MC_AXISSTATE_DISABLED, MC_AXISSTATE_STANDSTILL, MC_AXISSTATE_ERRORSTOP,
  MC_AXISSTATE_STOPPING, MC_AXISSTATE_HOMING, MC_AXISSTATE_DISCRETEMOTION,
  MC_AXISSTATE_CONTINOUSMOTION, MC_AXISSTATE_SYNCHRONIZEDMOTION);
END_TYPE

TYPE NCTOPLC_AXIS_REF : STRUCT
  ErrorCode : DWORD;
  ActPos, ModuloActPos, ActVelo, PosDiff, SetPos, ModuloSetPos, SetVelo, SetAcc : LREAL;
END_STRUCT END_TYPE

TYPE ST_AxisStatus : STRUCT
  MotionState : MC_AxisStates;
  ErrorId : UDINT;
  Error, ErrorStop, Disabled, Stopping, StandStill, Homing : BOOL;
  DiscreteMotion, ContinuousMotion, SynchronizedMotion : BOOL;
  ConstantVelocity, Accelerating, Decelerating : BOOL;
  Operational, ControlLoopClosed, HasJob, Homed, HomingBusy, Coupled : BOOL;
  Moving, NotMoving, PositiveDirection, NegativeDirection, DriveDeviceError, IoDataInvalid : BOOL;
END_STRUCT END_TYPE

{define VENDOR_SETTINGS} SlowJogVelocity, FastJogVelocity : LREAL;
{define VENDOR_OUTPUTS} NcToPlc : NCTOPLC_AXIS_REF; Status : ST_AxisStatus;
{define VENDOR_METHODS}
  METHOD ReadStatus
    NcToPlc.ErrorCode := ErrorID;
    NcToPlc.SetPos := Unwrapped();
    NcToPlc.ActPos := NcToPlc.SetPos - Lag;
    NcToPlc.ModuloSetPos := SetPosition;
    NcToPlc.ModuloActPos := ActualPosition;
    // In TwinCAT, a linear axis has a modulo factor too, which is 360 by default.
    MC__Wrap(NcToPlc.ModuloSetPos, SEL(Span > 0.0, 360.0, Span));
    MC__Wrap(NcToPlc.ModuloActPos, SEL(Span > 0.0, 360.0, Span));
    NcToPlc.ActVelo := ActualVelocity;
    NcToPlc.PosDiff := Lag;
    NcToPlc.SetVelo := SetVelocity;
    NcToPlc.SetAcc := SetAcceleration;
    Status.MotionState := MUX(
        TO_INT(State), MC_AxisStates#MC_AXISSTATE_DISABLED, MC_AxisStates#MC_AXISSTATE_ERRORSTOP,
        MC_AxisStates#MC_AXISSTATE_STOPPING, MC_AxisStates#MC_AXISSTATE_STANDSTILL,
        MC_AxisStates#MC_AXISSTATE_DISCRETEMOTION, MC_AxisStates#MC_AXISSTATE_CONTINOUSMOTION,
        MC_AxisStates#MC_AXISSTATE_SYNCHRONIZEDMOTION, MC_AxisStates#MC_AXISSTATE_HOMING);
    Status.ErrorId := ErrorID;
    Status.ErrorStop := State = MC_AXIS_STATE#mcErrorStop;
    Status.Error := Status.ErrorStop;
    Status.Disabled := State = MC_AXIS_STATE#mcDisabled;
    Status.Stopping := State = MC_AXIS_STATE#mcStopping;
    Status.StandStill := State = MC_AXIS_STATE#mcStandstill;
    Status.Homing := State = MC_AXIS_STATE#mcHoming;
    Status.DiscreteMotion := State = MC_AXIS_STATE#mcDiscreteMotion;
    Status.ContinuousMotion := State = MC_AXIS_STATE#mcContinuousMotion;
    Status.SynchronizedMotion := State = MC_AXIS_STATE#mcSynchronizedMotion;
    Status.Operational := Powered;
    Status.ControlLoopClosed := Powered;
    Status.HasJob := State > MC_AXIS_STATE#mcStandstill OR IsBraking
                     OR (Status.Stopping AND NOT IsReached);
    Status.Homed := Homed;
    Status.HomingBusy := Status.Homing;
    Status.Coupled := Status.SynchronizedMotion;
    Status.PositiveDirection := Powered AND SetVelocity > 0.0;
    Status.NegativeDirection := Powered AND SetVelocity < 0.0;
    Status.Moving := Status.PositiveDirection OR Status.NegativeDirection;
    Status.NotMoving := NOT Status.Moving;
    Status.ConstantVelocity := Status.Moving AND SetAcceleration = 0.0;
    Status.Accelerating := SetVelocity * SetAcceleration > 0.0;
    Status.Decelerating := SetVelocity * SetAcceleration < 0.0;
    Status.DriveDeviceError := Drive.StatusWord.3;
    Status.IoDataInvalid := NOT IsHeard AND Wiring <> MC__Wiring#mc__Virtual;
  END_METHOD
{end}
