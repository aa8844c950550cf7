(* Guard doors with two channels and locks, a muted light curtain, and a start-up warning. *)
FUNCTION_BLOCK Door
VAR_INPUT A, B, Request, Still, Restart : BOOL; END_VAR
VAR_OUTPUT Safe, Unlock, Fault : BOOL; END_VAR
VAR Unequal, RunDown : TON; Pressed : R_TRIG; END_VAR
  Unequal(IN := A XOR B, PT := T#50ms);
  Pressed(CLK := Restart);
  RunDown(IN := Request AND Still, PT := T#200ms);
  Fault := Unequal.Q OR (Fault AND (A OR B));
  Unlock := RunDown.Q;
  Safe := A AND B AND NOT Fault AND NOT Unlock AND (Safe OR Pressed.Q);
END_FUNCTION_BLOCK

PROGRAM Main
VAR
  Tick, Check, Phase : DINT; Button, Muted, Clear, Enable, Horn, Lamp : BOOL;
  Front : Door; Rear : Door; Side : Door; Mute : TP; Warning, Blink : TON; Started : R_TRIG;
END_VAR
  Tick := Tick + 1;
  Phase := Tick MOD 1000;
  Button := Phase MOD 100 < 5;
  Front(A := Phase > 40, B := Phase > 42, Request := Phase > 950, Still := NOT Enable, Restart := Button);
  Rear(A := Tick MOD 3000 > 60, B := Tick MOD 3000 > 61, Request := FALSE, Still := NOT Enable, Restart := Button);
  Side(A := Tick MOD 7000 > 30, B := Tick MOD 7000 > 31, Request := FALSE, Still := NOT Enable, Restart := Button);
  Mute(IN := Phase MOD 200 = 150, PT := T#300ms);
  Muted := Mute.Q;
  Clear := Muted OR Phase MOD 200 < 155 OR Phase MOD 200 > 170;
  Warning(IN := Front.Safe AND Rear.Safe AND Side.Safe AND Clear AND Phase <= 950, PT := T#500ms);
  Enable := Warning.Q;
  Horn := Warning.IN AND NOT Enable;
  Blink(IN := NOT Blink.Q, PT := T#250ms);
  Lamp := Enable OR (Lamp XOR Blink.Q);
  Started(CLK := Enable);
  IF Started.Q THEN Check := Check + 1; END_IF;
END_PROGRAM
