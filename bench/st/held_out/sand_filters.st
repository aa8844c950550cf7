(* Four sand filters of a water works, which take turns to be washed when they clog. *)
FUNCTION_BLOCK Bed
VAR_INPUT Allowed : BOOL; Load : REAL; END_VAR
VAR_OUTPUT Asking, Busy, Inlet, Drain, Scour, Wash : BOOL; Washes : DINT; END_VAR
VAR Stage : INT; Loss : REAL; Span : TIME; Clock, Clogged : TON; END_VAR
  Clogged(IN := Loss > 1.5, PT := T#500ms);
  Asking := Clogged.Q;
  CASE Stage OF
    0: Loss := Loss + Load; IF Asking AND Allowed THEN Stage := 1; END_IF;
    1: Span := T#400ms;
    2: Span := T#900ms;
    3: Span := T#1500ms; Loss := Loss * 0.97;
    4: Span := T#600ms;
  END_CASE;
  Clock(IN := Busy AND NOT Clock.Q, PT := Span);
  IF Clock.Q THEN
    Stage := (Stage + 1) MOD 5;
    IF Stage = 0 THEN Washes := Washes + 1; END_IF;
  END_IF;
  Busy := Stage <> 0;
  Inlet := Stage = 0 OR Stage = 4; Drain := Busy; Scour := Stage = 2; Wash := Stage = 3;
END_FUNCTION_BLOCK

PROGRAM Main
VAR Check : DINT; Share : REAL; Blower, Pump : TOF; A : Bed; B : Bed; C : Bed; D : Bed; END_VAR
  Share := SEL(A.Busy OR B.Busy OR C.Busy OR D.Busy, 0.0006, 0.0008);
  A(Allowed := NOT (B.Busy OR C.Busy OR D.Busy), Load := Share);
  B(Allowed := NOT (A.Busy OR C.Busy OR D.Busy), Load := Share * 1.1);
  C(Allowed := NOT (A.Busy OR B.Busy OR D.Busy), Load := Share * 0.9);
  D(Allowed := NOT (A.Busy OR B.Busy OR C.Busy), Load := Share * 1.2);
  Blower(IN := A.Scour OR B.Scour OR C.Scour OR D.Scour, PT := T#200ms);
  Pump(IN := A.Wash OR B.Wash OR C.Wash OR D.Wash, PT := T#200ms);
  Check := A.Washes + B.Washes + C.Washes + D.Washes;
END_PROGRAM
