(* Follows bottles along a belt through inspection to a reject gate. *)
TYPE Bottle : STRUCT Present : BOOL; Bad : BOOL; Position : DINT; Level : INT; END_STRUCT; END_TYPE

PROGRAM Main
VAR
  Seed : UDINT := 3; Check, Good, Rejected, Tick : DINT; i, Free : INT; Gate : BOOL;
  Belt : ARRAY[0..79] OF Bottle; Entry : R_TRIG; Pusher : TP;
END_VAR
  Tick := Tick + 1;
  Seed := Seed * 1664525 + 1013904223;
  Entry(CLK := Tick MOD 6 < 3);
  Free := -1;
  Gate := FALSE;
  FOR i := 0 TO 79 DO
    IF Belt[i].Present THEN
      Belt[i].Position := Belt[i].Position + 12;
      IF Belt[i].Position >= 1500 AND Belt[i].Position < 1512 THEN
        Belt[i].Bad := Belt[i].Level < 320 OR Belt[i].Level > 355;
      ELSIF Belt[i].Position >= 3000 AND Belt[i].Bad THEN
        Gate := TRUE; Belt[i].Present := FALSE; Rejected := Rejected + 1;
      ELSIF Belt[i].Position >= 4800 THEN
        Belt[i].Present := FALSE; Good := Good + 1;
      END_IF;
    ELSIF Free < 0 THEN
      Free := i;
    END_IF;
  END_FOR;
  IF Entry.Q AND Free >= 0 THEN
    Belt[Free].Present := TRUE; Belt[Free].Bad := FALSE; Belt[Free].Position := 0;
    Belt[Free].Level := 318 + UDINT_TO_INT((Seed / 65536) MOD 40);
  END_IF;
  Pusher(IN := Gate, PT := T#30ms);
  Check := Good * 3 + Rejected;
END_PROGRAM
