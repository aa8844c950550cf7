// The blocks of PLCopen's Motion Control, part 1, that command axes.

{standard}{define ERRORS} Error : BOOL; ErrorID : WORD;
{twincat}{define ERRORS} Error : BOOL; ErrorID : UDINT;
{codesys}{define ERRORS} Error : BOOL; ErrorID : SMC_ERROR;
{standard codesys}{define OPTIONS} (* None. *)
{twincat}{define OPTIONS} Options : ST_MoveOptions;
// Whether a block's work is over once its axis is in velocity or in gear.
{standard codesys}{define ENDS} FALSE
{twincat}{define ENDS} TRUE
{define FAILS} Error := Job.Cause <> MC_ERROR#mcNoError; ErrorID := Job.Cause;
{define BUFFER} BufferMode : MC_BUFFER_MODE; {OPTIONS}
{define RAMPS} Acceleration, Deceleration, Jerk : LREAL;
{define OUTCOME} Busy, Active, CommandAborted : BOOL; {ERRORS}
{define LOCALS} VAR Job : MC__Job; END_VAR VAR_TEMP Order : MC__Order; END_VAR
{define SHOWS} Busy := Job.Busy; Active := Job.Active; CommandAborted := Job.Aborted; {FAILS}
{define SLOWS} Order.Limits.Deceleration := Deceleration; Order.Limits.Jerk := Jerk;
{define LIMITS} Order.Limits.Acceleration := Acceleration; {SLOWS} Order.BufferMode := BufferMode;

// The rules for Execute and the outputs. An outcome lasts while Execute does, and for one call.
// No order outlives a restart, and a restore must neither give nor hide one.
FUNCTION_BLOCK MC__Job
  VAR_OUTPUT NON_RETAIN
    Id : UDINT;
    Busy, Active, Reached, Done, Aborted : BOOL;
    Cause : MC_ERROR;
  END_VAR
  VAR NON_RETAIN WasOn, WasReached : BOOL; END_VAR

  METHOD Begins : BOOL
    VAR_INPUT Execute : BOOL; END_VAR
    Begins := Execute AND NOT WasOn;
{twincat} Begins := Begins AND NOT Busy;
    WasOn := Execute;
    IF Begins OR NOT Execute THEN
      Done := FALSE;
      Aborted := FALSE;
      Cause := MC_ERROR#mcNoError;
    END_IF;
    Busy := Busy OR Begins;
    WasReached := WasReached AND NOT Begins;
  END_METHOD

  METHOD Give
    VAR_IN_OUT Axis : AXIS_REF; Order : MC__Order; END_VAR
    Id := Axis.Give(Order);
  END_METHOD

  // Ends the axis's present motion with the ramp that it was given.
  METHOD Halt
    VAR_IN_OUT Axis : AXIS_REF; END_VAR
    Id := Axis.Halt();
  END_METHOD

  METHOD Conclude
    VAR_INPUT Why : MC_ERROR; END_VAR
    Cause := Why;
    Done := Why = MC_ERROR#mcNoError;
    Busy := FALSE;
    Active := FALSE;
    Reached := FALSE;
  END_METHOD

  METHOD Abort
    Conclude(MC_ERROR#mcNoError);
    Done := FALSE;
    Aborted := TRUE;
  END_METHOD

  METHOD Follow
    VAR_IN_OUT Axis : AXIS_REF; END_VAR
    VAR_INPUT EndsWhenReached : BOOL; END_VAR
    VAR Ending : MC__Ending; END_VAR
    IF NOT Busy THEN RETURN; END_IF;
    Ending := Axis.FateOf(Id);
    Reached := Ending.Fate = MC__Fate#mc__Reached AND (WasOn OR NOT WasReached);
    WasReached := WasReached OR Reached;
    Active := Ending.Fate = MC__Fate#mc__Reached OR Ending.Fate = MC__Fate#mc__Active;
    IF Ending.Fate = MC__Fate#mc__Aborted THEN
      Abort();
    ELSIF Ending.Fate >= MC__Fate#mc__Done OR (Reached AND EndsWhenReached) THEN
      Conclude(Ending.Cause);
    END_IF;
  END_METHOD
END_FUNCTION_BLOCK

FUNCTION_BLOCK MC_Power
  VAR_IN_OUT Axis : AXIS_REF; END_VAR
{standard} VAR_INPUT Enable : BOOL; EnablePositive, EnableNegative : BOOL := TRUE; END_VAR
{twincat} VAR_INPUT Enable, Enable_Positive, Enable_Negative : BOOL; Override : LREAL := 100.0; END_VAR
{twincat} VAR_INPUT BufferMode : MC_BUFFER_MODE; END_VAR
{codesys} VAR_INPUT Enable, bRegulatorOn, bDriveStart : BOOL; END_VAR
{standard} VAR_OUTPUT Status, Valid : BOOL; {ERRORS} END_VAR
{twincat} VAR_OUTPUT Status, Busy, Active : BOOL; {ERRORS} END_VAR
{codesys} VAR_OUTPUT Status, bRegulatorRealState, bDriveStartRealState, Busy : BOOL; {ERRORS} END_VAR
{twincat} VAR NON_RETAIN Applied : LREAL := 100.0; END_VAR
  VAR_TEMP Cause : MC_ERROR; END_VAR
{standard} Axis.Power(Enable, EnablePositive, EnableNegative);
{twincat} Axis.Power(Enable, Enable_Positive, Enable_Negative);
{twincat} IF Override <> Applied THEN Cause := Axis.Slow(Override / 100.0); END_IF;
{twincat} IF Cause = MC_ERROR#mcNoError THEN Applied := Override; END_IF;
{twincat} IF BufferMode <> MC_BUFFER_MODE#mcAborting THEN Cause := MC_ERROR#mcErrorBufferMode; END_IF;
{codesys} IF Enable THEN Axis.Power(bRegulatorOn AND bDriveStart, TRUE, TRUE); END_IF;
  Status := Axis.Powered;
  IF Enable AND NOT Status THEN Cause := Axis.ErrorID; END_IF;
  IF Enable AND Axis.Wiring = MC__Wiring#mc__Encoder THEN Cause := MC_ERROR#mcErrorNotWired; END_IF;
  Error := Cause <> MC_ERROR#mcNoError;
  ErrorID := Cause;
{standard} Valid := Enable AND NOT Error;
{twincat codesys} Busy := Enable AND NOT Error;
{twincat} Active := Busy;
{codesys} bRegulatorRealState := Status; bDriveStartRealState := Status;
END_FUNCTION_BLOCK

// It is done once the axis can take an order again, if that has power to come back.
FUNCTION_BLOCK MC_Reset
  VAR_IN_OUT Axis : AXIS_REF; END_VAR
  VAR_INPUT Execute : BOOL; END_VAR
  VAR_OUTPUT Done, Busy : BOOL; {ERRORS} END_VAR
  VAR NON_RETAIN Job : MC__Job; Since : LTIME; IsCleared : BOOL; END_VAR
  IF Job.Begins(Execute) THEN
    Since := LTIME();
    IsCleared := FALSE;
  END_IF;
  IF Job.Busy THEN
    IF Axis.IsBraking THEN Since := LTIME(); END_IF;
    Axis.Reset(NOT IsCleared);
    IF Axis.State = MC_AXIS_STATE#mcErrorStop THEN
      IF IsCleared OR LTIME() - Since > LTIME#2s THEN
        Axis.Reset(FALSE);
        Job.Conclude(Axis.ErrorID);
      END_IF;
    ELSIF Axis.Powered OR NOT Axis.IsWanted THEN
      Job.Conclude(MC_ERROR#mcNoError);
    ELSIF LTIME() - Since > LTIME#5s THEN
      Job.Conclude(SEL(Axis.IsHeard, MC_ERROR#mcErrorNoDrive, MC_ERROR#mcErrorDriveOff));
    ELSE
      IsCleared := TRUE;
    END_IF;
  END_IF;
  Done := Job.Done;
  Busy := Job.Busy;
  {FAILS}
END_FUNCTION_BLOCK

FUNCTION_BLOCK MC_Home
  VAR_IN_OUT Axis : AXIS_REF; END_VAR
  VAR_INPUT
    Execute : BOOL;
{standard codesys} Position : LREAL;
    // TwinCAT's default is a setting that vplc lacks, so this one is refused.
{twincat} Position : LREAL := 1.0E300;
    HomingMode : MC_HOMING_MODE;
    BufferMode : MC_BUFFER_MODE;
  END_VAR
  VAR_OUTPUT Done, {OUTCOME} END_VAR
  {LOCALS}
  IF NOT Job.Begins(Execute) THEN
    ;
  ELSIF HomingMode = MC_HOMING_MODE#mcDefaultHoming THEN
    Order.Kind := MC__Kind#mc__Home;
    Order.Target := Position;
    Order.BufferMode := BufferMode;
    Job.Give(Axis, Order);
  ELSE
    Job.Conclude(Axis.Calibrate(HomingMode, Position));
  END_IF;
  Job.Follow(Axis, FALSE);
  Done := Job.Done;
  {SHOWS}
END_FUNCTION_BLOCK

FUNCTION_BLOCK MC_Stop
  VAR_IN_OUT Axis : AXIS_REF; END_VAR
  VAR_INPUT Execute : BOOL; Deceleration, Jerk : LREAL; {OPTIONS} END_VAR
  VAR_OUTPUT Done, {OUTCOME} END_VAR
  VAR NON_RETAIN Holds : BOOL; Tie : MC__Tie; END_VAR
  {LOCALS}
  IF Job.Begins(Execute) THEN
    Order.Kind := MC__Kind#mc__Stop;
    {SLOWS}
    Job.Give(Axis, Order);
    Holds := Axis.Now.Id = Job.Id;
  END_IF;
  Job.Follow(Axis, TRUE);
{standard codesys} IF Holds AND NOT Execute THEN
  // TwinCAT's ignores an edge while it is busy, so it must not let go before the axis stands.
{twincat} IF Holds AND NOT Execute AND NOT Job.Busy THEN
    Holds := FALSE;
    Axis.Release(Job.Id);
  ELSIF Holds AND Axis.State <> MC_AXIS_STATE#mcStopping THEN
    // An error or the loss of power has taken the axis from it.
    Holds := FALSE;
    IF Job.Done AND Axis.State = MC_AXIS_STATE#mcErrorStop THEN
      Job.Conclude(Axis.ErrorID);
    ELSIF Job.Done THEN
      Job.Abort();
    END_IF;
  ELSIF Holds THEN
    Axis.TieStop(Tie, Job.Id);
  END_IF;
  Done := Job.Done;
  {SHOWS}
{twincat} Busy := Busy OR (Holds AND Done AND Axis.State = MC_AXIS_STATE#mcStopping); Active := Busy;
END_FUNCTION_BLOCK

FUNCTION_BLOCK MC_Halt
  VAR_IN_OUT Axis : AXIS_REF; END_VAR
  VAR_INPUT Execute : BOOL; Deceleration, Jerk : LREAL; {BUFFER} END_VAR
  VAR_OUTPUT Done, {OUTCOME} END_VAR
  {LOCALS}
  IF Job.Begins(Execute) THEN
    Order.Kind := MC__Kind#mc__Halt;
    Order.BufferMode := BufferMode;
    {SLOWS}
    Job.Give(Axis, Order);
  END_IF;
  Job.Follow(Axis, FALSE);
  Done := Job.Done;
  {SHOWS}
END_FUNCTION_BLOCK

FUNCTION_BLOCK MC_MoveAbsolute
  VAR_IN_OUT Axis : AXIS_REF; END_VAR
  VAR_INPUT
    Execute : BOOL;
    Position, Velocity, {RAMPS}
{standard codesys} Direction : MC_DIRECTION := MC_DIRECTION#mcShortestWay;
    {BUFFER}
  END_VAR
  VAR_OUTPUT Done, {OUTCOME} END_VAR
  {LOCALS}
  IF Job.Begins(Execute) THEN
    Order.Kind := MC__Kind#mc__Move;
    Order.Target := Position;
{standard codesys} Order.Direction := Direction;
{twincat} Order.IsUnwrapped := TRUE;
    Order.Limits.Velocity := Velocity;
    {LIMITS}
    Job.Give(Axis, Order);
  END_IF;
  Job.Follow(Axis, FALSE);
  Done := Job.Done;
  {SHOWS}
END_FUNCTION_BLOCK

FUNCTION_BLOCK MC_MoveRelative
  VAR_IN_OUT Axis : AXIS_REF; END_VAR
  VAR_INPUT Execute : BOOL; Distance, Velocity, {RAMPS} {BUFFER} END_VAR
  VAR_OUTPUT Done, {OUTCOME} END_VAR
  {LOCALS}
  IF Job.Begins(Execute) THEN
    Order.Kind := MC__Kind#mc__Move;
    Order.Target := Distance;
    Order.IsRelative := TRUE;
    Order.Limits.Velocity := Velocity;
    {LIMITS}
    Job.Give(Axis, Order);
  END_IF;
  Job.Follow(Axis, FALSE);
  Done := Job.Done;
  {SHOWS}
END_FUNCTION_BLOCK

FUNCTION_BLOCK MC_MoveVelocity
  VAR_IN_OUT Axis : AXIS_REF; END_VAR
  VAR_INPUT
    Execute : BOOL;
    Velocity, {RAMPS}
{standard twincat} Direction : MC_DIRECTION := MC_DIRECTION#mcPositiveDirection;
{codesys} Direction : MC_DIRECTION := MC_DIRECTION#mcCurrentDirection;
    {BUFFER}
  END_VAR
  VAR_OUTPUT InVelocity, {OUTCOME} END_VAR
  {LOCALS}
  IF Job.Begins(Execute) THEN
    Order.Kind := MC__Kind#mc__Turn;
    Order.Target := SEL(Velocity < 0.0, 1.0, -1.0);
    Order.Direction := Direction;
{standard} Order.Limits.Velocity := ABS(Velocity);
{twincat codesys} Order.Limits.Velocity := Velocity;
    {LIMITS}
    Job.Give(Axis, Order);
  END_IF;
  Job.Follow(Axis, {ENDS});
  InVelocity := Job.Reached OR Job.Done;
  {SHOWS}
END_FUNCTION_BLOCK

{for standard codesys}
// It moves while exactly one of its two inputs is TRUE. An end by error or by another block needs
// a new press.
FUNCTION_BLOCK MC_Jog
  VAR_IN_OUT Axis : AXIS_REF; END_VAR
  VAR_INPUT JogForward, JogBackward : BOOL; Velocity, {RAMPS} END_VAR
  VAR_OUTPUT Done, {OUTCOME} END_VAR
  VAR NON_RETAIN Held : LREAL; Moving : UDINT; Tie : MC__Tie; END_VAR
  VAR_TEMP Sign : LREAL; END_VAR
  {LOCALS}
  IF JogForward <> JogBackward THEN Sign := SEL(JogForward, -1.0, 1.0); END_IF;
  IF Sign <> Held THEN Job.Begins(FALSE); END_IF;
  Order.Limits.Acceleration := Acceleration;
  {SLOWS}
  IF Job.Begins(Sign <> 0.0) THEN
    Order.Kind := MC__Kind#mc__Turn;
    Order.Target := Sign;
    Order.Direction := MC_DIRECTION#mcPositiveDirection;
    Order.Limits.Velocity := Velocity;
    Job.Give(Axis, Order);
    IF Axis.Now.Id = Job.Id THEN Moving := Job.Id; END_IF;
  END_IF;
  // Also if a change of direction was refused.
  IF Moving <> 0 AND Axis.Now.Id = Moving AND (Sign = 0.0 OR Job.Id <> Moving) THEN
    IF Sign = 0.0 THEN Job.Halt(Axis); ELSE Axis.Halt(); END_IF;
  END_IF;
  IF Moving <> 0 AND Axis.Now.Id = Moving THEN Axis.TieJog(Tie); END_IF;
  Held := Sign;
  Job.Follow(Axis, FALSE);
  Done := Job.Done;
  {SHOWS}
END_FUNCTION_BLOCK
{for standard twincat codesys}

{standard}{define RELATIVE} Relative
{twincat codesys}{define RELATIVE} Mode

FUNCTION_BLOCK MC_SetPosition
  VAR_IN_OUT Axis : AXIS_REF; END_VAR
  VAR_INPUT Execute : BOOL; Position : LREAL; {RELATIVE} : BOOL; END_VAR
  VAR_OUTPUT Done, Busy : BOOL; {ERRORS} END_VAR
  VAR Job : MC__Job; END_VAR
  IF Job.Begins(Execute) THEN
    Job.Conclude(Axis.Redefine(SEL({RELATIVE}, Position, Axis.Unwrapped() + Position)));
  END_IF;
  Done := Job.Done;
  {FAILS}
END_FUNCTION_BLOCK

FUNCTION_BLOCK MC_SetOverride
  VAR_IN_OUT Axis : AXIS_REF; END_VAR
  VAR_INPUT Enable : BOOL; VelFactor : LREAL := 1.0; END_VAR
  VAR_OUTPUT Enabled, Busy : BOOL; {ERRORS} END_VAR
  VAR_TEMP Cause : MC_ERROR; END_VAR
  IF Enable THEN Cause := Axis.Slow(VelFactor); END_IF;
  Error := Cause <> MC_ERROR#mcNoError;
  ErrorID := Cause;
  Enabled := Enable AND NOT Error;
  Busy := Enabled;
END_FUNCTION_BLOCK

{define READER} VAR_IN_OUT Axis : AXIS_REF; END_VAR VAR_INPUT Enable : BOOL; END_VAR
{define VALID} Valid, Busy : BOOL; {ERRORS}
{define READS} Valid := Enable; Busy := Enable;

FUNCTION_BLOCK MC_ReadStatus
  {READER}
  VAR_OUTPUT
    {VALID}
    ErrorStop, Disabled, Stopping, Homing, Standstill : BOOL;
    DiscreteMotion, ContinuousMotion, SynchronizedMotion : BOOL;
    ConstantVelocity, Accelerating, Decelerating : BOOL;
{twincat} Status : ST_AxisStatus;
  END_VAR
{twincat} IF Enable THEN Axis.ReadStatus(); Status := Axis.Status; END_IF;
  {READS}
  ErrorStop := Enable AND Axis.State = MC_AXIS_STATE#mcErrorStop;
  Disabled := Enable AND Axis.State = MC_AXIS_STATE#mcDisabled;
  Stopping := Enable AND Axis.State = MC_AXIS_STATE#mcStopping;
  Homing := Enable AND Axis.State = MC_AXIS_STATE#mcHoming;
  Standstill := Enable AND Axis.State = MC_AXIS_STATE#mcStandstill;
  DiscreteMotion := Enable AND Axis.State = MC_AXIS_STATE#mcDiscreteMotion;
  ContinuousMotion := Enable AND Axis.State = MC_AXIS_STATE#mcContinuousMotion;
  SynchronizedMotion := Enable AND Axis.State = MC_AXIS_STATE#mcSynchronizedMotion;
  ConstantVelocity := Enable AND Axis.SetVelocity <> 0.0 AND Axis.SetAcceleration = 0.0;
  Accelerating := Enable AND Axis.SetVelocity * Axis.SetAcceleration > 0.0;
  Decelerating := Enable AND Axis.SetVelocity * Axis.SetAcceleration < 0.0;
END_FUNCTION_BLOCK

FUNCTION_BLOCK MC_ReadAxisError
  {READER}
{standard} VAR_OUTPUT {VALID} AxisErrorID : WORD; END_VAR
{twincat codesys} VAR_OUTPUT {VALID} AxisErrorID : DWORD; END_VAR
  {READS}
  AxisErrorID := SEL(Enable, MC_ERROR#mcNoError, Axis.ErrorID);
END_FUNCTION_BLOCK

// A drive that is silent has no actual values.
{define MEASURES}
  Error := Enable AND Axis.Wiring <> MC__Wiring#mc__Virtual AND NOT Axis.IsHeard;
  ErrorID := SEL(Error, MC_ERROR#mcNoError, MC_ERROR#mcErrorNoDrive);
  Valid := Enable AND NOT Error; Busy := Enable;
{end}

FUNCTION_BLOCK MC_ReadActualPosition
  {READER}
  VAR_OUTPUT {VALID} Position : LREAL; END_VAR
  {MEASURES}
{standard codesys} IF Valid THEN Position := Axis.ActualPosition; END_IF;
{twincat} IF Valid THEN Position := Axis.Unwrapped() - Axis.Lag; END_IF;
END_FUNCTION_BLOCK

{standard codesys}{define VELOCITY} Velocity
{twincat}{define VELOCITY} ActualVelocity

FUNCTION_BLOCK MC_ReadActualVelocity
  {READER}
  VAR_OUTPUT {VALID} {VELOCITY} : LREAL; END_VAR
  {MEASURES}
  IF Valid THEN {VELOCITY} := Axis.ActualVelocity; END_IF;
END_FUNCTION_BLOCK

FUNCTION_BLOCK MC_GearIn
  VAR_IN_OUT Master, Slave : AXIS_REF; END_VAR
  VAR_INPUT
    Execute : BOOL;
{standard codesys} RatioNumerator : DINT := 1; RatioDenominator : UDINT := 1;
{twincat} RatioNumerator : LREAL := 1.0; RatioDenominator : UINT := 1;
    {RAMPS}
    {BUFFER}
  END_VAR
  VAR_OUTPUT InGear, {OUTCOME} END_VAR
  {LOCALS}
  IF Job.Begins(Execute) THEN
    Order.Kind := MC__Kind#mc__Gear;
    Order.Master REF= Master;
    Order.OfSlave := TO_LREAL(RatioNumerator);
    Order.OfMaster := TO_LREAL(RatioDenominator);
    {LIMITS}
    Job.Give(Slave, Order);
  END_IF;
  Job.Follow(Slave, {ENDS});
  InGear := Job.Reached OR Job.Done;
  {SHOWS}
END_FUNCTION_BLOCK

{define UNCOUPLES}
  VAR_IN_OUT Slave : AXIS_REF; END_VAR VAR_INPUT Execute : BOOL; END_VAR
  VAR_OUTPUT Done, Busy : BOOL; {ERRORS} END_VAR {LOCALS}
  Order.Kind := MC__Kind#mc__Coast;
  IF Job.Begins(Execute) THEN Job.Give(Slave, Order); END_IF;
  Job.Follow(Slave, TRUE); Done := Job.Done; {FAILS}
{end}

FUNCTION_BLOCK MC_GearOut
  {UNCOUPLES}
END_FUNCTION_BLOCK

FUNCTION_BLOCK MC_CamOut
  {UNCOUPLES}
END_FUNCTION_BLOCK

FUNCTION_BLOCK MC_CamTableSelect
  VAR_IN_OUT Master, Slave : AXIS_REF; CamTable : MC_CAM_REF; END_VAR
  VAR_INPUT Execute : BOOL; Periodic, MasterAbsolute, SlaveAbsolute : BOOL := TRUE; END_VAR
  VAR_OUTPUT Done, Busy : BOOL; {ERRORS} CamTableID : MC_CAM_ID; END_VAR
  VAR Job : MC__Job; END_VAR
  IF Job.Begins(Execute) THEN
    Job.Conclude(SEL(MC__IsCam(CamTable), MC_ERROR#mcErrorCamTable, MC_ERROR#mcNoError));
    IF Job.Done THEN CamTableID.Table REF= CamTable; ELSE CamTableID.Table REF= 0; END_IF;
    CamTableID.Periodic := Periodic;
    CamTableID.MasterAbsolute := MasterAbsolute;
    CamTableID.SlaveAbsolute := SlaveAbsolute;
  END_IF;
  Done := Job.Done;
  {FAILS}
END_FUNCTION_BLOCK

FUNCTION_BLOCK MC_CamIn
  VAR_IN_OUT Master, Slave : AXIS_REF; END_VAR
  VAR_INPUT
    Execute : BOOL;
    MasterOffset, SlaveOffset : LREAL;
    MasterScaling, SlaveScaling : LREAL := 1.0;
    StartMode : MC_START_MODE;
    CamTableID : MC_CAM_ID;
    VelocityDiff, {RAMPS}
    {BUFFER}
  END_VAR
  VAR_OUTPUT InSync, {OUTCOME} EndOfProfile : BOOL; END_VAR
  VAR NON_RETAIN Cycle : LINT; END_VAR
  {LOCALS}
  IF Job.Begins(Execute) THEN
    Order.Kind := MC__Kind#mc__Cam;
    Order.Master REF= Master;
    Order.Cam := CamTableID;
    Order.Cam.SlaveAbsolute := CamTableID.SlaveAbsolute AND StartMode <> MC_START_MODE#mcRelative;
    Order.IsLocked := TRUE;
    Order.RampsIn := StartMode = MC_START_MODE#mcRampIn;
    Order.Target := SlaveOffset;
    Order.MasterOffset := MasterOffset;
    Order.OfSlave := SlaveScaling;
    Order.OfMaster := MasterScaling;
    Order.Limits.Velocity := VelocityDiff;
    Cycle := 0;
    {LIMITS}
    Job.Give(Slave, Order);
  END_IF;
  Job.Follow(Slave, FALSE);
  InSync := Job.Reached;
  // A slow task sees the end of each cycle too.
  EndOfProfile := Job.Active AND SEL(Slave.Now.Cam.Periodic, Slave.Coupling.EndOfProfile,
                                     Slave.Coupling.Cycle <> Cycle);
  Cycle := SEL(Job.Active, 0, Slave.Coupling.Cycle);
  {SHOWS}
END_FUNCTION_BLOCK
