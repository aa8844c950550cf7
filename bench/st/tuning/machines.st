(* Small state machines with timers and PI loops. *)
FUNCTION_BLOCK Oven
VAR_INPUT Start : BOOL; Target : REAL; END_VAR
VAR_OUTPUT Batches : DINT; Heat : REAL; END_VAR
VAR Phase : INT; Soak, Cool : TON; Go : R_TRIG; Temperature, Summed, Deviation : REAL; END_VAR
  Go(CLK := Start);
  Soak(IN := Phase = 2, PT := T#300ms);
  Cool(IN := Phase = 3, PT := T#200ms);
  CASE Phase OF
    0: IF Go.Q THEN Phase := 1; END_IF;
    1: IF Temperature > Target - 2.0 THEN Phase := 2; END_IF;
    2: IF Soak.Q THEN Phase := 3; END_IF;
    3: IF Cool.Q THEN Phase := 0; Batches := Batches + 1; END_IF;
  END_CASE;
  Deviation := SEL(Phase = 1 OR Phase = 2, 20.0, Target) - Temperature;
  Summed := LIMIT(-50.0, Summed + Deviation * 0.125, 50.0);
  Heat := LIMIT(0.0, Deviation * 4.0 + Summed, 100.0);
  Temperature := Temperature + Heat * 0.0625 - (Temperature - 20.0) * 0.03125;
END_FUNCTION_BLOCK

PROGRAM Main
VAR Tick, Check : DINT; A : Oven; B : Oven; C : Oven; D : Oven; E : Oven; F : Oven; END_VAR
  Tick := Tick + 1;
  A(Start := Tick MOD 7 = 0, Target := 80.0);
  B(Start := Tick MOD 11 = 0, Target := 90.0);
  C(Start := Tick MOD 13 = 0, Target := 100.0);
  D(Start := Tick MOD 17 = 0, Target := 110.0);
  E(Start := Tick MOD 19 = 0, Target := 120.0);
  F(Start := Tick MOD 23 = 0, Target := 130.0);
  Check := A.Batches + B.Batches + C.Batches + D.Batches + E.Batches + F.Batches;
END_PROGRAM
