(* A pasteuriser: three zones, each a cascade of two PID loops around a simulated process. *)
FUNCTION_BLOCK Regulator
VAR_INPUT Setpoint, Actual, Gain, Ti, Td, Low, High : REAL; END_VAR
VAR_OUTPUT Command : REAL; END_VAR
VAR Summed, Previous, Slope, Deviation, Raw : REAL; END_VAR
  Deviation := Setpoint - Actual;
  Slope := Slope + 0.25 * ((Actual - Previous) / 0.01 - Slope);
  IF ABS(Slope) < 0.001 THEN Slope := 0.0; END_IF;
  Previous := Actual;
  Raw := Gain * (Deviation + Summed - Td * Slope);
  Command := LIMIT(Low, Raw, High);
  IF Raw = Command THEN Summed := Summed + Deviation * 0.01 / Ti; END_IF;
END_FUNCTION_BLOCK

FUNCTION_BLOCK Zone
VAR_INPUT Wanted : REAL; END_VAR
VAR_OUTPUT Product : REAL; Alarm : BOOL; END_VAR
VAR Outer : Regulator; Inner : Regulator; Ramped, Water : REAL; Late : TON; END_VAR
  Ramped := Ramped + LIMIT(-0.05, Wanted - Ramped, 0.05);
  Outer(Setpoint := Ramped, Actual := Product, Gain := 2.0, Ti := 8.0, Td := 0.1, Low := 10.0, High := 95.0);
  Inner(Setpoint := Outer.Command, Actual := Water, Gain := 5.0, Ti := 1.5, Td := 0.0, Low := 0.0, High := 100.0);
  Water := Water + 0.01 * (Inner.Command - Water);
  Product := Product + 0.004 * (Water - Product);
  Late(IN := ABS(Ramped - Product) > 3.0, PT := T#2s);
  Alarm := Late.Q;
END_FUNCTION_BLOCK

PROGRAM Main
VAR Tick, Check : DINT; Shift : REAL; Warm : Zone; Hold : Zone; Chill : Zone; END_VAR
  Tick := Tick + 1;
  Shift := SEL(Tick MOD 4000 < 2000, 0.0, 6.0);
  Warm(Wanted := 40.0 + Shift);
  Hold(Wanted := 62.0 + Shift);
  Chill(Wanted := 25.0 + Shift);
  Check := REAL_TO_DINT(Warm.Product + Hold.Product + Chill.Product);
END_PROGRAM
