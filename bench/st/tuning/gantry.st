(* A pick-and-place arm: trapezoidal moves, a cam table, and two-link inverse kinematics. *)
FUNCTION_BLOCK Profile
VAR_INPUT Goal, TopSpeed, Acceleration : LREAL; END_VAR
VAR_OUTPUT Position : LREAL; Arrived : BOOL; END_VAR
VAR Speed, Distance, Allowed : LREAL; END_VAR
  Distance := Goal - Position;
  Allowed := MIN(TopSpeed, SQRT(2.0 * Acceleration * ABS(Distance)));
  IF Distance < 0.0 THEN Allowed := -Allowed; END_IF;
  Speed := Speed + LIMIT(-Acceleration * 0.002, Allowed - Speed, Acceleration * 0.002);
  Position := Position + Speed * 0.002;
  Arrived := ABS(Distance) < 2.0;
END_FUNCTION_BLOCK

PROGRAM Main
VAR
  Check, Picks : DINT; Leg, i : INT; X : Profile; Y : Profile; Reach, Elbow, Shoulder, Lift, Share : LREAL;
  GoalX : ARRAY[0..3] OF LREAL := [200.0, 450.0, 450.0, 200.0];
  GoalY : ARRAY[0..3] OF LREAL := [100.0, 100.0, 300.0, 300.0];
  Cam : ARRAY[0..8] OF LREAL := [0.0, 2.0, 9.0, 22.0, 40.0, 58.0, 71.0, 78.0, 80.0];
END_VAR
  X(Goal := GoalX[Leg], TopSpeed := 800.0, Acceleration := 4000.0);
  Y(Goal := GoalY[Leg], TopSpeed := 600.0, Acceleration := 3000.0);
  IF X.Arrived AND Y.Arrived THEN Leg := (Leg + 1) MOD 4; Picks := Picks + 1; END_IF;
  Share := LIMIT(0.0, X.Position / 62.5, 7.999);
  i := 0;
  WHILE INT_TO_LREAL(i + 1) <= Share DO i := i + 1; END_WHILE;
  Lift := Cam[i] + (Cam[i + 1] - Cam[i]) * (Share - INT_TO_LREAL(i));
  Reach := X.Position * X.Position + Y.Position * Y.Position;
  Elbow := ACOS(LIMIT(-1.0, (Reach - 180000.0) / 180000.0, 1.0));
  Shoulder := ATAN(Y.Position / (X.Position + 1.0)) - ATAN(SIN(Elbow) / (1.001 + COS(Elbow)));
  Check := Picks * 1000 + LREAL_TO_DINT(Shoulder * 10.0 + Lift);
END_PROGRAM
