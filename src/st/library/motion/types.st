// The types of the motion library. See motion.hpp for the words in braces.

TYPE MC_ERROR : WORD (
{codesys} SMC_NO_ERROR := 0,
  mcNoError := 0,
  // These refuse one command.
  mcErrorDisabled := 16#7001, mcErrorInErrorStop, mcErrorStopping, mcErrorWrongState,
  mcErrorParameter, mcErrorNoLimits, mcErrorTooFast, mcErrorBufferMode, mcErrorBufferFull,
  mcErrorNotWired, mcErrorCamTable, mcErrorOffCam, mcErrorMasterLoop, mcErrorProbeInUse,
  // These also stop the axis.
  mcErrorSettings := 16#7101, mcErrorHalted, mcErrorNoDrive, mcErrorDriveOff, mcErrorDriveFault,
  mcErrorLag, mcErrorLimit, mcErrorDirection, mcErrorMasterLost, mcErrorSetpointJump,
  mcErrorHoming);
END_TYPE

TYPE MC_AXIS_STATE : (
{codesys} power_off, errorstop, stopping, standstill, discrete_motion, continuous_motion,
{codesys} synchronized_motion, homing,
  mcDisabled := 0, mcErrorStop, mcStopping, mcStandstill, mcDiscreteMotion, mcContinuousMotion,
  mcSynchronizedMotion, mcHoming);
END_TYPE

TYPE MC_DIRECTION : (
{twincat} MC_Positive_Direction := 1, MC_Shortest_Way, MC_Negative_Direction, MC_Current_Direction,
{codesys} shortest := 0, positive, current, negative := -1,
{codesys} mcShortestWay := 0, mcPositiveDirection, mcCurrentDirection, mcNegativeDirection := -1);
{standard twincat} mcPositiveDirection := 1, mcShortestWay, mcNegativeDirection, mcCurrentDirection);
END_TYPE

TYPE MC_BUFFER_MODE : (
{twincat} MC_Aborting, MC_Buffered,
{codesys} Aborting, Buffered,
  mcAborting := 0, mcBuffered);
END_TYPE

TYPE MC_HOMING_MODE : (
{twincat} MC_DefaultHoming, MC_Direct, MC_ForceCalibration, MC_ResetCalibration,
  mcDefaultHoming := 0, mcDirect, mcForceCalibration, mcResetCalibration);
END_TYPE

TYPE MC_START_MODE : (
{codesys} absolute, relative, ramp_in,
  mcAbsolute := 0, mcRelative, mcRampIn);
END_TYPE

TYPE MC_CAM_CURVE : (mcQuintic, mcCubic, mcLine); END_TYPE

// `Curve` leads from this point to the next. `Slope` and `Bend` are the first two derivatives.
TYPE MC_CAM_POINT : STRUCT
  Master, Slave, Slope, Bend : LREAL;
  Curve : MC_CAM_CURVE;
END_STRUCT END_TYPE

TYPE MC_CAM_REF : STRUCT
  Count : INT;
  Points : ARRAY[1..128] OF MC_CAM_POINT;
END_STRUCT END_TYPE

TYPE MC_CAM_ID : STRUCT
  Table : REFERENCE TO MC_CAM_REF;
  Periodic, MasterAbsolute, SlaveAbsolute : BOOL;
END_STRUCT END_TYPE

TYPE MC__Kind : (
  mc__None, mc__Move, mc__Turn, mc__Coast, mc__Halt, mc__Stop, mc__Home, mc__Gear, mc__Cam);
END_TYPE

TYPE MC__Fate : (mc__Aborted, mc__Waiting, mc__Active, mc__Reached, mc__Done, mc__Failed); END_TYPE

// The numbers are those that check/axes.cpp passes.
TYPE MC__Wiring : (mc__Virtual, mc__Encoder, mc__CyclicPosition, mc__CyclicVelocity); END_TYPE

TYPE MC__Homing : (mc__Cyclic, mc__Entering, mc__Begun, mc__Seeking, mc__Halting, mc__Leaving);
END_TYPE

// A `Jerk` of 0 is no limit.
TYPE MC__Limits : STRUCT Velocity, Acceleration, Deceleration, Jerk : LREAL; END_STRUCT END_TYPE

// What a block asks of an axis.
TYPE MC__Order : STRUCT
  Id : UDINT;
  Kind : MC__Kind;
  BufferMode : MC_BUFFER_MODE;
  Limits : MC__Limits;
  // A position, a distance, or the offset of a cam's slave.
  Target : LREAL;
  IsRelative : BOOL;
  // The position counts all the turns of a modulo axis.
  IsUnwrapped : BOOL;
  Direction : MC_DIRECTION;
  MoreTurns : LINT;
  // The slave goes so far while the master goes so far. For a cam they are its two scalings.
  OfSlave, OfMaster : LREAL;
  Master : REFERENCE TO AXIS_REF;
  Cam : MC_CAM_ID;
  MasterOffset : LREAL;
  // The slave makes up the way that it loses while it takes on the velocity.
  IsLocked : BOOL;
  RampsIn : BOOL;
END_STRUCT END_TYPE

// A block that must later undo something at its axis has one of these, and the axis a reference to
// it. A deploy that removes the block makes that NULL, and the axis then undoes it by itself.
TYPE MC__Tie : STRUCT Unused : BOOL; END_STRUCT END_TYPE
// `Id` is that of the block's order, or 0.
TYPE MC__Holder : STRUCT Tie : REFERENCE TO MC__Tie; Id : UDINT; END_STRUCT END_TYPE

TYPE MC__Ending : STRUCT Id : UDINT; Fate : MC__Fate; Cause : MC_ERROR; END_STRUCT END_TYPE

FUNCTION MC__Floor : LINT
  VAR_INPUT Value : LREAL; END_VAR
  MC__Floor := TRUNC_LINT(Value);
  IF TO_LREAL(MC__Floor) > Value THEN MC__Floor := MC__Floor - 1; END_IF;
END_FUNCTION

// Brings `Value` into [0, Span), and gives the spans that it took off. A span of 0 takes off none.
FUNCTION MC__Wrap : LINT
  VAR_IN_OUT Value : LREAL; END_VAR
  VAR_INPUT Span : LREAL; END_VAR
  IF Span <= 0.0 OR (Value >= 0.0 AND Value < Span) THEN RETURN; END_IF;
  MC__Wrap := MC__Floor(Value / Span);
  Value := MAX(Value - TO_LREAL(MC__Wrap) * Span, 0.0);
  IF Value >= Span THEN
    Value := 0.0;
    MC__Wrap := MC__Wrap + 1;
  END_IF;
END_FUNCTION

// 1 or -1, or 0 for what may be a rounding error.
FUNCTION MC__Sign : LREAL
  VAR_INPUT Value : LREAL; END_VAR
  IF ABS(Value) > 1.0E-9 THEN MC__Sign := SEL(Value > 0.0, -1.0, 1.0); END_IF;
END_FUNCTION

// `Value` if it can serve as a deceleration or a jerk, and `Otherwise` if not.
FUNCTION MC__Usable : LREAL
  VAR_INPUT Value, Otherwise : LREAL; END_VAR
  MC__Usable := SEL(Value > 0.0 AND Value < 1.0E100, Otherwise, Value);
END_FUNCTION

FUNCTION MC__Seconds : LREAL
  VAR_INPUT Span : LTIME; END_VAR
  MC__Seconds := TO_LREAL(LTIME_TO_LINT(Span)) / 1.0E9;
END_FUNCTION
