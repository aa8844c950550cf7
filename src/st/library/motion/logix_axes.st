// What an axis has besides in a program from Logix. Each instruction is a method of its axis, which
// keeps its MOTION_INSTRUCTION up to date from then on. front/l5x/axes.cpp declares the types.

// The operands that shape a profile. Units are 0 for the axis's own, 1 for a percentage of its
// maximum, and 2 for a percentage of the time.
TYPE MC__Rates : STRUCT
  Speed, Accel, Decel, AccelJerk, DecelJerk : LREAL;
  SpeedUnits, AccelUnits, DecelUnits, JerkUnits : DINT;
  IsCurved : BOOL;
END_STRUCT END_TYPE

// A cam that waits for its master's lock position, or for the end of the cam before it.
TYPE MC__Armed : STRUCT
  Order : MC__Order;
  Control : REFERENCE TO MOTION_INSTRUCTION;
  Schedule : DINT;
  // The lock position, and where the master last was, in the master's own coordinates.
  Lock, Phase : LREAL;
  Turns : LINT;
  Jumps : UDINT;
END_STRUCT END_TYPE

// The bits of FLAGS are 31 for EN, 29 for DN, 28 for ER, 27 for PC and 26 for IP.
FUNCTION MC__Answer : BOOL
  VAR_IN_OUT C : MOTION_INSTRUCTION; END_VAR
  VAR_INPUT Cause : MC_ERROR; IsComplete : BOOL := FALSE; END_VAR
  MC__Answer := Cause = MC_ERROR#mcNoError;
  C.FLAGS := C.FLAGS AND NOT 16#3C000000;
  C.FLAGS.29 := MC__Answer;
  C.FLAGS.28 := NOT MC__Answer;
  C.FLAGS.27 := MC__Answer AND IsComplete;
  CASE Cause OF
    MC_ERROR#mcErrorDisabled, MC_ERROR#mcErrorInErrorStop: C.ERR := 5;
    MC_ERROR#mcErrorParameter: C.ERR := 13;
    MC_ERROR#mcErrorWrongState: C.ERR := 23;
  ELSE
    C.ERR := TO_INT(Cause);
  END_CASE;
END_FUNCTION

FUNCTION MC__Leave : BOOL
  VAR_IN_OUT C : MOTION_INSTRUCTION; END_VAR
  VAR_INPUT IsComplete : BOOL; END_VAR
  C.FLAGS.26 := FALSE;
  C.FLAGS.27 := IsComplete;
  C.AC := FALSE;
  C.ACCEL := FALSE;
  C.DECEL := FALSE;
END_FUNCTION

// MCCP. Each run of cubic segments is a spline, whose ends take the slopes of the lines beside it.
FUNCTION MC__CalculateCam : BOOL
  VAR_IN_OUT C : MOTION_INSTRUCTION; Cam : ARRAY[*] OF CAM; Profile : ARRAY[*] OF CAM_PROFILE; END_VAR
  VAR_INPUT Length : DINT; StartSlope, EndSlope : LREAL; END_VAR
  VAR
    Index : DINT;
    Width, Chord, Upper, Slope : ARRAY[0..127] OF LREAL;
    Pivot : LREAL;
  END_VAR
  MC__Answer(C, MC_ERROR#mcErrorParameter);
  IF Length < 2 OR Length > 128 OR Length > UPPER_BOUND(Cam, 1) + 1
     OR Length > UPPER_BOUND(Profile, 1) + 2 OR NOT IS_VALID(StartSlope + EndSlope) THEN
    RETURN;
  END_IF;
  FOR Index := 0 TO Length - 2 DO
    Width[Index] := TO_LREAL(Cam[Index + 1].Master) - TO_LREAL(Cam[Index].Master);
    Chord[Index] := (TO_LREAL(Cam[Index + 1].Slave) - TO_LREAL(Cam[Index].Slave)) / Width[Index];
    IF NOT (Width[Index] > 0.0 AND IS_VALID(Width[Index] + Chord[Index]))
       OR TO_UDINT(Cam[Index].SegmentType) > 1 THEN
      RETURN;
    END_IF;
  END_FOR;
  // The equations of the slopes have three diagonals. One pass removes the lower, and one the upper.
  Slope[0] := StartSlope;
  Slope[Length - 1] := EndSlope;
  FOR Index := 1 TO Length - 2 DO
    IF Cam[Index - 1].SegmentType = 0 THEN
      Slope[Index] := Chord[Index - 1];
    ELSIF Cam[Index].SegmentType = 0 THEN
      Slope[Index] := Chord[Index];
    ELSE
      Pivot := 2.0 * (Width[Index - 1] + Width[Index]) - Width[Index] * Upper[Index - 1];
      Upper[Index] := Width[Index - 1] / Pivot;
      Slope[Index] := (3.0 * (Width[Index] * Chord[Index - 1] + Width[Index - 1] * Chord[Index])
                       - Width[Index] * Slope[Index - 1]) / Pivot;
    END_IF;
  END_FOR;
  FOR Index := Length - 2 TO 0 BY -1 DO
    Slope[Index] := Slope[Index] - Upper[Index] * Slope[Index + 1];
    Profile[Index].Status := 2;
    Profile[Index].__Left := TO_INT(Length - 1 - Index);
    Profile[Index].__Type := TO_INT(Cam[Index].SegmentType);
    Profile[Index].__X0 := Cam[Index].Master;
    Profile[Index].__Y0 := Cam[Index].Slave;
    Profile[Index].__Slope0 := Slope[Index];
    Profile[Index].__X1 := Cam[Index + 1].Master;
    Profile[Index].__Y1 := Cam[Index + 1].Slave;
    Profile[Index].__Slope1 := Slope[Index + 1];
  END_FOR;
  MC__Answer(C, MC_ERROR#mcNoError, TRUE);
END_FUNCTION

{define VENDOR_SETTINGS}
  MaximumSpeed, MaximumJerk, HomePosition : LREAL;
  IsVirtual, HomesAtOnce, HomesActively : BOOL;
{end}
{define VENDOR_OUTPUTS} Logix : LOGIX__AXIS;
{define VENDOR_STATE}
  // The instruction of the present order, and an MSO that waits for the drive.
  Owner, Switcher : REFERENCE TO MOTION_INSTRUCTION;
  OwnerId : UDINT;
  SwitchedAt, ClearsUntil : LTIME;
  IsOpposed : BOOL;
  Armed : MC__Armed;
  // That of the present cam, and that of the next.
  Tables : ARRAY[0..1] OF MC_CAM_REF;
  Spare : INT;
  Registrar : REFERENCE TO MOTION_INSTRUCTION;
  Trigger : MC_TRIGGER_REF;
  Registration : MC_TouchProbe;
{end}
// IsVirtual follows the declaration, whatever a deploy or a restore has carried over. An axis that
// has ceased to be virtual waits for an MSO.
{define VENDOR_SENSED}
  IF WasHalted THEN Disarm(); END_IF;
  IF IsDeclaredVirtual OR (IsVirtual AND NOT Powered) THEN IsWanted := IsDeclaredVirtual; END_IF;
  IsVirtual := IsDeclaredVirtual;
{end}
{define VENDOR_BEFORE} IF Registration.Busy THEN WatchProbe(); END_IF; ReadStatus();
{define VENDOR_AFTER} WatchCams(); ReadStatus();
{define VENDOR_METHODS}
  METHOD ReadStatus
    VAR Fate : MC__Fate; END_VAR
    IF IsVirtual OR LTIME() < ClearsUntil THEN Reset(TRUE); ELSE Reset(FALSE); END_IF;
    IF State = MC_AXIS_STATE#mcErrorStop THEN
      // A fault turns the servo off, until another MSO.
      IsWanted := IsVirtual OR (IsWanted AND (Powered OR IsResetting));
    ELSE
      ClearsUntil := LTIME#0s;
    END_IF;
    IF __ISVALIDREF(Switcher) THEN
      IF Powered OR NOT IsWanted OR LTIME() - SwitchedAt > LTIME#5s THEN
        IsWanted := IsWanted AND Powered;
        MC__Answer(Switcher, SEL(Powered, MC_ERROR#mcErrorNoDrive, MC_ERROR#mcNoError));
        Switcher REF= 0;
      END_IF;
    END_IF;
    IF __ISVALIDREF(Owner) THEN
      Fate := FateOf(OwnerId).Fate;
      Owner.AC := TRUE;
      Owner.ACCEL := SetVelocity * SetAcceleration > 0.0;
      Owner.DECEL := SetVelocity * SetAcceleration < 0.0;
      IF Now.Id <> OwnerId THEN
        MC__Leave(Owner, Fate = MC__Fate#mc__Done);
        Owner REF= 0;
      END_IF;
    END_IF;
    IF NOT Powered OR IsBraking THEN Disarm(); END_IF;

    Logix.CommandPosition := SetPosition;
    Logix.ActualPosition := ActualPosition;
    Logix.CommandVelocity := SetVelocity;
    Logix.ActualVelocity := ActualVelocity;
    Logix.CommandAcceleration := SetAcceleration;
    Logix.PositionError := Lag;
    Logix.PhysicalAxisFault := State = MC_AXIS_STATE#mcErrorStop;
    Logix.AxisFault := TO_DINT(Logix.PhysicalAxisFault);
    Logix.ServoActionStatus := Powered;
    Logix.DriveEnableStatus := Powered;
    Logix.AxisHomedStatus := Homed;
    Logix.AccelStatus := SetVelocity * SetAcceleration > 0.0;
    Logix.DecelStatus := SetVelocity * SetAcceleration < 0.0;
    Logix.MoveStatus := Now.Kind = MC__Kind#mc__Move;
    Logix.JogStatus := Now.Kind = MC__Kind#mc__Turn;
    Logix.StoppingStatus := Now.Kind = MC__Kind#mc__Halt OR IsBraking;
    Logix.GearingStatus := Now.Kind = MC__Kind#mc__Gear;
    Logix.GearingLockStatus := Logix.GearingStatus AND (IsReached OR Now.IsLocked);
    Logix.PositionCamLockStatus := Now.Kind = MC__Kind#mc__Cam;
    Logix.PositionCamStatus := Logix.PositionCamLockStatus OR Armed.Schedule > 1;
    Logix.PositionCamPendingStatus := Armed.Schedule = 1;
  END_METHOD

  METHOD ServoOn
    VAR_IN_OUT C : MOTION_INSTRUCTION; END_VAR
    IF Wiring = MC__Wiring#mc__Encoder THEN
      MC__Answer(C, MC_ERROR#mcErrorNotWired);
    ELSIF State = MC_AXIS_STATE#mcErrorStop AND LTIME() >= ClearsUntil THEN
      MC__Answer(C, ErrorID);
    ELSE
      IF __ISVALIDREF(Switcher) THEN MC__Answer(Switcher, MC_ERROR#mcErrorBufferFull); END_IF;
      C.FLAGS := C.FLAGS AND NOT 16#3C000000;
      Switcher REF= C;
      SwitchedAt := LTIME();
      IsWanted := TRUE;
    END_IF;
  END_METHOD

  METHOD ServoOff
    VAR_IN_OUT C : MOTION_INSTRUCTION; END_VAR
    IsWanted := IsVirtual;
    MC__Answer(C, MC_ERROR#mcNoError);
  END_METHOD

  METHOD ClearFaults
    VAR_IN_OUT C : MOTION_INSTRUCTION; END_VAR
    ClearsUntil := LTIME() + LTIME#2s;
    MC__Answer(C, MC_ERROR#mcNoError);
    ReadStatus();
  END_METHOD

  METHOD HomeAtOnce
    VAR_IN_OUT C : MOTION_INSTRUCTION; END_VAR
    VAR Cause : MC_ERROR := MC_ERROR#mcErrorHoming; END_VAR
    IF HomesAtOnce THEN Cause := Calibrate(MC_HOMING_MODE#mcDirect, HomePosition); END_IF;
    IF MC__Answer(C, Cause, TRUE) AND HomesActively AND State = MC_AXIS_STATE#mcDisabled THEN
      Power(TRUE, TRUE, TRUE);
    END_IF;
    ReadStatus();
  END_METHOD

  METHOD RedefineBy
    VAR_IN_OUT C : MOTION_INSTRUCTION; END_VAR
    VAR_INPUT IsRelative, IsOfCommand : BOOL; Position : LREAL; END_VAR
    MC__Answer(C, Redefine(Position + SEL(IsRelative, SEL(IsOfCommand, Lag, 0.0), SetPosition)));
    ReadStatus();
  END_METHOD

  METHOD ArmProbe
    VAR_IN_OUT C : MOTION_INSTRUCTION; END_VAR
    VAR_INPUT Falls, HasWindow : BOOL; First, Last : LREAL; END_VAR
    DisarmProbe(C);
    Trigger.InDrive := TRUE;
    Trigger.Falling := Falls;
    Registration(Axis := THIS^, TriggerInput := Trigger, Execute := TRUE, WindowOnly := HasWindow,
                 FirstPosition := First, LastPosition := Last);
    IF NOT MC__Answer(C, Registration.Job.Cause) THEN RETURN; END_IF;
    C.FLAGS.26 := TRUE;
    Registrar REF= C;
    Logix.RegEvent1ArmedStatus := TRUE;
  END_METHOD

  METHOD DisarmProbe
    VAR_IN_OUT C : MOTION_INSTRUCTION; END_VAR
    Trigger.Aborts := Trigger.Aborts + 1;
    WatchProbe();
    MC__Answer(C, MC_ERROR#mcNoError);
  END_METHOD

  METHOD PRIVATE WatchProbe
    Registration(Axis := THIS^, TriggerInput := Trigger, Execute := FALSE);
    Logix.RegEvent1ArmedStatus := Registration.Busy;
    Logix.RegEvent1Status := Registration.Done;
    IF Registration.Done THEN Logix.Registration1Position := Registration.RecordedPosition; END_IF;
    IF __ISVALIDREF(Registrar) AND NOT Registration.Busy THEN
      MC__Leave(Registrar, Registration.Done);
      Registrar REF= 0;
    END_IF;
  END_METHOD

  METHOD PRIVATE Rate : LREAL
    VAR_INPUT Value : LREAL; Units : DINT; Maximum : LREAL; END_VAR
    Rate := SEL(Units = 1, Value, Value * Maximum / 100.0);
  END_METHOD

  METHOD PRIVATE JerkOf : LREAL
    VAR_INPUT Value : LREAL; Units : DINT; Speed, Ramp : LREAL; END_VAR
    JerkOf := Rate(Value, Units, MaximumJerk);
    IF Units <> 2 THEN RETURN; END_IF;
    JerkOf := -1.0;
    IF Value > 0.0 AND Value <= 100.0 THEN
      JerkOf := SEL(Speed > 0.0, 0.0, Ramp * Ramp / Speed * (200.0 / Value - 1.0));
    END_IF;
  END_METHOD

  // A profile has one jerk, which is the gentler of the two.
  METHOD PRIVATE LimitsOf : MC__Limits
    VAR_IN_OUT Rates : MC__Rates; END_VAR
    VAR Speed : LREAL; END_VAR
    LimitsOf.Velocity := Rate(Rates.Speed, Rates.SpeedUnits, MaximumSpeed);
    LimitsOf.Acceleration := Rate(Rates.Accel, Rates.AccelUnits, Acceleration);
    LimitsOf.Deceleration := Rate(Rates.Decel, Rates.DecelUnits, Deceleration);
    IF NOT Rates.IsCurved THEN RETURN; END_IF;
    Speed := LimitsOf.Velocity;
    LimitsOf.Jerk := MIN(
        JerkOf(Rates.AccelJerk, Rates.JerkUnits, SEL(Speed > 0.0, ABS(SetVelocity), Speed),
               LimitsOf.Acceleration),
        JerkOf(Rates.DecelJerk, Rates.JerkUnits, MAX(Speed, ABS(SetVelocity) - Speed),
               LimitsOf.Deceleration));
  END_METHOD

  // Logix would add two kinds of motion that are not merged. That is refused.
  METHOD PRIVATE Obey : BOOL
    VAR_IN_OUT C : MOTION_INSTRUCTION; Order : MC__Order; END_VAR
    VAR_INPUT Merges : BOOL; END_VAR
    VAR Id : UDINT; Cause : MC_ERROR := MC_ERROR#mcErrorWrongState; END_VAR
    IF Merges OR (Armed.Schedule = 0 AND (Now.Kind = Order.Kind OR Now.Kind = MC__Kind#mc__None
                                          OR Now.Kind = MC__Kind#mc__Halt)) THEN
      Id := Give(Order);
      Cause := FateOf(Id).Cause;
    END_IF;
    Obey := Cause = MC_ERROR#mcNoError;
    IF Obey THEN Disarm(); END_IF;
    ReadStatus();
    IF NOT MC__Answer(C, Cause) THEN RETURN; END_IF;
    C.FLAGS.26 := TRUE;
    Owner REF= C;
    OwnerId := Id;
  END_METHOD

  METHOD MoveBy
    VAR_IN_OUT C : MOTION_INSTRUCTION; END_VAR
    VAR_INPUT Kind : DINT; Position : LREAL; Rates : MC__Rates; Merges : BOOL; END_VAR
    VAR Order : MC__Order; END_VAR
    Order.Kind := MC__Kind#mc__Move;
    Order.Limits := LimitsOf(Rates);
    Order.Target := Position;
    Order.IsRelative := Kind = 1 OR (Kind = 0 AND Span > 0.0);
    IF Kind = 0 AND Span > 0.0 THEN
      Order.Target := Position - SetPosition;
    ELSIF Kind = 1 AND Now.Kind = MC__Kind#mc__Move THEN
      Order.Target := Position + WayLeft();
    ELSIF Kind >= 2 AND Kind <= 4 AND Span > 0.0 THEN
      MC__Wrap(Order.Target, Span);
      Order.Direction := MUX(Kind - 2, MC_DIRECTION#mcShortestWay, MC_DIRECTION#mcPositiveDirection,
                             MC_DIRECTION#mcNegativeDirection);
    ELSIF Kind < 0 OR Kind > 1 THEN
      MC__Answer(C, MC_ERROR#mcErrorParameter);
      RETURN;
    END_IF;
    Obey(C, Order, Merges);
  END_METHOD

  METHOD JogAt
    VAR_IN_OUT C : MOTION_INSTRUCTION; END_VAR
    VAR_INPUT Direction : DINT; Rates : MC__Rates; Merges : BOOL; END_VAR
    VAR Order : MC__Order; END_VAR
    Order.Kind := MC__Kind#mc__Turn;
    Order.Limits := LimitsOf(Rates);
    Order.Target := SEL(Direction = 1, 1.0, -1.0);
    Order.Direction := MC_DIRECTION#mcPositiveDirection;
    IF TO_UDINT(Direction) > 1 THEN
      MC__Answer(C, MC_ERROR#mcErrorParameter);
    ELSE
      Obey(C, Order, Merges);
    END_IF;
  END_METHOD

  // `Kind` is that of the motion to stop, or none for all. A jerk applies only to an S-curve.
  METHOD StopBy
    VAR_IN_OUT C : MOTION_INSTRUCTION; END_VAR
    VAR_INPUT Kind : MC__Kind; Rates : MC__Rates; END_VAR
    VAR Order : MC__Order; END_VAR
    IF Kind = MC__Kind#mc__None OR Kind = MC__Kind#mc__Cam THEN Disarm(); END_IF;
    IF Now.Kind = MC__Kind#mc__None OR (Kind <> MC__Kind#mc__None AND Kind <> Now.Kind) THEN
      ReadStatus();
      MC__Answer(C, MC_ERROR#mcNoError, TRUE);
      RETURN;
    END_IF;
    Order.Kind := MC__Kind#mc__Halt;
    Order.Limits.Deceleration := Rate(Rates.Decel, Rates.DecelUnits, Deceleration);
    IF Now.Limits.Jerk > 0.0 THEN
      Order.Limits.Jerk := JerkOf(Rates.DecelJerk, Rates.JerkUnits, ABS(SetVelocity),
                                  Order.Limits.Deceleration);
    END_IF;
    Obey(C, Order, TRUE);
  END_METHOD

  METHOD ChangeBy
    VAR_IN_OUT C : MOTION_INSTRUCTION; END_VAR
    VAR_INPUT Kind : MC__Kind; Rates : MC__Rates; OfSpeed, OfAccel, OfDecel : BOOL; END_VAR
    VAR Limits : MC__Limits; END_VAR
    Limits := LimitsOf(Rates);
    IF (OfSpeed AND NOT (Limits.Velocity >= 0.0 AND Limits.Velocity < 1.0E100))
       OR (OfAccel AND NOT (Limits.Acceleration > 0.0 AND Limits.Acceleration < 1.0E100))
       OR (OfDecel AND NOT (Limits.Deceleration > 0.0 AND Limits.Deceleration < 1.0E100)) THEN
      MC__Answer(C, MC_ERROR#mcErrorParameter);
      RETURN;
    END_IF;
    MC__Answer(C, MC_ERROR#mcNoError);
    IF Now.Kind <> Kind THEN RETURN; END_IF;
    IF OfSpeed THEN Now.Limits.Velocity := Limits.Velocity; END_IF;
    IF OfAccel THEN Now.Limits.Acceleration := Limits.Acceleration; END_IF;
    IF OfDecel THEN Now.Limits.Deceleration := Limits.Deceleration; END_IF;
    Goal := SEL(Kind = MC__Kind#mc__Move, Now.Target * Now.Limits.Velocity, WayLeft());
    Plan(FormerJerk());
  END_METHOD

  // Gives 1 or -1, or 0 if the master cannot be followed in this way.
  METHOD PRIVATE SenseOf : LREAL
    VAR_IN_OUT Master : AXIS_REF; END_VAR
    VAR_INPUT Direction : DINT; IsOfCommand : BOOL; END_VAR
    IF TO_UDINT(Direction) > 3 OR NOT (IsOfCommand OR Master.Wiring < MC__Wiring#mc__CyclicPosition) THEN
      RETURN;
    END_IF;
    IsOpposed := MUX(Direction, FALSE, TRUE, NOT IsOpposed, IsOpposed);
    SenseOf := SEL(IsOpposed, 1.0, -1.0);
  END_METHOD

  METHOD GearTo
    VAR_IN_OUT C : MOTION_INSTRUCTION; Master : AXIS_REF; END_VAR
    VAR_INPUT
      Direction : DINT;
      IsOfCommand : BOOL;
      OfSlave, OfMaster : LREAL;
      IsInCounts, HasClutch : BOOL;
      Rates : MC__Rates;
    END_VAR
    VAR Order : MC__Order; Sign : LREAL; END_VAR
    Sign := SenseOf(Master, Direction, IsOfCommand);
    Order.Kind := MC__Kind#mc__Gear;
    Order.Master REF= Master;
    Order.OfSlave := Sign * OfSlave * SEL(IsInCounts, 1.0, ABS(Master.Scale));
    Order.OfMaster := ABS(Sign) * OfMaster * SEL(IsInCounts, 1.0, ABS(Scale));
    Order.IsLocked := NOT HasClutch;
    IF HasClutch THEN
      Order.Limits.Acceleration := Rate(Rates.Accel, Rates.AccelUnits, Acceleration);
      Order.Limits.Deceleration := Order.Limits.Acceleration;
    END_IF;
    Obey(C, Order, FALSE);
  END_METHOD

  // The schedule is 0 for at once, 1 for pending, and 2 to 4 for a lock position that is crossed
  // forwards, backwards or either way.
  METHOD CamTo
    VAR_IN_OUT C : MOTION_INSTRUCTION; Master : AXIS_REF; Profile : ARRAY[*] OF CAM_PROFILE; END_VAR
    VAR_INPUT
      Direction : DINT;
      IsOfCommand : BOOL;
      SlaveScaling, MasterScaling : LREAL;
      Repeats : BOOL;
      Schedule : DINT;
      MasterLock, CamLock : LREAL;
    END_VAR
    VAR Order : MC__Order; Cause : MC_ERROR; Sign : LREAL; END_VAR
    IF NOT Powered OR IsBraking THEN
      Cause := MC_ERROR#mcErrorDisabled;
    ELSIF Armed.Schedule <> 0 OR (Now.Kind <> SEL(Schedule = 1, MC__Kind#mc__None, MC__Kind#mc__Cam)) THEN
      Cause := MC_ERROR#mcErrorWrongState;
    ELSIF NOT Load(Profile, Tables[Spare]) THEN
      Cause := MC_ERROR#mcErrorCamTable;
    ELSE
      Sign := SenseOf(Master, Direction, IsOfCommand OR Schedule = 1);
      IF Sign = 0.0 OR NOT (MasterScaling > 0.0 AND IS_VALID(MasterLock + SlaveScaling))
         OR NOT (CamLock >= Tables[Spare].Points[1].Master
                 AND CamLock <= Tables[Spare].Points[Tables[Spare].Count].Master) THEN
        Cause := MC_ERROR#mcErrorParameter;
      END_IF;
    END_IF;
    IF NOT MC__Answer(C, Cause) THEN RETURN; END_IF;
    Order.Kind := MC__Kind#mc__Cam;
    IF Schedule = 1 THEN Order.Master REF= Now.Master; ELSE Order.Master REF= Master; END_IF;
    Order.Cam.Table REF= Tables[Spare];
    Order.Cam.Periodic := Repeats;
    Order.OfSlave := Sign * SlaveScaling;
    Order.OfMaster := 1.0 / MasterScaling;
    Order.MasterOffset := CamLock - Tables[Spare].Points[1].Master;
    Order.IsLocked := TRUE;
    Order.RampsIn := TRUE;
    Armed.Order := Order;
    Armed.Control REF= C;
    Armed.Schedule := Schedule;
    Armed.Lock := MasterLock - Master.Shift;
    Armed.Turns := Master.Turns;
    Armed.Phase := Master.Phase;
    Armed.Jumps := Master.Jumps;
    C.FLAGS.26 := TRUE;
    IF Schedule = 0 THEN Lock(0.0, 0.0); END_IF;
    ReadStatus();
  END_METHOD

  METHOD PRIVATE Load : BOOL
    VAR_IN_OUT Profile : ARRAY[*] OF CAM_PROFILE; Table : MC_CAM_REF; END_VAR
    VAR Index : INT; END_VAR
    Table.Count := Profile[0].__Left + 1;
    IF Profile[0].Status < 2 OR Table.Count > MIN(128, UPPER_BOUND(Profile, 1) + 2) THEN RETURN; END_IF;
    FOR Index := 1 TO Table.Count - 1 DO
      Table.Points[Index].Master := Profile[Index - 1].__X0;
      Table.Points[Index].Slave := Profile[Index - 1].__Y0;
      Table.Points[Index].Slope := Profile[Index - 1].__Slope0;
      Table.Points[Index].Curve := SEL(Profile[Index - 1].__Type = 0, MC_CAM_CURVE#mcCubic,
                                       MC_CAM_CURVE#mcLine);
      Table.Points[Index + 1].Master := Profile[Index - 1].__X1;
      Table.Points[Index + 1].Slave := Profile[Index - 1].__Y1;
      Table.Points[Index + 1].Slope := Profile[Index - 1].__Slope1;
    END_FOR;
    Load := MC__IsCam(Table);
  END_METHOD

  METHOD PRIVATE Disarm
    IF __ISVALIDREF(Armed.Control) THEN MC__Leave(Armed.Control, FALSE); END_IF;
    Armed.Control REF= 0;
    Armed.Schedule := 0;
    Forget(Armed.Order);
  END_METHOD

  // Begins the armed cam. Its moment lies between two scans, and since then the master has gone
  // `Past` and the slave `Ahead`.
  METHOD PRIVATE Lock
    VAR_INPUT Past, Ahead : LREAL; END_VAR
    VAR Order : MC__Order; Trial : MC__Coupling; Control : REFERENCE TO MOTION_INSTRUCTION; END_VAR
    Order := Armed.Order;
    Control REF= Armed.Control;
    Order.Target := -Trial.Engage(Order) - Ahead;
    Order.MasterOffset := Order.MasterOffset + Past * Order.OfMaster;
    Order.Target := Order.Target + Trial.Engage(Order) + Trial.Lapped;
    IF Obey(Control, Order, TRUE) THEN Spare := 1 - Spare; ELSE Disarm(); END_IF;
  END_METHOD

  METHOD PRIVATE WatchCams
    VAR Master : REFERENCE TO AXIS_REF; Travel, Sign, Past, Ahead : LREAL; HasEnded : BOOL; END_VAR
    IF Armed.Schedule <> 0
       AND NOT (__ISVALIDREF(Armed.Order.Master) AND __ISVALIDREF(Armed.Control)) THEN
      Disarm();
    END_IF;
    IF Now.Kind = MC__Kind#mc__Cam AND Began <> Stamp THEN
      // A single cam whose master stands at its start has not been left.
      HasEnded := Coupling.EndOfProfile AND (Now.Cam.Periodic OR Coupling.Past <> 0.0);
      Ahead := Coupling.Ahead - WayLeft();
    END_IF;
    IF HasEnded AND Armed.Schedule = 1 THEN
      IF __ISVALIDREF(Owner) THEN MC__Leave(Owner, TRUE); END_IF;
      Owner REF= 0;
      Lock(Coupling.Past, Ahead);
    ELSIF HasEnded AND NOT Now.Cam.Periodic AND Path.IsOver THEN
      Finish();
    ELSIF Armed.Schedule > 1 THEN
      Master REF= Armed.Order.Master;
      Travel := Master.TravelSince(Armed.Turns, Armed.Phase, Armed.Jumps);
      Armed.Jumps := Master.Jumps;
      Armed.Turns := Master.Turns;
      Armed.Phase := Master.Phase;
      Sign := SEL(Travel < 0.0, 1.0, -1.0);
      Past := Sign * (Master.Phase - Armed.Lock);
      MC__Wrap(Past, Master.Span);
      IF Past >= 0.0 AND Past < ABS(Travel) AND Armed.Schedule <> SEL(Travel < 0.0, 3, 2) THEN
        Lock(Sign * Past, 0.0);
      END_IF;
    END_IF;
  END_METHOD
{end}
