// An axis. Each scan calls Sense and Advance before the tasks, and Conclude after them. Between
// those, blocks give it orders.
//
// It moves in coordinates that nothing redefines: whole turns, and a phase within one. Slaves and
// the drive go by those. The positions that a program sees are shifted from them.

FUNCTION_BLOCK AXIS_REF
  VAR_INPUT
    Modulo : LREAL;
    CountsPerUnit : LREAL := 1.0;
    MaxVelocity, Acceleration, Deceleration, Jerk : LREAL;
    LowLimit, HighLimit : LREAL;
    MaxLag, PositionWindow : LREAL;
    AbsoluteEncoder : BOOL;
    PositionGain : LREAL := 10.0;
    VelocityScale : LREAL := 1.0;
    {VENDOR_SETTINGS}
  END_VAR
  VAR_OUTPUT NON_RETAIN
    State : MC_AXIS_STATE;
    ErrorID : MC_ERROR;
    Powered, Homed : BOOL;
    SetPosition, SetVelocity, SetAcceleration, ActualPosition, ActualVelocity, Lag : LREAL;
    {VENDOR_OUTPUTS}
  END_VAR
  VAR NON_RETAIN
    Drive : MC_DRIVE;
    Wiring : MC__Wiring;
    // Differs after a deploy that may have given it another drive. The host changes it too, when
    // another coupler takes those addresses: see replica/io/axis_breaks.hpp.
    Addresses : ULINT;
    // The host sets this for a scan in which the position may not follow from the last one.
    IsInterrupted : BOOL;
    // And this for each scan in which its coupler has been silent so long that it gets no outputs,
    // though its last inputs still count.
    IsCutOff, WasCutOff : BOOL;
    // The scans until every task has run since the start. With no power for so long, it refuses
    // each command that has stayed TRUE, however late its block is first called.
    Waits : DINT := -1;
    // Modulo and CountsPerUnit, as they were when it last had no power.
    Span : LREAL;
    Scale : LREAL := 1.0;
    Turns, ShiftTurns, FirstTurns : LINT;
    Phase, Shift, FirstPhase : LREAL;
    // The time of the set values, and that at which the profile began.
    Stamp, Began : LTIME;
    // The controller's, in seconds.
    Period : LREAL;
    // The drive's position, which does not wrap here.
    Counts : LINT;
    IsHeard, IsAdvanced, IsBraking, IsReached, WentBackwards : BOOL;
    // Counts the breaks in its path. Nothing counts the way across one as travel.
    Jumps : UDINT;
    // Its set position comes from an encoder, by itself or through its masters.
    IsMeasured : BOOL;
    // How far a slave is ahead of one that kept to MaxVelocity.
    Overdrawn : LREAL;
    // The least deceleration that stops it from its set values at the limit ahead.
    Needed : LREAL;
    Now : MC__Order;
    Coupling : MC__Coupling;
    Path : MC__Profile;
    // Where the profile of a move ends, or the velocity of a turn.
    Goal : LREAL;
    Landing, LandingPhase : LREAL;
    HasLanded : BOOL;
    Next : MC__Order;
    Issued : UDINT;
    // For blocks that are not called in every scan.
    Endings : ARRAY[0..7] OF MC__Ending;
    // The blocks that hold it in Stopping, and the order of the first.
    Stops, FirstStop : UDINT;
    Holders : ARRAY[0..7] OF MC__Holder;
    Jogger : MC__Holder;
    Prober : REFERENCE TO MC__Tie;
    IsWanted, IsResetting, IsProbing : BOOL;
    MayRise, MayFall : BOOL := TRUE;
    Factor : LREAL := 1.0;
    Homing : MC__Homing;
    HomingSince : LTIME;
    {VENDOR_STATE}
  END_VAR
  VAR RETAIN
    // Of an absolute encoder, Counts in whole quarters of its 32 bits. So its wraps outlast a restart.
    Quarters : LINT;
  END_VAR

  // Before the tasks.

  METHOD Sense
    VAR_INPUT
      Wired : MC__Wiring; WiredAt : ULINT; WasHalted : BOOL; FirstRuns : DINT; IsMidFirstRun : BOOL;
      Inputs : BYTE; Cycle : LTIME; IsDeclaredVirtual : BOOL;
    END_VAR
    VAR Seconds : LREAL; Moved : DINT; END_VAR
    IsAdvanced := FALSE;
    Period := MC__Seconds(Cycle);
    Drive.Connect(Inputs);
    IF Wired <> Wiring OR WiredAt <> Addresses THEN
      Lose(MC_ERROR#mcErrorSettings);
      Wiring := Wired;
      Addresses := WiredAt;
      Deafen();
      // At a start, the program may have yet to assign AbsoluteEncoder.
      Counts := SEL(Waits < 0, 0, Quarters * 16#40000000);
      Span := -1.0;
    END_IF;
    IF Waits < 0 THEN
      Waits := FirstRuns;
    ELSIF Waits > SEL(IsMidFirstRun, 0, 1) THEN
      Waits := Waits - 1;
    END_IF;
    IF WasHalted THEN Lose(MC_ERROR#mcErrorHalted); END_IF;
    {VENDOR_SENSED}
    IF Wiring = MC__Wiring#mc__Virtual THEN
      IF NOT Powered THEN PowerUp(TRUE); END_IF;
      RETURN;
    END_IF;

    // A drive that boots is "not ready to switch on", and may count from anywhere afterwards.
    IF IsInterrupted OR NOT Drive.IoStatus.0
       OR (Wiring <> MC__Wiring#mc__Encoder AND (Drive.StatusWord AND 16#4F) = 0) THEN
      IsInterrupted := FALSE;
      IF IsHeard THEN Lose(MC_ERROR#mcErrorNoDrive); END_IF;
      Deafen();
      Configure();
      RETURN;
    END_IF;
    Moved := Drive.Position - TO_DINT(Counts);
    Counts := Counts + Moved;
    IF AbsoluteEncoder THEN
      Quarters := Counts / 16#40000000;
    ELSIF Waits = 0 THEN
      Quarters := 0;
    END_IF;
    Seconds := MC__Seconds(LTIME() - Stamp);
    IF NOT IsHeard OR WasHalted OR (WasCutOff AND Moved <> 0 AND NOT Powered) THEN
      BreakPath();
    ELSIF Seconds > 0.0 THEN
      // Samples are not evenly spaced, so this is a mean of the last few.
      ActualVelocity := ActualVelocity + (TO_LREAL(Moved) / (Scale * Seconds) - ActualVelocity) / 4.0;
      IF Moved = 0 AND ABS(ActualVelocity * Scale) * Seconds < 0.1 THEN ActualVelocity := 0.0; END_IF;
    END_IF;
    IsHeard := TRUE;
    IF Drive.StatusWord.3 THEN
      Lose(MC_ERROR#mcErrorDriveFault);
    ELSIF NOT Powered THEN
      PowerUp(Drive.Obeys());
    ELSIF NOT Drive.IsEnabled() OR Drive.IoStatus.2 THEN
      Lose(MC_ERROR#mcErrorDriveOff);
    ELSIF Homing <> MC__Homing#mc__Cyclic THEN
      Home();
    END_IF;
  END_METHOD

  // The set position is about to change by something that is no motion. Slaves stop, probes are
  // given up, and switches see no travel.
  METHOD PRIVATE BreakPath
    Jumps := Jumps + 1;
    ActualVelocity := 0.0;
  END_METHOD

  // Forgets all that the axis had from its feedback.
  METHOD PRIVATE Deafen
    IsHeard := FALSE;
    ActualVelocity := 0.0;
    Lag := 0.0;
  END_METHOD

  // The way that it has gone since it had these values. It is 0 across a break.
  METHOD TravelSince : LREAL
    VAR_INPUT OldTurns : LINT; OldPhase : LREAL; OldJumps : UDINT; END_VAR
    IF OldJumps = Jumps THEN TravelSince := TO_LREAL(Turns - OldTurns) * Span + Phase - OldPhase; END_IF;
  END_METHOD

  METHOD PRIVATE Configure
    IF Powered OR (Modulo = Span AND CountsPerUnit = Scale) OR NOT HasSettings() THEN RETURN; END_IF;
    Span := Modulo;
    Scale := CountsPerUnit;
    Turns := 0;
    Phase := 0.0;
    ShiftTurns := 0;
    Shift := 0.0;
    Homed := FALSE;
    HasLanded := FALSE;
    BreakPath();
    IF Wiring <> MC__Wiring#mc__Virtual THEN Trail(); END_IF;
    Show();
  END_METHOD

  METHOD PRIVATE HasSettings : BOOL
    HasSettings := IS_VALID(Modulo + CountsPerUnit + PositionGain + VelocityScale)
                   AND Modulo >= 0.0 AND CountsPerUnit <> 0.0;
  END_METHOD

  METHOD PRIVATE PowerUp
    VAR_INPUT IsReady : BOOL; END_VAR
    Configure();
    IF NOT IsWanted OR State <> MC_AXIS_STATE#mcDisabled THEN RETURN; END_IF;
    // In velocity mode, the drive cannot tell that it lags.
    IF NOT HasSettings() OR (Wiring = MC__Wiring#mc__CyclicVelocity AND NOT (MaxLag > 0.0)) THEN
      Fail(MC_ERROR#mcErrorSettings);
    ELSIF IsReady AND Waits = 0 THEN
      Powered := TRUE;
      State := MC_AXIS_STATE#mcStandstill;
      Rest();
    END_IF;
  END_METHOD

  // The drive's own homing, in mode 6. Its zero is the place of the order's target.
  METHOD PRIVATE Home
    VAR IsOver : BOOL; END_VAR
    // Its count may jump to its zero at any time.
    Jumps := Jumps + 1;
    IsOver := Drive.StatusWord.10 AND (Drive.StatusWord.12 OR Drive.StatusWord.13);
    CASE Homing OF
      MC__Homing#mc__Entering, MC__Homing#mc__Leaving:
        IF Drive.IsInMode() THEN
          Homing := SEL(Homing = MC__Homing#mc__Entering, MC__Homing#mc__Cyclic, MC__Homing#mc__Begun);
          HomingSince := LTIME();
          Trail();
          Rest();
          Anchor();
        ELSIF LTIME() - HomingSince > LTIME#5s THEN
          Lose(MC_ERROR#mcErrorHoming);
        END_IF;
      MC__Homing#mc__Begun:
        // The bits may still be those of the last time.
        IF NOT IsOver OR LTIME() - HomingSince > LTIME#500ms THEN
          Homing := MC__Homing#mc__Seeking;
        END_IF;
      MC__Homing#mc__Seeking:
        IF Drive.StatusWord.13 THEN
          Lose(MC_ERROR#mcErrorHoming);
        ELSIF IsOver THEN
          BreakPath();
          Trail();
          Redefine(Now.Target + TO_LREAL(Drive.Position) / Scale);
          Homed := TRUE;
          Homing := MC__Homing#mc__Leaving;
          HomingSince := LTIME();
        END_IF;
      MC__Homing#mc__Halting:
        IF Drive.StatusWord.10 AND LTIME() - HomingSince > LTIME#500ms THEN
          Homing := MC__Homing#mc__Leaving;
          HomingSince := LTIME();
        END_IF;
    END_CASE;
  END_METHOD

  // Its masters go first.
  METHOD Advance
    VAR First : REFERENCE TO AXIS_REF; END_VAR
    WHILE NOT IsAdvanced DO
      First REF= THIS^;
      WHILE __ISVALIDREF(First.Now.Master) AND_THEN NOT First.Now.Master.IsAdvanced DO
        First REF= First.Now.Master;
      END_WHILE;
      First.AdvanceAlone();
    END_WHILE;
  END_METHOD

  METHOD PRIVATE AdvanceAlone
    VAR Cause : MC_ERROR; END_VAR
    IsAdvanced := TRUE;
    IsMeasured := Wiring <> MC__Wiring#mc__Virtual AND NOT Powered;
    IF NOT Powered OR Homing <> MC__Homing#mc__Cyclic THEN
      IF Wiring <> MC__Wiring#mc__Virtual THEN
        Trail();
        SetVelocity := ActualVelocity;
      END_IF;
    ELSE
      // After an error, the first step of braking takes the place of the one that was refused.
      WHILE Now.Kind <> MC__Kind#mc__None OR IsBraking DO
        Cause := Proceed();
        IF Cause = MC_ERROR#mcNoError THEN EXIT; END_IF;
        Brake(Cause);
      END_WHILE;
    END_IF;
    Stamp := LTIME();
    IF Wiring <> MC__Wiring#mc__Virtual THEN
      WasCutOff := IsCutOff;
      IsCutOff := FALSE;
      Lag := TO_LREAL(SetCounts() - Counts) / Scale;
      IF Powered AND MaxLag > 0.0 AND ABS(Lag) > MaxLag THEN Lose(MC_ERROR#mcErrorLag); END_IF;
    END_IF;
    Show();
    IF Now.Kind <> MC__Kind#mc__None THEN Review(); END_IF;
    IF State = MC_AXIS_STATE#mcStopping OR Jogger.Id <> 0 THEN MissRemovedBlocks(); END_IF;
    {VENDOR_BEFORE}
  END_METHOD

  // Takes the set values of this scan, unless they are wrong.
  METHOD PRIVATE Proceed : MC_ERROR
    VAR Far, Near, V, A : LREAL; Whole : LINT; END_VAR
    Path.Read(LTIME() - Began);
    Far := Path.Far;
    Near := Path.P;
    V := Path.V;
    A := Path.A;
    IF Now.Kind >= MC__Kind#mc__Gear THEN
      Proceed := Coupling.Follow(Now);
      IF Proceed <> MC_ERROR#mcNoError THEN RETURN; END_IF;
      IsMeasured := Now.Master.IsMeasured;
      Far := Far + Coupling.Far;
      Near := Near + Coupling.P;
      V := V + Coupling.V;
      A := A + Coupling.A;
    END_IF;
    Whole := FirstTurns + MC__Wrap(Far, Span);
    Near := FirstPhase + Far + Near;
    Whole := Whole + MC__Wrap(Near, Span);
    Proceed := Inspect(TO_LREAL(Whole - Turns) * Span + Near - Phase, Near + Shift, V, A);
    IF Proceed <> MC_ERROR#mcNoError THEN RETURN; END_IF;
    Turns := Whole;
    Phase := Near;
    SetVelocity := V;
    SetAcceleration := A;
    IF MC__Sign(V) <> 0.0 THEN WentBackwards := V < 0.0; END_IF;
    IsBraking := IsBraking AND NOT Path.IsOver;
  END_METHOD

  {CHECKS}

  // Ends the order if it is done.
  METHOD PRIVATE Review
    IsReached := Path.IsOver AND Homing = MC__Homing#mc__Cyclic;
    CASE Now.Kind OF
      MC__Kind#mc__Move:
        IF IsReached AND Factor * Now.Limits.Velocity > 0.0
           AND (PositionWindow <= 0.0 OR ABS(Lag) <= PositionWindow) THEN
          Finish();
        END_IF;
        IsReached := FALSE;
      MC__Kind#mc__Halt, MC__Kind#mc__Home:
        IF IsReached THEN Finish(); END_IF;
      MC__Kind#mc__Stop:
        IF IsReached AND Stops = 0 THEN Finish(); END_IF;
    END_CASE;
  END_METHOD

  METHOD PRIVATE Finish
    IF Now.Kind = MC__Kind#mc__Move AND NOT Now.IsRelative THEN Land(Now.Target); END_IF;
    Close(Now, MC__Fate#mc__Done);
    State := MC_AXIS_STATE#mcStandstill;
  END_METHOD

  METHOD PRIVATE Show
    SetPosition := Phase + Shift;
    MC__Wrap(SetPosition, Span);
    HasLanded := HasLanded AND Phase = LandingPhase;
    IF HasLanded THEN SetPosition := Landing; END_IF;
    ActualPosition := SetPosition - Lag;
    MC__Wrap(ActualPosition, Span);
    IF Wiring = MC__Wiring#mc__Virtual THEN ActualVelocity := SetVelocity; END_IF;
  END_METHOD

  METHOD PRIVATE SetCounts : LINT
    VAR Whole : LREAL; END_VAR
    Whole := TO_LREAL(Turns) * (Span * Scale);
    SetCounts := TRUNC_LINT(Whole);
    SetCounts := SetCounts + MC__Floor(Whole - TO_LREAL(SetCounts) + Phase * Scale + 0.5);
  END_METHOD

  // The set position goes where the axis is.
  METHOD PRIVATE Trail
    Phase := Phase + TO_LREAL(Counts - SetCounts()) / Scale;
    Turns := Turns + MC__Wrap(Phase, Span);
    Lag := 0.0;
  END_METHOD

  METHOD PRIVATE Rest
    SetVelocity := 0.0;
    SetAcceleration := 0.0;
  END_METHOD

  METHOD PRIVATE Anchor
    FirstTurns := Turns;
    FirstPhase := Phase;
    Began := Stamp;
  END_METHOD

  // Errors.

  METHOD PRIVATE Close
    VAR_IN_OUT Order : MC__Order; END_VAR
    VAR_INPUT Fate : MC__Fate; Cause : MC_ERROR := MC_ERROR#mcNoError; END_VAR
    IF Order.Kind = MC__Kind#mc__None THEN RETURN; END_IF;
    Endings[Order.Id MOD 8].Id := Order.Id;
    Endings[Order.Id MOD 8].Fate := Fate;
    Endings[Order.Id MOD 8].Cause := Cause;
    Forget(Order);
  END_METHOD

  METHOD PRIVATE Forget
    VAR_IN_OUT Order : MC__Order; END_VAR
    Order.Kind := MC__Kind#mc__None;
    Order.Id := 0;
    Order.Master REF= 0;
    Order.Cam.Table REF= 0;
  END_METHOD

  METHOD PRIVATE Fail
    VAR_INPUT Cause : MC_ERROR; END_VAR
    IF State <> MC_AXIS_STATE#mcErrorStop THEN ErrorID := Cause; END_IF;
    State := MC_AXIS_STATE#mcErrorStop;
    Close(Now, MC__Fate#mc__Failed, Cause);
    Close(Next, MC__Fate#mc__Failed, Cause);
  END_METHOD

  // An error that leaves the axis able to follow a ramp, if it has one.
  METHOD PRIVATE Brake
    VAR_INPUT Cause : MC_ERROR; END_VAR
    IF HasOwnRamp() AND NOT IsBraking THEN
      Open(0.0, 0.0, BrakingLimits());
      Path.Reach(0.0);
      IsBraking := TRUE;
    ELSE
      Drop();
    END_IF;
    Fail(Cause);
  END_METHOD

  // An event after which the axis is not where its profile is. It matters only to one in use.
  METHOD PRIVATE Lose
    VAR_INPUT Cause : MC_ERROR; END_VAR
    IF Wiring = MC__Wiring#mc__Virtual THEN
      IF Now.Kind = MC__Kind#mc__None AND NOT IsBraking AND Cause = MC_ERROR#mcErrorHalted THEN
        RETURN;
      END_IF;
    ELSIF Cause <> MC_ERROR#mcErrorDriveOff AND Cause <> MC_ERROR#mcErrorLag THEN
      // Counts may have been missed, or be wrong.
      Homed := Homed AND AbsoluteEncoder AND Homing = MC__Homing#mc__Cyclic;
      BreakPath();
    END_IF;
    IF Powered OR Cause = MC_ERROR#mcErrorDriveFault THEN Fail(Cause); END_IF;
    Drop();
  END_METHOD

  // Takes the power away, which for a drive is a quick stop.
  METHOD PRIVATE Drop
    IF Powered THEN
      Jumps := Jumps + 1;
      // At once, so that its fall back to the motor is part of this break.
      IF Wiring <> MC__Wiring#mc__Virtual THEN Trail(); END_IF;
    END_IF;
    Powered := FALSE;
    IsBraking := FALSE;
    Homing := MC__Homing#mc__Cyclic;
    Drive.Command(16#02);
    Rest();
  END_METHOD

  // For blocks.

  METHOD Power
    VAR_INPUT Enable, Positive, Negative : BOOL; END_VAR
    IsWanted := Enable AND Wiring <> MC__Wiring#mc__Encoder;
    MayRise := Positive;
    MayFall := Negative;
  END_METHOD

  // Call it in each scan until the error has gone, and once with FALSE if you give up.
  METHOD Reset
    VAR_INPUT Asks : BOOL; END_VAR
    IsResetting := Asks AND State = MC_AXIS_STATE#mcErrorStop;
    IF IsResetting AND NOT IsBraking AND NOT Drive.StatusWord.3 THEN
      IsResetting := FALSE;
      ErrorID := MC_ERROR#mcNoError;
      State := SEL(Powered, MC_AXIS_STATE#mcDisabled, MC_AXIS_STATE#mcStandstill);
    END_IF;
  END_METHOD

  // Gives the set position a new number. Nothing moves, and no slave notices.
  METHOD Redefine : MC_ERROR
    VAR_INPUT Position : LREAL; END_VAR
    Configure();
    IF NOT (ABS(Position) < 1.0E100) THEN
      Redefine := MC_ERROR#mcErrorParameter;
    ELSIF Wiring <> MC__Wiring#mc__Virtual AND NOT IsHeard THEN
      Redefine := MC_ERROR#mcErrorNoDrive;
    ELSE
      ShiftTurns := MC__Wrap(Position, Span) - Turns;
      Shift := Position - Phase;
      Land(Position);
      // A move goes on to the same place, which now has another number.
      Now.IsRelative := Now.IsRelative OR Now.Kind = MC__Kind#mc__Move;
    END_IF;
  END_METHOD

  // Until the axis moves, the program sees the very number that it gave, whatever was rounded.
  METHOD PRIVATE Land
    VAR_INPUT Position : LREAL; END_VAR
    MC__Wrap(Position, Span);
    Landing := Position;
    LandingPhase := Phase;
    HasLanded := TRUE;
    Show();
  END_METHOD

  // Homing that moves nothing.
  METHOD Calibrate : MC_ERROR
    VAR_INPUT Mode : MC_HOMING_MODE; Position : LREAL; END_VAR
    IF State > MC_AXIS_STATE#mcStandstill OR State = MC_AXIS_STATE#mcStopping OR IsBraking THEN
      Calibrate := MC_ERROR#mcErrorWrongState;
    ELSIF Mode = MC_HOMING_MODE#mcResetCalibration THEN
      Homed := FALSE;
    ELSE
      Calibrate := Redefine(SEL(Mode = MC_HOMING_MODE#mcForceCalibration, Position, Unwrapped()));
      Homed := Homed OR Calibrate = MC_ERROR#mcNoError;
    END_IF;
  END_METHOD

  // The set position, with all its turns.
  METHOD Unwrapped : LREAL
    Unwrapped := SetPosition;
    IF Span > 0.0 THEN
      Unwrapped := Unwrapped + Span * TO_LREAL(
          Turns + ShiftTurns + MC__Floor((Phase + Shift - SetPosition) / Span + 0.5));
    END_IF;
  END_METHOD

  METHOD Slow : MC_ERROR
    VAR_INPUT Share : LREAL; END_VAR
    IF NOT (Share >= 0.0 AND Share <= 1.0) THEN
      Slow := MC_ERROR#mcErrorParameter;
    ELSIF Share <> Factor THEN
      Factor := Share;
      IF Now.Kind = MC__Kind#mc__Move OR Now.Kind = MC__Kind#mc__Turn THEN
        IF Now.Kind = MC__Kind#mc__Move THEN Goal := WayLeft(); END_IF;
        Plan(FormerJerk());
      END_IF;
    END_IF;
  END_METHOD

  // Of a profile that ends at rest.
  METHOD PRIVATE WayLeft : LREAL
    WayLeft := Goal - Path.Far - Path.P;
  END_METHOD

  METHOD IsProbeTaken : BOOL
    IsProbeTaken := IsProbing AND __ISVALIDREF(Prober);
  END_METHOD

  // These three tell the axis which block has its probe, jogs it, or holds it in a stop.
  METHOD TieProbe
    VAR_IN_OUT Tie : MC__Tie; END_VAR
    Prober REF= Tie;
  END_METHOD

  METHOD TieJog
    VAR_IN_OUT Tie : MC__Tie; END_VAR
    Jogger.Tie REF= Tie;
    Jogger.Id := Now.Id;
  END_METHOD

  METHOD TieStop
    VAR_IN_OUT Tie : MC__Tie; END_VAR
    VAR_INPUT Id : UDINT; END_VAR
    VAR Index : INT; END_VAR
    FOR Index := 0 TO 7 DO
      IF Holders[Index].Id = Id THEN RETURN; END_IF;
    END_FOR;
    FOR Index := 0 TO 7 DO
      IF IsHeldBy(Holders[Index].Id) THEN CONTINUE; END_IF;
      Holders[Index].Tie REF= Tie;
      Holders[Index].Id := Id;
      RETURN;
    END_FOR;
  END_METHOD

  METHOD PRIVATE MissRemovedBlocks
    VAR Index : INT; END_VAR
    IF Jogger.Id <> Now.Id THEN
      Jogger.Id := 0;
    ELSIF Jogger.Id <> 0 AND NOT __ISVALIDREF(Jogger.Tie) THEN
      Halt();
    END_IF;
    FOR Index := 0 TO 7 DO
      IF Holders[Index].Id <> 0 AND NOT __ISVALIDREF(Holders[Index].Tie) THEN Release(Holders[Index].Id); END_IF;
    END_FOR;
  END_METHOD

  METHOD TakeProbe
    VAR_INPUT Takes : BOOL; END_VAR
    IsProbing := Takes;
    Drive.Probe(0);
  END_METHOD

  // Gives the number by which the block asks for its fate.
  METHOD Give : UDINT
    VAR_INPUT Order : MC__Order; END_VAR
    VAR Cause : MC_ERROR; END_VAR
    Issued := MAX(Issued + 1, 1);
    Order.Id := Issued;
    Give := Issued;
    Cause := Examine(Order);
    IF Cause <> MC_ERROR#mcNoError THEN
      Close(Order, MC__Fate#mc__Failed, Cause);
      RETURN;
    END_IF;
    // The last order may have ended in this scan, and the one that waits goes first.
    IF Order.BufferMode = MC_BUFFER_MODE#mcBuffered AND Now.Kind = MC__Kind#mc__None THEN StartNext(); END_IF;
    IF Order.BufferMode = MC_BUFFER_MODE#mcAborting OR Now.Kind = MC__Kind#mc__None THEN
      IF Start(Order) THEN Close(Next, MC__Fate#mc__Aborted); END_IF;
    ELSIF Next.Kind <> MC__Kind#mc__None AND NOT IsStop(Order.Kind) THEN
      Close(Order, MC__Fate#mc__Failed, MC_ERROR#mcErrorBufferFull);
    ELSE
      Close(Next, MC__Fate#mc__Aborted);
      Next := Order;
    END_IF;
  END_METHOD

  METHOD PRIVATE StartNext
    IF Next.Kind = MC__Kind#mc__None THEN RETURN; END_IF;
    Start(Next);
    Forget(Next);
  END_METHOD

  METHOD PRIVATE IsStop : BOOL
    VAR_INPUT Kind : MC__Kind; END_VAR
    IsStop := Kind = MC__Kind#mc__Stop OR Kind = MC__Kind#mc__Halt;
  END_METHOD

  METHOD Halt : UDINT
    VAR Order : MC__Order; END_VAR
    Order.Kind := MC__Kind#mc__Halt;
    Order.Limits := Now.Limits;
    Halt := Give(Order);
  END_METHOD

  METHOD FateOf : MC__Ending
    VAR_INPUT Id : UDINT; END_VAR
    IF Id = Now.Id THEN
      FateOf.Fate := SEL(IsReached, MC__Fate#mc__Active, MC__Fate#mc__Reached);
    ELSIF Id = Next.Id THEN
      FateOf.Fate := MC__Fate#mc__Waiting;
    ELSIF Id = Endings[Id MOD 8].Id THEN
      FateOf := Endings[Id MOD 8];
    END_IF;
  END_METHOD

  // The block that gave this stop holds the axis no longer.
  METHOD Release
    VAR_INPUT Id : UDINT; END_VAR
    VAR Index : INT; END_VAR
    FOR Index := 0 TO 7 DO
      IF Holders[Index].Id = Id THEN Holders[Index].Id := 0; END_IF;
    END_FOR;
    IF IsHeldBy(Id) THEN
      Stops := Stops - 1;
      IF Stops = 0 AND IsReached THEN Finish(); END_IF;
    END_IF;
  END_METHOD

  // Whether that stop was given since the axis last began to stop.
  METHOD PRIVATE IsHeldBy : BOOL
    VAR_INPUT Id : UDINT; END_VAR
    IsHeldBy := State = MC_AXIS_STATE#mcStopping AND Stops > 0 AND Id <> 0
                AND Id - FirstStop <= Issued - FirstStop;
  END_METHOD

  // Fills in the limits that the order leaves to the axis. No input or setting gets a stop refused:
  // it takes the first ramp that is usable.
  METHOD PRIVATE Examine : MC_ERROR
    VAR_IN_OUT Order : MC__Order; END_VAR
    VAR Given : MC__Limits; END_VAR
    IF IsStop(Order.Kind) THEN
      Given.Deceleration := MC__Usable(Order.Limits.Deceleration, MC__Usable(Deceleration, Now.Limits.Deceleration));
      Given.Jerk := MC__Usable(Order.Limits.Jerk, MC__Usable(Jerk, 0.0));
      IF Order.BufferMode <> MC_BUFFER_MODE#mcBuffered THEN Order.BufferMode := MC_BUFFER_MODE#mcAborting; END_IF;
    ELSE
      Given := Order.Limits;
      IF Given.Acceleration = 0.0 THEN Given.Acceleration := Acceleration; END_IF;
      IF Given.Deceleration = 0.0 THEN Given.Deceleration := Deceleration; END_IF;
      IF Given.Jerk = 0.0 THEN Given.Jerk := Jerk; END_IF;
    END_IF;
{codesys} IF eRampType = SMC_RAMPTYPE#trapez THEN Given.Jerk := 0.0; END_IF;
    Order.Limits := Given;
    IF Wiring = MC__Wiring#mc__Encoder THEN
      Examine := MC_ERROR#mcErrorNotWired;
    ELSIF State = MC_AXIS_STATE#mcDisabled THEN
      Examine := MC_ERROR#mcErrorDisabled;
    ELSIF State = MC_AXIS_STATE#mcErrorStop THEN
      Examine := MC_ERROR#mcErrorInErrorStop;
    ELSIF State = MC_AXIS_STATE#mcStopping AND Order.Kind <> MC__Kind#mc__Stop THEN
      Examine := MC_ERROR#mcErrorStopping;
    ELSIF IsStop(Order.Kind) THEN
      ;
    ELSIF Order.BufferMode <> MC_BUFFER_MODE#mcAborting
          AND Order.BufferMode <> MC_BUFFER_MODE#mcBuffered THEN
      Examine := MC_ERROR#mcErrorBufferMode;
    ELSIF NOT (ABS(Order.Target) + ABS(Order.MasterOffset) + ABS(Order.OfSlave) + ABS(Order.OfMaster)
               + Given.Velocity + Given.Acceleration + Given.Deceleration + Given.Jerk < 1.0E100)
          OR MIN(Given.Velocity, Given.Acceleration, Given.Deceleration, Given.Jerk) < 0.0
          OR (Order.Kind = MC__Kind#mc__Move AND Given.Velocity = 0.0)
          OR (Order.Kind >= MC__Kind#mc__Gear AND Order.OfMaster = 0.0) THEN
      Examine := MC_ERROR#mcErrorParameter;
    ELSIF MaxVelocity > 0.0 AND Given.Velocity > MaxVelocity THEN
      Examine := MC_ERROR#mcErrorTooFast;
    ELSIF (Order.Kind = MC__Kind#mc__Move OR Order.Kind = MC__Kind#mc__Turn)
          AND MIN(Given.Acceleration, Given.Deceleration) = 0.0 THEN
      Examine := MC_ERROR#mcErrorNoLimits;
    END_IF;
  END_METHOD

  // Makes it the present order. If it is refused, the present one goes on.
  METHOD PRIVATE Start : BOOL
    VAR_IN_OUT Order : MC__Order; END_VAR
    VAR Cause : MC_ERROR; END_VAR
    IF State = MC_AXIS_STATE#mcHoming AND Order.Kind <> MC__Kind#mc__Stop THEN
      Cause := MC_ERROR#mcErrorWrongState;
    ELSE
      CASE Order.Kind OF
        MC__Kind#mc__Move: Cause := StartMove(Order);
        MC__Kind#mc__Turn: Cause := StartTurn(Order);
        MC__Kind#mc__Coast: Cause := StartCoast(Order);
        MC__Kind#mc__Halt, MC__Kind#mc__Stop: Cause := StartStop(Order);
        MC__Kind#mc__Home: Cause := StartHome(Order);
      ELSE
        Cause := StartCoupling(Order);
      END_CASE;
    END_IF;
    Start := Cause = MC_ERROR#mcNoError;
    IF NOT Start THEN Close(Order, MC__Fate#mc__Failed, Cause); END_IF;
  END_METHOD

  METHOD PRIVATE Adopt
    VAR_IN_OUT Order : MC__Order; END_VAR
    VAR_INPUT NewState : MC_AXIS_STATE; END_VAR
    Close(Now, MC__Fate#mc__Aborted);
    Now := Order;
    State := NewState;
    IsReached := FALSE;
    Overdrawn := 0.0;
  END_METHOD

  // The jerk at which the present acceleration was planned to end. One that comes from a master
  // keeps to none, so a new profile drops it where it would carry the axis away.
  METHOD PRIVATE FormerJerk : LREAL
    IF Now.Kind >= MC__Kind#mc__Gear THEN RETURN; END_IF;
    // Until a profile has given a setpoint, the acceleration is still that of the motion before.
    FormerJerk := SEL(Began = Stamp, Path.PresentJerk(), Path.FirmJerk);
  END_METHOD

  // Begins a profile here, on top of a motion with this velocity and acceleration.
  METHOD PRIVATE Open
    VAR_INPUT V, A : LREAL; Limits : MC__Limits; END_VAR
    Path.Open(SetVelocity - V, SetAcceleration - A, SEL(A = 0.0, 0.0, FormerJerk()), Limits);
    Anchor();
  END_METHOD

  // The profile of a move to `Goal`, or of a turn at that velocity.
  METHOD PRIVATE Plan
    VAR_INPUT Former : LREAL; END_VAR
    VAR Limits : MC__Limits; END_VAR
    Limits := Now.Limits;
    Limits.Velocity := Limits.Velocity * Factor;
    Anchor();
    Path.Open(SetVelocity, SetAcceleration, Former, Limits);
    IF Now.Kind = MC__Kind#mc__Move AND Limits.Velocity > 0.0 THEN
      Path.Move(Goal);
    ELSE
      Path.Reach(SEL(Now.Kind = MC__Kind#mc__Turn, 0.0, Goal * Factor));
    END_IF;
    IsReached := FALSE;
  END_METHOD

  // 1 or -1, or 0 for the shortest way.
  METHOD PRIVATE SignOf : LREAL
    VAR_INPUT Direction : MC_DIRECTION; END_VAR
    CASE Direction OF
      MC_DIRECTION#mcPositiveDirection: SignOf := 1.0;
      MC_DIRECTION#mcNegativeDirection: SignOf := -1.0;
{standard twincat} MC_DIRECTION#mcCurrentDirection: SignOf := SEL(WentBackwards, 1.0, -1.0);
{codesys} MC_DIRECTION#mcCurrentDirection: SignOf := SEL(SetVelocity < 0.0, 1.0, -1.0);
    END_CASE;
  END_METHOD

  // Of a modulo axis, a distance less whole turns.
  METHOD PRIVATE Shortest : LREAL
    VAR_INPUT Distance : LREAL; END_VAR
    Shortest := Distance;
    IF Span > 0.0 THEN Shortest := Distance + Span * TO_LREAL(MC__Floor(0.5 - Distance / Span)); END_IF;
  END_METHOD

  METHOD PRIVATE StartMove : MC_ERROR
    VAR_IN_OUT Order : MC__Order; END_VAR
    VAR Distance, Sign, Short, Former : LREAL; Trial : MC__Profile; END_VAR
    Former := FormerJerk();
    Distance := Order.Target;
    IF NOT Order.IsRelative THEN Distance := Shortest(Order.Target - (Phase + Shift)); END_IF;
    IF Order.IsUnwrapped AND Span > 0.0 THEN
      Distance := Order.Target - Unwrapped();
    ELSIF NOT Order.IsRelative AND Span > 0.0 THEN
      Sign := SignOf(Order.Direction);
      IF Order.Target < 0.0 OR Order.Target >= Span
         OR (Sign = 0.0 AND Order.Direction <> MC_DIRECTION#mcShortestWay) THEN
        StartMove := MC_ERROR#mcErrorParameter;
        RETURN;
      END_IF;
      // It goes round until it can stop there with no step back.
      Trial.Open(SetVelocity, SetAcceleration, Former, Order.Limits);
      Short := MAX(Sign * Trial.RestingPlace(), 0.0) - Sign * Distance;
      Distance := Distance - Sign * Span * TO_LREAL(MC__Floor(1.0E-9 - Short / Span));
      Distance := Distance + Sign * Span * TO_LREAL(Order.MoreTurns);
    END_IF;
    IF HasLimits() AND ((Distance > 0.0 AND SetPosition + Distance > HighLimit + 1.0E-9)
                        OR (Distance < 0.0 AND SetPosition + Distance < LowLimit - 1.0E-9)) THEN
      StartMove := MC_ERROR#mcErrorLimit;
    ELSIF (Distance > 1.0E-9 AND NOT MayRise) OR (Distance < -1.0E-9 AND NOT MayFall) THEN
      StartMove := MC_ERROR#mcErrorDirection;
    ELSE
      Adopt(Order, MC_AXIS_STATE#mcDiscreteMotion);
      Goal := Distance;
      Plan(Former);
    END_IF;
  END_METHOD

  // Its target is the sign of its velocity.
  METHOD PRIVATE StartTurn : MC_ERROR
    VAR_IN_OUT Order : MC__Order; END_VAR
    VAR Velocity, Former : LREAL; END_VAR
    Velocity := SignOf(Order.Direction) * Order.Target * Order.Limits.Velocity;
    IF SignOf(Order.Direction) = 0.0 THEN
      StartTurn := MC_ERROR#mcErrorParameter;
    ELSIF (Velocity > 0.0 AND NOT MayRise) OR (Velocity < 0.0 AND NOT MayFall) THEN
      StartTurn := MC_ERROR#mcErrorDirection;
    ELSE
      Former := FormerJerk();
      Adopt(Order, MC_AXIS_STATE#mcContinuousMotion);
      Goal := Velocity;
      Plan(Former);
    END_IF;
  END_METHOD

  // A slave that is uncoupled keeps its velocity.
  METHOD PRIVATE StartCoast : MC_ERROR
    VAR_IN_OUT Order : MC__Order; END_VAR
    IF State <> MC_AXIS_STATE#mcSynchronizedMotion THEN
      StartCoast := MC_ERROR#mcErrorWrongState;
      RETURN;
    END_IF;
    Order.Limits := Now.Limits;
    Open(0.0, SetAcceleration, Order.Limits);
    Path.Reach(SetVelocity);
    Adopt(Order, MC_AXIS_STATE#mcContinuousMotion);
    IsReached := TRUE;
  END_METHOD

  METHOD PRIVATE StartStop : MC_ERROR
    VAR_IN_OUT Order : MC__Order; END_VAR
    IF Homing <> MC__Homing#mc__Cyclic THEN
      IF Homing < MC__Homing#mc__Halting THEN
        Homing := MC__Homing#mc__Halting;
        HomingSince := LTIME();
      END_IF;
      Rest();
    ELSIF Order.Limits.Deceleration = 0.0 AND SetVelocity <> 0.0 THEN
      // It must not run on, and there is no ramp to stop it by.
      StartStop := MC_ERROR#mcErrorNoLimits;
      Brake(StartStop);
      RETURN;
    END_IF;
    Open(0.0, 0.0, Order.Limits);
    Path.Reach(0.0);
    IF Order.Kind = MC__Kind#mc__Halt THEN
      Adopt(Order, MC_AXIS_STATE#mcDiscreteMotion);
      RETURN;
    END_IF;
    IF State <> MC_AXIS_STATE#mcStopping THEN
      Stops := 0;
      FirstStop := Order.Id;
    END_IF;
    Stops := Stops + 1;
    Adopt(Order, MC_AXIS_STATE#mcStopping);
  END_METHOD

  METHOD PRIVATE StartHome : MC_ERROR
    VAR_IN_OUT Order : MC__Order; END_VAR
    IF State <> MC_AXIS_STATE#mcStandstill THEN
      StartHome := MC_ERROR#mcErrorWrongState;
    ELSIF Wiring = MC__Wiring#mc__Virtual THEN
      StartHome := Calibrate(MC_HOMING_MODE#mcDirect, Order.Target);
    ELSIF NOT Drive.ShowsMode() THEN
      StartHome := MC_ERROR#mcErrorNotWired;
    ELSE
      Homed := FALSE;
      Homing := MC__Homing#mc__Entering;
      HomingSince := LTIME();
      Jumps := Jumps + 1;
    END_IF;
    IF StartHome <> MC_ERROR#mcNoError THEN RETURN; END_IF;
    Open(0.0, 0.0, Order.Limits);
    Path.Reach(0.0);
    Adopt(Order, MC_AXIS_STATE#mcHoming);
  END_METHOD

  // Makes a cam begin where the present one ended, which lies between two scans. Gives how much
  // further than the present one it would have taken the slave since then.
  METHOD PRIVATE Join : LREAL
    VAR_IN_OUT Order : MC__Order; END_VAR
    VAR AtEnd : MC__Order; Trial : MC__Coupling; END_VAR
    AtEnd := Order;
    IF Order.Cam.MasterAbsolute THEN
      AtEnd.MasterOffset := Order.MasterOffset - Coupling.Past * Order.OfMaster;
    ELSE
      Order.MasterOffset := Order.MasterOffset + Coupling.Past * Order.OfMaster;
    END_IF;
    Join := Trial.Engage(Order) - Coupling.Ahead;
    Join := Join + Trial.Lapped;
    Join := Join - Trial.Engage(AtEnd);
    Join := Join - Trial.Lapped;
  END_METHOD

  // A profile on top of the coupling takes up what differs from it at first: the velocity, and if
  // it is locked the position too.
  METHOD PRIVATE StartCoupling : MC_ERROR
    VAR_IN_OUT Order : MC__Order; END_VAR
    VAR
      Above : REFERENCE TO AXIS_REF;
      Trial : MC__Coupling;
      Limits : MC__Limits;
      Gap, Excess : LREAL;
      IsCam, HasRamp : BOOL;
    END_VAR
    IsCam := Order.Kind = MC__Kind#mc__Cam;
    StartCoupling := MC_ERROR#mcErrorMasterLost;
    IF NOT __ISVALIDREF(Order.Master) OR_ELSE Order.Master.Homing <> MC__Homing#mc__Cyclic
       OR_ELSE (Order.Master.Wiring <> MC__Wiring#mc__Virtual AND NOT Order.Master.IsHeard) THEN
      RETURN;
    END_IF;
    StartCoupling := MC_ERROR#mcErrorMasterLoop;
    Above REF= Order.Master;
    WHILE __ISVALIDREF(Above) DO
      IF REF(Above) = THIS THEN RETURN; END_IF;
      IF NOT __ISVALIDREF(Above.Now.Master) THEN EXIT; END_IF;
      Above REF= Above.Now.Master;
    END_WHILE;
    StartCoupling := MC_ERROR#mcErrorCamTable;
    IF IsCam AND_THEN (NOT __ISVALIDREF(Order.Cam.Table) OR_ELSE NOT MC__IsCam(Order.Cam.Table)) THEN
      RETURN;
    END_IF;

    IF IsCam AND Order.BufferMode = MC_BUFFER_MODE#mcBuffered AND Now.Kind = MC__Kind#mc__Cam
       AND_THEN Coupling.HasJustEnded AND_THEN REF(Now.Master) = REF(Order.Master) THEN
      Excess := Join(Order);
    END_IF;
    Gap := Trial.Engage(Order) + Order.Target - (Phase + Shift);
    Gap := Gap + Trial.Lapped;
    Gap := SEL(Order.Cam.SlaveAbsolute, Order.Target + Excess, Shortest(Gap));
    StartCoupling := MC_ERROR#mcErrorOffCam;
    IF NOT Order.RampsIn AND ABS(Gap - Excess) > MAX(PositionWindow, 1.0E-6) THEN RETURN; END_IF;

    Limits := Order.Limits;
    IF Order.IsLocked THEN
      Limits.Acceleration := MIN(Limits.Acceleration, Limits.Deceleration);
      IF Limits.Velocity = 0.0 THEN Limits.Velocity := MaxVelocity; END_IF;
      // No more than it takes to make up the gap at once.
      IF Limits.Velocity = 0.0 THEN
        Limits.Velocity := ABS(SetVelocity - Trial.V) + SQRT(Limits.Acceleration * ABS(Gap));
      END_IF;
    ELSIF SetVelocity * Trial.V < 0.0 THEN
      Limits.Acceleration := MIN(Limits.Acceleration, Limits.Deceleration);
    ELSIF ABS(Trial.V) < ABS(SetVelocity) THEN
      Limits.Acceleration := Limits.Deceleration;
    END_IF;
    Limits.Deceleration := Limits.Acceleration;
    HasRamp := Limits.Acceleration > 0.0 AND (Limits.Velocity > 0.0 OR NOT Order.IsLocked);
    StartCoupling := MC_ERROR#mcErrorNoLimits;
    IF NOT HasRamp AND (ABS(Gap) > 1.0E-6 OR ABS(SetVelocity - Trial.V) > 1.0E-6) THEN RETURN; END_IF;

    StartCoupling := MC_ERROR#mcNoError;
    Coupling := Trial;
    Open(SEL(HasRamp, SetVelocity, Trial.V), SEL(HasRamp, SetAcceleration, Trial.A), Limits);
    Goal := SEL(HasRamp, 0.0, Gap);
    IF Order.IsLocked AND HasRamp THEN Path.Move(Gap); ELSE Path.Reach(0.0); END_IF;
    Adopt(Order, MC_AXIS_STATE#mcSynchronizedMotion);
  END_METHOD

  {VENDOR_METHODS}

  // After the tasks.

  METHOD Conclude
    VAR Cyclic : SINT; Velocity : LREAL; END_VAR
    IF Powered AND NOT IsWanted THEN
      Close(Now, MC__Fate#mc__Aborted);
      Close(Next, MC__Fate#mc__Aborted);
      IF State <> MC_AXIS_STATE#mcErrorStop THEN State := MC_AXIS_STATE#mcDisabled; END_IF;
      Drop();
    END_IF;
    IF Next.Kind <> MC__Kind#mc__None
       AND_THEN (Now.Kind = MC__Kind#mc__None
                 OR (IsReached AND (Now.Kind <> MC__Kind#mc__Cam OR Coupling.HasEnded()))) THEN
      StartNext();
    END_IF;
    {VENDOR_AFTER}
    IF Wiring < MC__Wiring#mc__CyclicPosition THEN RETURN; END_IF;

    Cyclic := SEL(Wiring = MC__Wiring#mc__CyclicVelocity, 8, 9);
    IF Powered AND Homing = MC__Homing#mc__Cyclic THEN
      Velocity := (SetVelocity + PositionGain * Lag) * Scale * VelocityScale;
    END_IF;
    Drive.Aim(SEL(Homing = MC__Homing#mc__Cyclic OR Homing = MC__Homing#mc__Leaving, 6, Cyclic),
              TO_DINT(SetCounts()), TO_DINT(Velocity));
    IF Powered THEN
      Drive.Command(SEL(Homing = MC__Homing#mc__Begun OR Homing = MC__Homing#mc__Seeking,
                        16#0F, 16#1F));
    ELSIF IsWanted AND IsHeard AND State = MC_AXIS_STATE#mcDisabled AND Waits <= 1 THEN
      // Until it has power its target follows its position, so an enabled drive would hold no load.
      Drive.Enable(Waits = 0);
    ELSE
      Drive.Command(SEL(IsResetting, 16#02, 16#82));
    END_IF;
  END_METHOD
END_FUNCTION_BLOCK

TYPE AXIS_REF_VIRTUAL : AXIS_REF; END_TYPE
