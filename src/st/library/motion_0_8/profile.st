// A motion in pieces of constant jerk. It is planned once, and then read at any time.

TYPE MC__Piece : STRUCT Start, P, V, A, J : LREAL; END_STRUCT END_TYPE

FUNCTION_BLOCK MC__Profile
  VAR_OUTPUT
    // Position, velocity and acceleration: at the end of the plan so far, or where it was read.
    P, V, A : LREAL;
    // The position is Far + P. Far holds the whole seconds of a motion that has no end.
    Far : LREAL;
    IsOver : BOOL;
  END_VAR
  VAR
    Limits : MC__Limits;
    T : LREAL;
    // Until then, it keeps to the jerk of the motion that it replaced.
    FirmUntil, FirmJerk : LREAL;
    // Pieces are tried, and not kept.
    IsTrial : BOOL;
    Count : INT;
    // One to level off, two ramps to a velocity, a cruise, a ramp to rest, and what follows.
    Pieces : ARRAY[1..12] OF MC__Piece;
  END_VAR

  // The jerk that the motion relies on where it was last read.
  METHOD PresentJerk : LREAL
    PresentJerk := SEL(T < FirmUntil, Limits.Jerk, FirmJerk);
  END_METHOD

  // Begins a plan at position 0. With a gentler jerk than `FormerJerk`, an axis might run on past
  // its velocity or turn round. It then first ends its acceleration as it would have.
  METHOD Open
    VAR_INPUT Velocity, Acceleration, FormerJerk : LREAL; Given : MC__Limits; END_VAR
    VAR Level : LREAL; END_VAR
    Limits := Given;
    Count := 0;
    T := 0.0;
    P := 0.0;
    V := Velocity;
    A := Acceleration;
    Level := Levelled();
    IF (FormerJerk = 0.0 OR FormerJerk > Limits.Jerk)
       AND (ABS(Level) > MAX(ABS(V), Limits.Velocity) OR Level * V < 0.0) THEN
      IF FormerJerk > 0.0 THEN
        Append(ABS(A) / FormerJerk, A, SEL(A > 0.0, FormerJerk, -FormerJerk));
      END_IF;
      A := 0.0;
    END_IF;
    FirmUntil := T;
    FirmJerk := FormerJerk;
  END_METHOD

  // The velocity at which the acceleration can be 0.
  METHOD PRIVATE Levelled : LREAL
    Levelled := V;
    IF Limits.Jerk > 0.0 THEN Levelled := V + A * ABS(A) / (2.0 * Limits.Jerk); END_IF;
  END_METHOD

  METHOD PRIVATE Pass
    VAR_INPUT Length, Jerk : LREAL; END_VAR
    P := P + Length * (V + Length * (A / 2.0 + Length * Jerk / 6.0));
    V := V + Length * (A + Length * Jerk / 2.0);
    A := A + Length * Jerk;
  END_METHOD

  METHOD PRIVATE Keep
    VAR_INPUT Jerk : LREAL; END_VAR
    Count := Count + 1;
    Pieces[Count].Start := T;
    Pieces[Count].P := P;
    Pieces[Count].V := V;
    Pieces[Count].A := A;
    Pieces[Count].J := Jerk;
  END_METHOD

  METHOD PRIVATE Append
    VAR_INPUT Length, Acceleration, Jerk : LREAL; END_VAR
    IF NOT (Length > 0.0) THEN RETURN; END_IF;
    A := Acceleration;
    IF NOT IsTrial THEN Keep(Jerk); END_IF;
    Pass(Length, Jerk);
    T := T + Length;
  END_METHOD

  // The quickest way to a steady velocity: to a peak of acceleration, along it, and back to 0.
  METHOD PRIVATE Ramp
    VAR_INPUT Velocity, Limit : LREAL; END_VAR
    VAR Sign, Gain, Initial, Peak, Rise, Fall : LREAL; END_VAR
    Sign := SEL(Velocity >= Levelled(), -1.0, 1.0);
    Gain := Sign * (Velocity - V);
    Initial := Sign * A;
    Peak := Limit;
    IF Limits.Jerk > 0.0 THEN
      Peak := MIN(Limit, SQRT(MAX(Gain * Limits.Jerk + Initial * Initial / 2.0, 0.0)));
      Rise := ABS(Peak - Initial) / Limits.Jerk;
      Fall := Peak / Limits.Jerk;
    END_IF;
    Append(Rise, A, SEL(Peak >= Initial, -Sign, Sign) * Limits.Jerk);
    IF Peak = Limit AND Limit > 0.0 THEN
      Append((Gain - (Initial + Peak) * Rise / 2.0) / Peak - Fall / 2.0, Sign * Peak, 0.0);
    END_IF;
    Append(Fall, Sign * Peak, -Sign * Limits.Jerk);
    V := Velocity;
    A := 0.0;
  END_METHOD

  // If the two limits differ, an axis that turns round comes to rest on the way.
  METHOD PRIVATE Approach
    VAR_INPUT Velocity : LREAL; END_VAR
    VAR Level : LREAL; END_VAR
    IF Levelled() * Velocity < 0.0 AND Limits.Acceleration <> Limits.Deceleration THEN
      Ramp(0.0, Limits.Deceleration);
    END_IF;
    Level := Levelled();
    Ramp(Velocity, SEL(ABS(Velocity) > ABS(Level), Limits.Deceleration, Limits.Acceleration));
  END_METHOD

  // Where the axis would come to rest if it braked here.
  METHOD RestingPlace : LREAL
    VAR Here : MC__Piece; END_VAR
    Here.Start := T;
    Here.P := P;
    Here.V := V;
    Here.A := A;
    IsTrial := TRUE;
    Ramp(0.0, Limits.Deceleration);
    IsTrial := FALSE;
    RestingPlace := P;
    Resume(Here);
  END_METHOD

  METHOD PRIVATE Resume
    VAR_IN_OUT Piece : MC__Piece; END_VAR
    T := Piece.Start;
    P := Piece.P;
    V := Piece.V;
    A := Piece.A;
  END_METHOD

  // Gives the piece that the time lies in.
  METHOD PRIVATE Seek : INT
    VAR_INPUT Seconds : LREAL; END_VAR
    Seek := Count;
    WHILE Seek > 1 AND Pieces[Seek].Start > Seconds DO Seek := Seek - 1; END_WHILE;
    Resume(Pieces[Seek]);
    Pass(Seconds - T, Pieces[Seek].J);
    T := Seconds;
  END_METHOD

  // Ends the plan with a steady velocity.
  METHOD Reach
    VAR_INPUT Velocity : LREAL; END_VAR
    Approach(Velocity);
    Keep(0.0);
    Read(LTIME#0s);
  END_METHOD

  // Ends the plan at rest. The axis heads for its top velocity, and brakes at the one moment from
  // which it arrives. That place moves steadily with the moment, so halving finds it.
  METHOD Move
    VAR_INPUT Distance : LREAL; END_VAR
    VAR Sign, Early, Late, Beyond : LREAL; Round : INT; END_VAR
    Beyond := Distance - RestingPlace();
    IF Beyond <> 0.0 THEN
      Sign := SEL(Beyond > 0.0, -1.0, 1.0);
      Early := T;
      Approach(Sign * Limits.Velocity);
      Late := T;
      Beyond := Sign * (Distance - RestingPlace());
      IF Beyond >= 0.0 THEN
        Append(Beyond / Limits.Velocity, 0.0, 0.0);
      ELSIF Count > 0 THEN
        FOR Round := 1 TO 56 DO
          Seek((Early + Late) / 2.0);
          IF Sign * (Distance - RestingPlace()) > 0.0 THEN Early := T; ELSE Late := T; END_IF;
        END_FOR;
        Count := Seek(Late);
      END_IF;
    END_IF;
    Ramp(0.0, Limits.Deceleration);
    P := Distance;
    Keep(0.0);
    Read(LTIME#0s);
  END_METHOD

  METHOD Read
    VAR_INPUT Elapsed : LTIME; END_VAR
    VAR Seconds, Whole : LINT; END_VAR
    T := MC__Seconds(Elapsed);
    IsOver := T >= Pieces[Count].Start;
    Far := 0.0;
    IF NOT IsOver THEN
      Seek(T);
      RETURN;
    END_IF;
    P := Pieces[Count].P;
    V := Pieces[Count].V;
    A := 0.0;
    IF V = 0.0 THEN RETURN; END_IF;
    Whole := LTIME_TO_LINT(Elapsed);
    Seconds := Whole / 1000000000;
    Far := V * TO_LREAL(Seconds);
    P := P + V * (TO_LREAL(Whole MOD 1000000000) / 1.0E9 - Pieces[Count].Start);
  END_METHOD
END_FUNCTION_BLOCK
