(* A film winder: a ramped line speed, a diameter estimate, and tapered tension by a dancer. *)
FUNCTION Curve : REAL
VAR_INPUT X : REAL; END_VAR
VAR
  Xs : ARRAY[0..5] OF REAL := [0.1, 0.2, 0.35, 0.5, 0.7, 1.0];
  Ys : ARRAY[0..5] OF REAL := [1.0, 0.97, 0.9, 0.8, 0.68, 0.55];
  i : INT := 1;
END_VAR
  WHILE i < 5 AND X > Xs[i] DO i := i + 1; END_WHILE;
  Curve := Ys[i - 1] + (Ys[i] - Ys[i - 1]) * (X - Xs[i - 1]) / (Xs[i] - Xs[i - 1]);
END_FUNCTION

PROGRAM Main
VAR
  Check : DINT; Speed, Goal, Wound, Diameter, Dancer, Before, Trim, Sum, Spindle, Torque : REAL;
  Changing : BOOL; Cut : TON; Torn : TON; Drive : INT;
END_VAR
  Goal := SEL(Changing, 4.0, 0.0);
  Speed := Speed + LIMIT(-0.02, Goal - Speed, 0.01);
  Wound := Wound + Speed * 0.01;
  Diameter := SQRT(0.01 + Wound * 0.004);
  Sum := LIMIT(-0.2, Sum + Dancer * 0.002, 0.2);
  Trim := 0.5 * Dancer + Sum + 2.0 * (Dancer - Before);
  Before := Dancer;
  Spindle := (Speed + Trim) / (3.14159 * Diameter);
  Dancer := LIMIT(-1.0, Dancer + (Speed * 1.01 - Spindle * 3.14159 * Diameter) * 0.05, 1.0);
  Torque := 120.0 * Curve(Diameter) * Diameter / 2.0;
  Drive := REAL_TO_INT(LIMIT(0.0, Spindle * 2000.0, 27648.0));
  Torn(IN := ABS(Dancer) > 0.95, PT := T#200ms);
  IF Diameter > 0.9 OR Torn.Q THEN Changing := TRUE; END_IF;
  Cut(IN := Changing AND Speed < 0.01, PT := T#1s);
  IF Cut.Q THEN Changing := FALSE; Wound := 0.0; Check := Check + 1; END_IF;
END_PROGRAM
