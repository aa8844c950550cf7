(* A syrup room: takes orders from a queue, and doses each ingredient coarse and then fine. *)
TYPE
  Recipe : STRUCT Share : ARRAY[1..6] OF REAL; Stir : TIME; END_STRUCT;
  Order : STRUCT Kind : INT; Litres : REAL; END_STRUCT;
END_TYPE

PROGRAM Main
VAR
  Tick, Check : DINT; Head, Tail, Phase, Item, i, j : INT; Weight, Goal : REAL; Coarse, Fine : BOOL; Mixer : TON;
  Recipes : ARRAY[0..9] OF Recipe; Active : Recipe; Queue : ARRAY[0..15] OF Order; Job : Order;
  Stock : ARRAY[1..6] OF REAL; Low : ARRAY[1..6] OF BOOL;
END_VAR
  Tick := Tick + 1;
  IF Tick = 1 THEN
    FOR i := 0 TO 9 DO
      Recipes[i].Stir := T#400ms;
      FOR j := 1 TO 6 DO Recipes[i].Share[j] := INT_TO_REAL((i + j) MOD 5 + 1) / 16.0; END_FOR;
    END_FOR;
  END_IF;
  IF Tick MOD 250 = 0 AND (Head + 1) MOD 16 <> Tail THEN
    Queue[Head].Kind := DINT_TO_INT(Tick MOD 7); Queue[Head].Litres := 200.0;
    Head := (Head + 1) MOD 16;
  END_IF;
  Mixer(IN := Phase = 2, PT := Active.Stir);
  CASE Phase OF
    0: IF Head <> Tail THEN
         Job := Queue[Tail]; Tail := (Tail + 1) MOD 16; Active := Recipes[Job.Kind];
         Item := 1; Weight := 0.0; Phase := 1;
       END_IF;
    1: Goal := Active.Share[Item] * Job.Litres;
       Coarse := Weight < Goal - 3.0; Fine := Weight < Goal;
       Weight := Weight + SEL(Coarse, 0.25, 2.0);
       IF NOT Fine THEN
         Stock[Item] := Stock[Item] - Weight; Weight := 0.0;
         IF Item = 6 THEN Phase := 2; ELSE Item := Item + 1; END_IF;
       END_IF;
    2: IF Mixer.Q THEN Phase := 0; Check := Check + 1; END_IF;
  END_CASE;
  FOR i := 1 TO 6 DO
    Low[i] := Stock[i] < 500.0 OR (Low[i] AND Stock[i] < 2000.0);
    IF Low[i] THEN Stock[i] := Stock[i] + 1.0; END_IF;
  END_FOR;
END_PROGRAM
