(* An operator's panel: a status line for the machine, and the commands that a terminal sends. *)
PROGRAM Main
VAR
  Tick, Check, Made : DINT; Split : INT; Speed : INT := 300; Running : BOOL;
  Received, Verb, Value, Status, Shown : STRING; Refresh : TON;
END_VAR
  Tick := Tick + 1;
  CASE Tick MOD 200 OF
    10: Received := 'RUN=1';
    90: Received := 'SPEED=450';
    150: Received := 'SPEED=280';
    190: Received := 'RUN=0';
  END_CASE;
  IF LEN(Received) > 0 THEN
    Split := FIND(Received, '=');
    Verb := LEFT(Received, Split - 1);
    Value := RIGHT(Received, LEN(Received) - Split);
    IF Verb = 'RUN' THEN Running := Value = '1';
    ELSIF Verb = 'SPEED' THEN Speed := LIMIT(100, STRING_TO_INT(Value), 400);
    END_IF;
    Received := '';
  END_IF;
  IF Running THEN Made := Made + INT_TO_DINT(Speed) / 100; Status := 'Running'; ELSE Status := 'Stopped'; END_IF;
  Refresh(IN := NOT Refresh.Q, PT := T#100ms);
  IF Refresh.Q THEN
    Shown := CONCAT(Status, ' at ', INT_TO_STRING(Speed), ', made ', DINT_TO_STRING(Made));
    Check := Check + INT_TO_DINT(LEN(Shown));
  END_IF;
END_PROGRAM
