(* Books each scan to a machine state, and works out availability, performance and quality. *)
PROGRAM Main
VAR
  Tick, Check, Made, Scrap : DINT; State, Last, i, Worst : INT; Eye : R_TRIG; Stopped, Report : TON;
  Spent : ARRAY[0..7] OF TIME; Stops : ARRAY[0..7] OF DINT; Hourly : ARRAY[0..23] OF DINT;
  Total : TIME; Running, Planned, Effectiveness : REAL; Line : STRING;
END_VAR
  Tick := Tick + 1;
  State := SEL(Tick MOD 900 > 700, 0, DINT_TO_INT((Tick / 900) MOD 7) + 1);
  Stopped(IN := State <> 0, PT := T#300ms);
  IF NOT Stopped.Q THEN State := 0; END_IF;
  IF State <> Last THEN Stops[State] := Stops[State] + 1; END_IF;
  Last := State;
  Spent[State] := Spent[State] + T#10ms;
  Eye(CLK := State = 0 AND Tick MOD 8 < 4);
  IF Eye.Q THEN
    Made := Made + 1;
    Hourly[DINT_TO_INT((Tick / 360000) MOD 24)] := Made;
    IF Made MOD 97 = 0 THEN Scrap := Scrap + 1; END_IF;
  END_IF;
  Total := Spent[0];
  Worst := 1;
  FOR i := 1 TO 7 DO
    Total := Total + Spent[i];
    IF Spent[i] > Spent[Worst] THEN Worst := i; END_IF;
  END_FOR;
  Running := TIME_TO_REAL(Spent[0]);
  Planned := TIME_TO_REAL(Total);
  Effectiveness := Running / Planned * DINT_TO_REAL(Made - Scrap) / DINT_TO_REAL(MAX(Made, 1));
  Report(IN := NOT Report.Q, PT := T#1s);
  IF Report.Q THEN Line := CONCAT('OEE ', INT_TO_STRING(REAL_TO_INT(Effectiveness * 100.0)), ' cause ', INT_TO_STRING(Worst)); END_IF;
  Check := Made - Scrap;
END_PROGRAM
