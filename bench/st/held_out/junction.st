(* Traffic signals at a works' gate: green is extended by traffic, and people may ask to cross. *)
FUNCTION_BLOCK Approach
VAR_INPUT Go, Detector : BOOL; END_VAR
VAR_OUTPUT Red, Amber, Green, Waiting, Flowing : BOOL; END_VAR
VAR Leaving, Gap : TOF; Starting : TON; Vehicles : CTU; END_VAR
  Starting(IN := Go, PT := T#200ms);
  Leaving(IN := Starting.Q, PT := T#300ms);
  Green := Starting.Q;
  Amber := (Go OR Leaving.Q) AND NOT Green;
  Red := NOT Leaving.Q;
  Vehicles(CU := Detector, R := Green, PV := 1);
  Waiting := Vehicles.Q;
  Gap(IN := Detector AND Green, PT := T#400ms);
  Flowing := Gap.Q;
END_FUNCTION_BLOCK

PROGRAM Main
VAR
  Tick, Check : DINT; Stage : INT; Change, Conflict : BOOL; Age : TON; Asked : RS;
  North : Approach; South : Approach; Gate : Approach;
END_VAR
  Tick := Tick + 1;
  North(Go := Stage = 0, Detector := Tick MOD 53 < 6);
  South(Go := Stage = 0, Detector := Tick MOD 131 < 6);
  Gate(Go := Stage = 2, Detector := Tick MOD 467 < 6);
  Asked(S := Tick MOD 1500 = 0, R1 := Stage = 4);
  Age(IN := NOT Change, PT := T#4s);
  CASE Stage OF
    0: Change := (Gate.Waiting OR Asked.Q1) AND (Age.Q OR (Age.ET > T#1s AND NOT (North.Flowing OR South.Flowing)));
    2: Change := Age.Q OR (Age.ET > T#700ms AND NOT Gate.Flowing);
    4: Change := Age.ET > T#1500ms;
  ELSE
    Change := Age.ET > T#500ms;
  END_CASE;
  IF Change THEN
    Check := Check + 1;
    IF Stage = 3 AND NOT Asked.Q1 THEN Stage := 0; ELSE Stage := (Stage + 1) MOD 6; END_IF;
  END_IF;
  Conflict := Conflict OR (Gate.Green AND (North.Green OR South.Green));
END_PROGRAM
