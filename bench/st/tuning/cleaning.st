(* Cleaning in place: a recipe-driven sequence that sets valves, for two circuits. *)
TYPE Stage : (Waiting, Rinse, Caustic, Flush, Acid, Polish, Drain); END_TYPE

FUNCTION_BLOCK Circuit
VAR_INPUT Request, Pause : BOOL; END_VAR
VAR_OUTPUT Valves : WORD; Pump : BOOL; Runs : DINT; END_VAR
VAR Now : Stage; Dwell, Settle : TON; Dose : TP; Length : TIME; Conductivity, Used : REAL; Done : BOOL; END_VAR
  Dwell(IN := Now <> Waiting AND NOT Done AND NOT Pause, PT := Length);
  Done := Dwell.Q;
  IF Now = Waiting THEN
    Valves := 16#0000;
    IF Request THEN Now := Rinse; END_IF;
  ELSIF Now = Rinse THEN
    Valves := 16#0011; Length := T#400ms;
    IF Done THEN Now := Caustic; END_IF;
  ELSIF Now = Caustic THEN
    Valves := 16#0122; Length := T#900ms;
    IF Done THEN Now := Flush; END_IF;
  ELSIF Now = Flush THEN
    Valves := 16#0011; Length := T#300ms;
    IF Done AND Conductivity < 5.0 THEN Now := Acid; END_IF;
  ELSIF Now = Acid THEN
    Valves := 16#0244; Length := T#600ms;
    IF Done THEN Now := Polish; END_IF;
  ELSIF Now = Polish THEN
    Valves := 16#0018; Length := T#500ms;
    IF Done THEN Now := Drain; END_IF;
  ELSE
    Valves := 16#0080; Length := T#200ms;
    IF Done THEN Now := Waiting; Runs := Runs + 1; END_IF;
  END_IF;
  IF Pause THEN Valves := Valves AND 16#00F0; END_IF;
  Settle(IN := (Valves AND 16#000F) <> 16#0000, PT := T#40ms);
  Pump := Settle.Q;
  Dose(IN := (Valves AND 16#0300) <> 16#0000 AND Conductivity < 40.0 AND NOT Dose.Q, PT := T#50ms);
  IF Dose.Q THEN Conductivity := Conductivity + 1.5; Used := Used + 0.25; END_IF;
  IF (Valves AND 16#0010) <> 16#0000 THEN Conductivity := MAX(Conductivity - 2.0, 0.5); END_IF;
END_FUNCTION_BLOCK

PROGRAM Main
VAR Tick, Check : DINT; Tanks : Circuit; Pipes : Circuit; END_VAR
  Tick := Tick + 1;
  Tanks(Request := Tick MOD 100 = 0, Pause := Tick MOD 2500 > 2450);
  Pipes(Request := Tick MOD 130 = 0, Pause := Tick MOD 3100 > 3080);
  Check := Tanks.Runs + Pipes.Runs;
END_PROGRAM
