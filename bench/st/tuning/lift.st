(* A goods lift with eight floors: it serves the calls ahead of it, and then turns. *)
TYPE Mode : (Idle, Closing, Moving, Opening, Loading); END_TYPE

PROGRAM Main
VAR
  Seed : UDINT := 11; Check, Height : DINT; Level, f : INT; State : Mode;
  Upward, Above, Below, MotorUp, MotorDown, Brake : BOOL;
  Calls, Lamps : ARRAY[0..7] OF BOOL; Door, Dwell : TON; Stuck, Flash : TON;
END_VAR
  Seed := Seed * 1664525 + 1013904223;
  IF Seed < 12000000 THEN Calls[UDINT_TO_INT((Seed / 256) MOD 8)] := TRUE; END_IF;
  Flash(IN := NOT Flash.Q, PT := T#500ms);
  Above := FALSE; Below := FALSE;
  FOR f := 0 TO 7 DO
    Above := Above OR (Calls[f] AND f > Level);
    Below := Below OR (Calls[f] AND f < Level);
    Lamps[f] := Calls[f] OR (f = Level AND Flash.ET < T#250ms);
  END_FOR;
  Door(IN := State = Closing OR State = Opening, PT := T#400ms);
  Dwell(IN := State = Loading, PT := T#1s);
  Stuck(IN := State = Moving, PT := T#30s);
  CASE State OF
    Idle:
      IF Calls[Level] THEN
        State := Opening;
      ELSIF Above OR Below THEN
        Upward := Above AND (Upward OR NOT Below); State := Closing;
      END_IF;
    Closing: IF Door.Q THEN State := Moving; END_IF;
    Moving:
      IF Upward THEN Height := Height + 50; ELSE Height := Height - 50; END_IF;
      IF Height MOD 3000 = 0 THEN
        Level := DINT_TO_INT(Height / 3000);
        IF Calls[Level] THEN State := Opening; END_IF;
      END_IF;
    Opening: IF Door.Q THEN Calls[Level] := FALSE; State := Loading; END_IF;
    Loading: IF Dwell.Q THEN Check := Check + 1; State := Idle; END_IF;
  END_CASE;
  MotorUp := State = Moving AND Upward AND NOT Stuck.Q;
  MotorDown := State = Moving AND NOT Upward AND NOT Stuck.Q;
  Brake := NOT (MotorUp OR MotorDown);
END_PROGRAM
