// Touch probes and cam switches.

// With `InDrive`, the drive latches its position at its first probe input. Otherwise the program
// gives `Signal`, and the position is that of the scan in which it changes.
TYPE MC_TRIGGER_REF : STRUCT
  InDrive, Falling, Signal : BOOL;
  // Counts the calls of MC_AbortTrigger.
  Aborts : UDINT;
END_STRUCT END_TYPE

// Whether a position lies in a window, which may go round the end of a modulo axis.
FUNCTION MC__IsWithin : BOOL
  VAR_INPUT Position, First, Last : LREAL; END_VAR
  MC__IsWithin := SEL(First > Last, Position >= First AND Position <= Last,
                      Position >= First OR Position <= Last);
END_FUNCTION

FUNCTION_BLOCK MC_TouchProbe
  VAR_IN_OUT Axis : AXIS_REF; TriggerInput : MC_TRIGGER_REF; END_VAR
  VAR_INPUT Execute, WindowOnly : BOOL; FirstPosition, LastPosition : LREAL; END_VAR
  VAR_OUTPUT Done, Busy, CommandAborted : BOOL; {ERRORS} RecordedPosition : LREAL; END_VAR
  VAR
    Job : MC__Job;
    // As they were at the edge of Execute. `Signal` is that of the last call.
    Armed : MC_TRIGGER_REF;
    HasWindow : BOOL;
    First, Last : LREAL;
    Jumps : UDINT;
  END_VAR
  VAR NON_RETAIN HasProbe : BOOL; Tie : MC__Tie; END_VAR
  VAR_TEMP IsHit : BOOL; Position : LREAL; END_VAR
  IF Job.Begins(Execute) THEN
    Armed := TriggerInput;
    HasWindow := WindowOnly;
    First := FirstPosition;
    Last := LastPosition;
    Jumps := Axis.Jumps;
    IF Armed.InDrive AND NOT Axis.Drive.HasProbe(Armed.Falling) THEN
      Job.Conclude(MC_ERROR#mcErrorNotWired);
    ELSIF Armed.InDrive AND Axis.IsProbeTaken() AND NOT HasProbe THEN
      Job.Conclude(MC_ERROR#mcErrorProbeInUse);
    ELSIF Armed.InDrive THEN
      HasProbe := TRUE;
      Axis.TakeProbe(TRUE);
    END_IF;
  END_IF;
  IF NOT Job.Busy THEN
    ;
  ELSIF Armed.Aborts <> TriggerInput.Aborts OR Jumps <> Axis.Jumps OR (Armed.InDrive AND NOT HasProbe) THEN
    Job.Abort();
  ELSIF NOT Armed.InDrive THEN
    IsHit := TriggerInput.Signal <> Armed.Signal AND TriggerInput.Signal <> Armed.Falling;
    Armed.Signal := TriggerInput.Signal;
    Position := Axis.ActualPosition;
  ELSIF Axis.Drive.ProbeFunction = 0 THEN
    // Only once it is seen to be off, or an old edge could pass for the new one.
    IF NOT Axis.Drive.ProbeStatus.0 THEN Axis.Drive.Probe(SEL(Armed.Falling, 16#11, 16#21)); END_IF;
  ELSIF Axis.Drive.ProbeStatus.0
        AND SEL(Armed.Falling, Axis.Drive.ProbeStatus.1, Axis.Drive.ProbeStatus.2) THEN
    IsHit := TRUE;
    Position := Axis.ActualPosition + TO_LREAL(TO_DINT(
        SEL(Armed.Falling, Axis.Drive.ProbeRising, Axis.Drive.ProbeFalling) - Axis.Drive.Position))
        / Axis.Scale;
    MC__Wrap(Position, Axis.Span);
    Axis.Drive.Probe(0);
  END_IF;
  IF IsHit AND (NOT HasWindow OR MC__IsWithin(Position, First, Last)) THEN
    RecordedPosition := Position;
    Job.Conclude(MC_ERROR#mcNoError);
  END_IF;
  IF HasProbe AND NOT (Job.Busy AND Armed.InDrive) THEN
    HasProbe := FALSE;
    Axis.TakeProbe(FALSE);
  ELSIF HasProbe THEN
    Axis.TieProbe(Tie);
  END_IF;
  Done := Job.Done;
  Busy := Job.Busy;
  CommandAborted := Job.Aborted;
  {FAILS}
END_FUNCTION_BLOCK

FUNCTION_BLOCK MC_AbortTrigger
  VAR_IN_OUT Axis : AXIS_REF; TriggerInput : MC_TRIGGER_REF; END_VAR
  VAR_INPUT Execute : BOOL; END_VAR
  VAR_OUTPUT Done, Busy : BOOL; {ERRORS} END_VAR
  VAR Job : MC__Job; END_VAR
  IF Job.Begins(Execute) THEN
    TriggerInput.Aborts := TriggerInput.Aborts + 1;
    Job.Conclude(MC_ERROR#mcNoError);
  END_IF;
  Done := Job.Done;
END_FUNCTION_BLOCK

// A `TrackNumber` of 0 leaves the switch out.
TYPE MC_CAMSWITCH_TR : STRUCT
  TrackNumber : INT;
  FirstOnPosition, LastOnPosition : LREAL;
  AxisDirection, CamSwitchMode : INT;
  Duration : TIME;
END_STRUCT END_TYPE

TYPE MC_TRACK_TR : STRUCT OnCompensation, OffCompensation : LREAL; END_STRUCT END_TYPE
TYPE MC_CAMSWITCH_REF : ARRAY[1..32] OF MC_CAMSWITCH_TR; END_TYPE
TYPE MC_OUTPUT_REF : ARRAY[1..32] OF BOOL; END_TYPE
TYPE MC_TRACK_REF : ARRAY[1..32] OF MC_TRACK_TR; END_TYPE

// Whether an axis that has come so far `Past` a mark has passed it in its last `Travel`.
FUNCTION MC__HasPassed : BOOL
  VAR_INPUT Past, Travel, Span : LREAL; END_VAR
  MC__Wrap(Past, Span);
  MC__HasPassed := Past >= 0.0 AND Past < Travel;
END_FUNCTION

// A switch that the axis passes between two calls is on for one call.
FUNCTION_BLOCK MC_DigitalCamSwitch
  VAR_IN_OUT
    Axis : AXIS_REF;
    Switches : MC_CAMSWITCH_REF;
    Outputs : MC_OUTPUT_REF;
    TrackOptions : MC_TRACK_REF;
  END_VAR
  VAR_INPUT Enable : BOOL; EnableMask : DWORD := 16#FFFFFFFF; END_VAR
  VAR_OUTPUT InOperation, Busy : BOOL; {ERRORS} END_VAR
  VAR NON_RETAIN
    Turns : LINT;
    Phase, Velocity : LREAL;
    // The direction in which the axis last went, or 0 until that is known.
    Heading : LREAL;
    Jumps : UDINT;
    IsTracking : BOOL;
    // The tracks that it drove in the last call.
    Driven : DWORD;
    OnUntil : ARRAY[1..32] OF LTIME;
  END_VAR
  VAR_TEMP
    Index, Track : INT;
    Cause : MC_ERROR;
    Tracks, Lit : DWORD;
    Travel, Entry, Width, Lead, Past : LREAL;
    IsOn : BOOL;
  END_VAR
  IF Enable AND Axis.Wiring <> MC__Wiring#mc__Virtual AND NOT Axis.IsHeard THEN
    Cause := MC_ERROR#mcErrorNoDrive;
  END_IF;
  IF NOT IsTracking OR Jumps <> Axis.Jumps THEN
    FOR Index := 1 TO 32 DO OnUntil[Index] := LTIME(); END_FOR;
    Velocity := Axis.SetVelocity;
  ELSE
    Travel := Axis.TravelSince(Turns, Phase, Jumps);
  END_IF;
  IF MC__Sign(Travel) <> 0.0 THEN
    Heading := MC__Sign(Travel);
  ELSIF Heading = 0.0 OR NOT IsTracking THEN
    Heading := SEL(SEL(Axis.SetVelocity = 0.0, Axis.SetVelocity < 0.0, Axis.WentBackwards), 1.0, -1.0);
  END_IF;
  FOR Index := 1 TO SEL(Enable, 0, 32) DO
    Track := Switches[Index].TrackNumber;
    IF Track = 0 THEN CONTINUE; END_IF;
    IF Track < 0 OR Track > 32 OR TO_UINT(Switches[Index].AxisDirection) > 2
       OR TO_UINT(Switches[Index].CamSwitchMode) > 1 THEN
      Cause := MC_ERROR#mcErrorParameter;
      CONTINUE;
    END_IF;
    Tracks := Tracks OR SHL(DWORD#1, Track - 1);

    // All is measured along the direction of travel, from where the axis enters the switch.
    Entry := Switches[Index].FirstOnPosition;
    Width := Switches[Index].LastOnPosition - Entry;
    IF Width < 0.0 THEN MC__Wrap(Width, Axis.Span); END_IF;
    IF Heading < 0.0 AND Switches[Index].CamSwitchMode = 0 THEN
      Entry := Switches[Index].LastOnPosition;
    END_IF;
    Lead := -TrackOptions[Track].OnCompensation;
    Past := Heading * (Axis.SetPosition + Lead * Axis.SetVelocity - Entry);
    IsOn := MC__HasPassed(Past, Heading * (Travel + Lead * (Axis.SetVelocity - Velocity)), Axis.Span);
    // While a drive homes itself, its position means nothing.
    IF Switches[Index].AxisDirection = SEL(Heading < 0.0, 2, 1) OR Axis.Homing <> MC__Homing#mc__Cyclic THEN
      IsOn := FALSE;
    ELSIF Switches[Index].CamSwitchMode = 0 THEN
      MC__Wrap(Past, Axis.Span);
      Lead := (Lead + TrackOptions[Track].OffCompensation) * ABS(Axis.SetVelocity);
      IsOn := IsOn OR SEL(Width < 0.0, Past >= 0.0 AND Past <= Width + Lead,
                          Past >= 0.0 OR Past <= Width + Lead);
    ELSIF IsOn THEN
      OnUntil[Index] := LTIME() + Switches[Index].Duration;
    END_IF;
    IF IsOn OR LTIME() < OnUntil[Index] THEN Lit := Lit OR SHL(DWORD#1, Track - 1); END_IF;
  END_FOR;

  Error := Cause <> MC_ERROR#mcNoError;
  ErrorID := Cause;
  InOperation := Enable AND NOT Error;
  Busy := InOperation;
  Tracks := SEL(InOperation, DWORD#0, Tracks AND EnableMask);
  FOR Track := 1 TO 32 DO
    IF (SHR(Tracks OR Driven, Track - 1) AND 1) <> 0 THEN
      Outputs[Track] := (SHR(Tracks AND Lit, Track - 1) AND 1) <> 0;
    END_IF;
  END_FOR;
  Driven := Tracks;
  IsTracking := InOperation;
  Turns := Axis.Turns;
  Phase := Axis.Phase;
  Velocity := Axis.SetVelocity;
  Jumps := Axis.Jumps;
END_FUNCTION_BLOCK
