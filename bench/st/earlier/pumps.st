(* A pumping station: starts the pump with the fewest hours, and stops the one with the most. *)
TYPE Pump : STRUCT Runs : BOOL; Failed : BOOL; Hours : TIME; Starts : DINT; END_STRUCT; END_TYPE

PROGRAM Main
VAR
  Tick, Check : DINT; i, Count, Wanted, Choice : INT; Level : REAL := 40.0; Hold : TON;
  Pumps : ARRAY[1..6] OF Pump;
END_VAR
  Tick := Tick + 1;
  Count := 0;
  FOR i := 1 TO 6 DO
    Pumps[i].Failed := (Tick / 500) MOD 23 = INT_TO_DINT(i);
    Pumps[i].Runs := Pumps[i].Runs AND NOT Pumps[i].Failed;
    IF Pumps[i].Runs THEN Count := Count + 1; Pumps[i].Hours := Pumps[i].Hours + T#10ms; END_IF;
  END_FOR;
  Level := LIMIT(0.0, Level + DINT_TO_REAL(Tick MOD 3000) / 8192.0 - INT_TO_REAL(Count) * 0.0625, 100.0);
  Wanted := REAL_TO_INT(Level / 17.0);
  Hold(IN := Wanted <> Count AND NOT Hold.Q, PT := T#200ms);
  IF Hold.Q THEN
    Choice := 0;
    FOR i := 1 TO 6 DO
      IF Pumps[i].Runs = (Wanted < Count) AND NOT Pumps[i].Failed THEN
        IF Choice = 0 THEN
          Choice := i;
        ELSIF (Pumps[i].Hours > Pumps[Choice].Hours) = (Wanted < Count) THEN
          Choice := i;
        END_IF;
      END_IF;
    END_FOR;
    IF Choice > 0 THEN
      Pumps[Choice].Runs := Wanted > Count;
      Pumps[Choice].Starts := Pumps[Choice].Starts + 1;
      Check := Check + 1;
    END_IF;
  END_IF;
END_PROGRAM
