(* A guided vehicle: dead reckoning, steering for the next waypoint, and slowing for obstacles. *)
PROGRAM Main
VAR
  Tick, Check : DINT; Goal, Beam, Nearest : INT; X, Y, Heading, Speed, Dx, Dy, Along, Across, Distance, Steer, Allowed : REAL;
  Xs : ARRAY[0..3] OF REAL := [8.0, 8.0, 0.0, 0.0]; Ys : ARRAY[0..3] OF REAL := [0.0, 5.0, 5.0, 0.0];
  Ranges : ARRAY[0..35] OF INT := [36(4000)]; Clear : TON;
END_VAR
  Tick := Tick + 1;
  Ranges[Tick MOD 36] := DINT_TO_INT(SEL(Tick MOD 1500 < 40, 2500 + Tick MOD 1400, 450));
  Nearest := 32767;
  FOR Beam := 0 TO 35 DO Nearest := MIN(Nearest, Ranges[Beam] + ABS(Beam - 18) * 20); END_FOR;
  Clear(IN := Nearest > 600, PT := T#500ms);
  Dx := Xs[Goal] - X; Dy := Ys[Goal] - Y;
  Distance := SQRT(Dx * Dx + Dy * Dy);
  IF Distance < 0.5 THEN Goal := (Goal + 1) MOD 4; Check := Check + 1; END_IF;
  Along := Dx * COS(Heading) + Dy * SIN(Heading);
  Across := Dy * COS(Heading) - Dx * SIN(Heading);
  Steer := LIMIT(-1.0, 2.0 * ATAN(Across / MAX(Along, 0.1)), 1.0);
  Allowed := SEL(Clear.Q, 0.0, MIN(1.5 - ABS(Steer), INT_TO_REAL(Nearest) / 2000.0));
  Speed := Speed + LIMIT(-0.03, Allowed - Speed, 0.01);
  Heading := Heading + Speed * Steer * 0.02;
  IF Heading > 3.14159 THEN Heading := Heading - 6.28318; END_IF;
  X := X + Speed * 0.01 * COS(Heading);
  Y := Y + Speed * 0.01 * SIN(Heading);
END_PROGRAM
