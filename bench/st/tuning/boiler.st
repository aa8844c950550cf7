(* A steam boiler: purge, ignition and flame supervision, with fuel and air that limit each other. *)
FUNCTION Voted : REAL
VAR_INPUT A, B, C : REAL; END_VAR
  Voted := MAX(MIN(A, B), MIN(MAX(A, B), C));
END_FUNCTION

PROGRAM Main
VAR
  Tick, Check : DINT; Stage : INT; Pressure, Measured, Demand, Sum, Fuel, Air, Draw, Feed : REAL;
  Level : REAL := 50.0; Flame, Blower, Spark, GasValve, Permit : BOOL;
  Purge, Trial : TON; Lost, Dry : TON; Cool : TON; Lockout : SR; Starts : CTU;
END_VAR
  Tick := Tick + 1;
  Draw := DINT_TO_REAL(ABS(Tick MOD 4000 - 2000)) * 0.04;
  Measured := Voted(Pressure, Pressure + 0.02, Pressure - 0.05);
  Dry(IN := Level < 20.0, PT := T#1s);
  Lost(IN := Stage = 3 AND NOT Flame, PT := T#100ms);
  Purge(IN := Stage = 1 AND Air > 60.0, PT := T#2s);
  Trial(IN := Stage = 2, PT := T#500ms);
  Cool(IN := Lockout.Q1, PT := T#3s);
  Lockout(S1 := Lost.Q OR Dry.Q OR (Trial.Q AND NOT Flame), R := Cool.Q);
  Permit := NOT Lockout.Q1 AND Measured < 11.0;
  CASE Stage OF
    0: IF Permit AND Measured < 9.0 THEN Stage := 1; END_IF;
    1: IF Purge.Q THEN Stage := 2; END_IF;
    2: IF Trial.Q AND Flame THEN Stage := 3; END_IF;
  END_CASE;
  IF NOT Permit THEN Stage := 0; END_IF;
  Blower := Stage > 0; Spark := Stage = 2; GasValve := Stage >= 2;
  Flame := GasValve AND Tick MOD 3331 > 15;
  Sum := LIMIT(0.0, Sum + (10.0 - Measured) * 0.05, 100.0);
  Demand := SEL(Stage = 3, 20.0, LIMIT(20.0, Sum + (10.0 - Measured) * 25.0, 100.0));
  IF Stage = 1 THEN Air := MIN(Air + 1.0, 100.0);
  ELSE Air := Air + LIMIT(-1.0, MAX(Demand, Fuel) * 1.1 - Air, 1.0);
  END_IF;
  Fuel := SEL(GasValve, 0.0, MIN(Demand, Air / 1.05));
  Feed := LIMIT(0.0, Draw + (50.0 - Level) * 2.0, 100.0);
  Level := Level + (Feed - Draw) * 0.002;
  Pressure := MAX(Pressure + (Fuel - Draw) * 0.0005, 0.0);
  Starts(CU := Spark, R := FALSE, PV := 30000);
  Check := INT_TO_DINT(Starts.CV);
END_PROGRAM
