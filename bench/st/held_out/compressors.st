(* Keeps up an air main's pressure with three compressors, and evens out their running hours. *)
FUNCTION_BLOCK Starter
VAR_INPUT Wanted : BOOL; END_VAR
VAR_OUTPUT Line, Star, Delta, Loaded, Available : BOOL; Hours : DINT; END_VAR
VAR RunOn : TOF; RunUp, Pause : TON; Rested : TON; END_VAR
  RunOn(IN := Wanted, PT := T#2s);
  Line := RunOn.Q;
  RunUp(IN := Line, PT := T#500ms);
  Pause(IN := RunUp.Q, PT := T#50ms);
  Rested(IN := NOT Line, PT := T#1s);
  Star := Line AND NOT RunUp.Q;
  Delta := Pause.Q;
  Loaded := Delta AND Wanted;
  Available := Line OR Rested.Q;
  IF Line THEN Hours := Hours + 1; END_IF;
END_FUNCTION_BLOCK

PROGRAM Main
VAR
  Tick, Check : DINT; i, Pick : INT; Bar : REAL := 7.0; Low, High : TON; K1 : Starter; K2 : Starter; K3 : Starter;
  Wanted, Available : ARRAY[1..3] OF BOOL; Hours : ARRAY[0..3] OF DINT;
END_VAR
  Tick := Tick + 1;
  K1(Wanted := Wanted[1]); Available[1] := K1.Available; Hours[1] := K1.Hours;
  K2(Wanted := Wanted[2]); Available[2] := K2.Available; Hours[2] := K2.Hours;
  K3(Wanted := Wanted[3]); Available[3] := K3.Available; Hours[3] := K3.Hours;
  Bar := Bar + 0.002 * INT_TO_REAL(BOOL_TO_INT(K1.Loaded) + BOOL_TO_INT(K2.Loaded) + BOOL_TO_INT(K3.Loaded))
         - Bar * DINT_TO_REAL(200 + Tick MOD 5000 / 10) * 0.000001;
  Low(IN := Bar < 6.5 AND NOT Low.Q, PT := T#800ms);
  High(IN := Bar > 7.5 AND NOT High.Q, PT := T#400ms);
  Pick := 0;
  FOR i := 1 TO 3 DO
    IF Low.Q AND Available[i] AND NOT Wanted[i] AND (Pick = 0 OR Hours[i] < Hours[Pick]) THEN Pick := i; END_IF;
    IF High.Q AND Wanted[i] AND Hours[i] >= Hours[Pick] THEN Pick := i; END_IF;
  END_FOR;
  IF Pick > 0 THEN Wanted[Pick] := Low.Q; Check := Check + 1; END_IF;
END_PROGRAM
