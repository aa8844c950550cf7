// The methods of an axis that check each setpoint, whatever made it, and choose how it brakes if
// one is refused.
//
// A setpoint is taken only if the axis can still stop from it within its limits. So braking, which
// begins at the last one that was taken, passes no limit.

{define CHECKS}
  METHOD PRIVATE Inspect : MC_ERROR
    VAR_INPUT Travel, Position, V, A : LREAL; END_VAR
    VAR Sign, Room : LREAL; END_VAR
    Sign := MC__Sign(V);
    IF NOT IS_VALID(Travel + V + A) OR_ELSE IsOverdue(Travel) THEN
      Inspect := MC_ERROR#mcErrorSetpointJump;
    ELSIF IsBraking THEN
      ;  // Nothing holds back braking.
    ELSIF MaxVelocity > 0.0 AND_THEN IsTooFast(Travel, V) THEN
      Inspect := MC_ERROR#mcErrorSetpointJump;
    ELSIF Now.Kind = MC__Kind#mc__Cam AND Coupling.IsEdited AND NOT (MaxVelocity > 0.0)
          AND_THEN NOT IsSteady(Travel, V, A) THEN
      Inspect := MC_ERROR#mcErrorSetpointJump;
    ELSIF ((Sign > 0.0 AND NOT MayRise) OR (Sign < 0.0 AND NOT MayFall)) AND_THEN NOT IsFirmStop(V, A) THEN
      Inspect := MC_ERROR#mcErrorDirection;
    ELSIF HasLimits() THEN
      Room := RoomFrom(Position, Sign);
      IF RoomFrom(Position, MC__Sign(Travel)) < 0.0 OR Room < 0.0 OR_ELSE NOT StopsWithin(Room, V, A) THEN
        Inspect := MC_ERROR#mcErrorLimit;
      ELSE
        Needed := V * V / (2.0 * MAX(Room, 1.0E-9));
      END_IF;
    ELSE
      Needed := 0.0;
    END_IF;
  END_METHOD

  // After a stall or a silence, a target would step by all the way that was missed. With a MaxLag,
  // that says how large a step the drive can take.
  METHOD PRIVATE IsOverdue : BOOL
    VAR_INPUT Travel : LREAL; END_VAR
    IsOverdue := Wiring >= MC__Wiring#mc__CyclicPosition AND NOT (MaxLag > 0.0)
                 AND_THEN MC__Sign(Travel) <> 0.0
                 AND_THEN (IsCutOff OR MC__Seconds(LTIME() - Stamp) > 5.5 * Period);
  END_METHOD

  // Whether the velocities and accelerations before and after explain the way between them.
  METHOD PRIVATE IsSteady : BOOL
    VAR_INPUT Travel, V, A : LREAL; END_VAR
    VAR Seconds : LREAL; END_VAR
    Seconds := MC__Seconds(LTIME() - Stamp);
    IsSteady := ABS(Travel - (V + SetVelocity) / 2.0 * Seconds)
                <= (ABS(V - SetVelocity) / 2.0 + MAX(ABS(A), ABS(SetAcceleration)) * Seconds) * Seconds
                   + MAX(PositionWindow, 1.0E-6);
  END_METHOD

  METHOD PRIVATE IsTooFast : BOOL
    VAR_INPUT Travel, V : LREAL; END_VAR
    IF Now.Kind < MC__Kind#mc__Gear THEN
      IsTooFast := ABS(V) > MAX(1.001 * MaxVelocity, ABS(SetVelocity)) AND NOT IsStop(Now.Kind);
      RETURN;
    END_IF;
    // An encoder's sample may be up to two periods late, and the next one then makes up for that.
    Overdrawn := MAX(Overdrawn + ABS(Travel) - 1.001 * MaxVelocity * MC__Seconds(LTIME() - Stamp), 0.0);
    IsTooFast := SEL(IsMeasured, Overdrawn > 1.0E-9 OR ABS(V) > 1.001 * MaxVelocity,
                     Overdrawn > 2.0 * MaxVelocity * Period);
  END_METHOD

  METHOD PRIVATE HasLimits : BOOL
    HasLimits := Homed AND LowLimit < HighLimit AND Span = 0.0;
  END_METHOD

  // The way to the limit in the direction of `Sign`.
  METHOD PRIVATE RoomFrom : LREAL
    VAR_INPUT Position, Sign : LREAL; END_VAR
    RoomFrom := Sign * (SEL(Sign > 0.0, LowLimit, HighLimit) - Position) + 1.0E-9;
  END_METHOD

  // Whether the axis's own ramp stops it in time, or else its order will. One with no ramp goes as
  // far as its limit, and loses its power there.
  METHOD PRIVATE StopsWithin : BOOL
    VAR_INPUT Room, V, A : LREAL; END_VAR
    VAR Sign : LREAL; END_VAR
    Sign := MC__Sign(V);
    StopsWithin := TRUE;
    IF Sign = 0.0 OR NOT HasOwnRamp() THEN RETURN; END_IF;
    CASE Now.Kind OF
      MC__Kind#mc__Gear:
        StopsWithin := V * V <= 2.0 * Deceleration * (Room + 1.0E-6) OR_ELSE IsLedWithin(Room, V);
      MC__Kind#mc__Cam:
        StopsWithin := V * V <= 2.0 * Deceleration * Room OR_ELSE WayOnCam(Sign) <= Room + 1.0E-6;
    ELSE
      StopsWithin := Sign * Overrun(V, A, OwnLimits()) <= Room
          OR_ELSE (HasEnd() AND_THEN Sign * Overrun(V, A, Now.Limits) <= Room + 1.0E-6);
    END_CASE;
  END_METHOD

  // Of a gear: whether the axis that leads it, through any gears between, keeps it within that way.
  METHOD PRIVATE IsLedWithin : BOOL
    VAR_INPUT Room, V : LREAL; END_VAR
    VAR Leader : REFERENCE TO AXIS_REF; Ratio : LREAL; END_VAR
    Leader REF= Now.Master;
    Ratio := Now.OfSlave / Now.OfMaster;
    WHILE Leader.Now.Kind = MC__Kind#mc__Gear AND Leader.Path.IsOver DO
      Ratio := Ratio * Leader.Now.OfSlave / Leader.Now.OfMaster;
      Leader REF= Leader.Now.Master;
    END_WHILE;
    IF Leader.HasEnd() THEN
      IsLedWithin := V * V <= 2.0 * Leader.Now.Limits.Deceleration * ABS(Ratio) * (Room + 1.0E-6);
    ELSIF Leader.Now.Kind = MC__Kind#mc__Cam AND Path.IsOver THEN
      IsLedWithin := ABS(Ratio) * Leader.WayOnCam(SEL(V * Ratio > 0.0, -1.0, 1.0)) <= Room + 1.0E-6;
    END_IF;
  END_METHOD

  // The furthest that its cam, and the ramp onto that, can take it in the direction of `Sign`.
  METHOD PRIVATE WayOnCam : LREAL
    VAR_INPUT Sign : LREAL; END_VAR
    WayOnCam := Coupling.WayAhead(Now, Now.Cam.Table, Sign)
                + MAX(Sign * WayLeft(), Sign * Overrun(Path.V, Path.A, Path.Limits), 0.0);
  END_METHOD

  // Whether its order ends at rest, by a ramp of its own.
  METHOD HasEnd : BOOL
    HasEnd := (Now.Kind = MC__Kind#mc__Move OR IsStop(Now.Kind)) AND Now.Limits.Deceleration > 0.0;
  END_METHOD

  // Whether its order is a stop that the axis's own ramp would not shorten.
  METHOD PRIVATE IsFirmStop : BOOL
    VAR_INPUT V, A : LREAL; END_VAR
    IsFirmStop := IsStop(Now.Kind) AND HasEnd() AND_THEN (
        NOT HasOwnRamp() OR_ELSE ABS(Overrun(V, A, Now.Limits)) <= ABS(Overrun(V, A, OwnLimits())));
  END_METHOD

  METHOD PRIVATE HasOwnRamp : BOOL
    HasOwnRamp := MC__Usable(Deceleration, 0.0) > 0.0;
  END_METHOD

  METHOD PRIVATE OwnLimits : MC__Limits
    OwnLimits.Deceleration := Deceleration;
    OwnLimits.Jerk := MC__Usable(Jerk, 0.0);
  END_METHOD

  // The furthest that it goes as it comes to rest.
  METHOD PRIVATE Overrun : LREAL
    VAR_INPUT V, A : LREAL; Limits : MC__Limits; END_VAR
    VAR Trial : MC__Profile; Former, Firmest, Seconds : LREAL; END_VAR
    Former := FormerJerk();
    Firmest := MAX(Former, Limits.Jerk);
    IF Former > 0.0 AND Limits.Jerk > 0.0 AND V * A < 0.0 AND A * A > 2.0 * Firmest * ABS(V) THEN
      // It turns round before its deceleration can end.
      Seconds := (ABS(A) - SQRT(A * A - 2.0 * Firmest * ABS(V))) / Firmest;
      Overrun := Seconds * (V + Seconds * (A / 2.0 + Seconds * MC__Sign(V) * Firmest / 6.0));
    ELSE
      Trial.Open(V, A, Former, Limits);
      Overrun := Trial.RestingPlace();
    END_IF;
  END_METHOD

  // The axis's own ramp, or that of a firmer stop which is under way. If that would pass a limit, it
  // brakes with no limit on its jerk, and as hard as its order would have had to.
  METHOD PRIVATE BrakingLimits : MC__Limits
    VAR Way : LREAL; END_VAR
    BrakingLimits := OwnLimits();
    IF IsFirmStop(SetVelocity, SetAcceleration) THEN BrakingLimits := Now.Limits; END_IF;
    Way := Overrun(SetVelocity, SetAcceleration, BrakingLimits);
    IF HasLimits() AND_THEN (ABS(Way) > RoomFrom(Phase + Shift, MC__Sign(Way))) THEN
      BrakingLimits.Jerk := 0.0;
      BrakingLimits.Deceleration := MAX(BrakingLimits.Deceleration, Needed);
    END_IF;
  END_METHOD
{end}
