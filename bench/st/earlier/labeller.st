(* A labeller geared to a master encoder: a polynomial cam, cam switches and mark correction. *)
FUNCTION InWindow : BOOL
VAR_INPUT Angle, Begins, Till : DINT; END_VAR
  IF Begins <= Till THEN InWindow := Angle >= Begins AND Angle < Till;
  ELSE InWindow := Angle >= Begins OR Angle < Till;
  END_IF;
END_FUNCTION

PROGRAM Main
VAR
  Master, Check, Lead : DINT; i : INT; u, Setpoint, Last, Actual, Trim, Torque : LREAL; Mark : R_TRIG;
  Switches : ARRAY[0..7] OF BOOL;
  Opens : ARRAY[0..7] OF DINT := [100, 450, 900, 1300, 1800, 2500, 3100, 3500];
  Closes : ARRAY[0..7] OF DINT := [400, 800, 1500, 1400, 2600, 2900, 3300, 200];
END_VAR
  Master := (Master + 13) MOD 3600;
  u := DINT_TO_LREAL(Master) / 3600.0;
  Setpoint := 120.0 * u * u * u * (10.0 + u * (6.0 * u - 15.0)) + Trim;
  IF Master < 13 THEN Actual := Actual - 120.0; Last := Last - 120.0; END_IF;
  Torque := LIMIT(-5.0, 0.5 * (Setpoint - Actual) + (Setpoint - Last), 5.0);
  Last := Setpoint;
  Actual := Actual + Torque;
  Lead := 26;
  FOR i := 0 TO 7 DO
    Switches[i] := InWindow((Master + Lead) MOD 3600, Opens[i], Closes[i]);
  END_FOR;
  Mark(CLK := Switches[3]);
  IF Mark.Q THEN Trim := LIMIT(-2.0, Trim + 0.25 * (30.0 - Actual), 2.0); Check := Check + 1; END_IF;
END_PROGRAM
