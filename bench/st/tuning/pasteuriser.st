(* A tunnel pasteuriser: five spray zones under PI control, and the units that each row receives. *)
FUNCTION_BLOCK Zone
VAR_INPUT Setpoint : REAL; Running : BOOL; END_VAR
VAR_OUTPUT Water : REAL := 20.0; Steam : REAL; Cold : BOOL; END_VAR
VAR Error, Sum : REAL; Low : TON; END_VAR
  Error := SEL(Running, Setpoint - 10.0, Setpoint) - Water;
  IF Steam < 100.0 OR Error < 0.0 THEN Sum := LIMIT(0.0, Sum + Error * 0.02, 100.0); END_IF;
  Steam := LIMIT(0.0, 6.0 * Error + Sum, 100.0);
  Water := Water + (Steam * 0.8 + 15.0 - Water) * 0.004;
  Low(IN := Running AND Error > 3.0, PT := T#2s);
  Cold := Low.Q;
END_FUNCTION_BLOCK

PROGRAM Main
VAR
  Tick, Check : DINT; Row : INT; Running : BOOL; Jam : TOF;
  Z1 : Zone; Z2 : Zone; Z3 : Zone; Z4 : Zone; Z5 : Zone;
  Spray : ARRAY[0..4] OF REAL; Core, Units : ARRAY[0..19] OF REAL;
END_VAR
  Tick := Tick + 1;
  Jam(IN := Tick MOD 5000 > 4900, PT := T#1s);
  Running := NOT Jam.Q;
  Z1(Setpoint := 35.0, Running := Running); Spray[0] := Z1.Water;
  Z2(Setpoint := 52.0, Running := Running); Spray[1] := Z2.Water;
  Z3(Setpoint := 64.0, Running := Running); Spray[2] := Z3.Water;
  Z4(Setpoint := 61.0, Running := Running); Spray[3] := Z4.Water;
  Z5(Setpoint := 30.0, Running := Running); Spray[4] := Z5.Water;
  FOR Row := 0 TO 19 DO
    Core[Row] := Core[Row] + (Spray[Row / 4] - Core[Row]) * 0.01;
    IF Core[Row] > 57.0 THEN Units[Row] := Units[Row] + 0.01 * EXP(0.3314 * (Core[Row] - 60.0)); END_IF;
  END_FOR;
  IF Running AND Tick MOD 100 = 0 THEN
    IF Units[19] < 12.0 OR Z3.Cold THEN Check := Check + 1; END_IF;
    FOR Row := 19 TO 1 BY -1 DO Core[Row] := Core[Row - 1]; Units[Row] := Units[Row - 1]; END_FOR;
    Core[0] := 8.0; Units[0] := 0.0;
  END_IF;
END_PROGRAM
