(* Searches, sorts and copies a table of structures, and builds a message. *)
TYPE Job : STRUCT Id : DINT; Rank : INT; Weight : REAL; Live : BOOL; END_STRUCT; END_TYPE

FUNCTION Score : DINT
VAR_INPUT Rank : INT; Weight : REAL; END_VAR
  Score := INT_TO_DINT(Rank) * 10 + REAL_TO_DINT(SQRT(Weight));
END_FUNCTION

PROGRAM Main
VAR
  Seed : UDINT := 7; Check, Best : DINT; i, j : INT;
  Jobs : ARRAY[1..64] OF Job; Moved : Job; Message : STRING;
END_VAR
  Seed := Seed * 1664525 + 1013904223;
  i := UDINT_TO_INT(Seed / 67108864) + 1;
  Jobs[i].Id := Jobs[i].Id + 1;
  Jobs[i].Rank := UDINT_TO_INT((Seed / 256) MOD 1000);
  Jobs[i].Weight := UDINT_TO_REAL((Seed / 16) MOD 400);
  Jobs[i].Live := Seed MOD 5 <> 0;
  FOR i := 2 TO 64 DO
    Moved := Jobs[i];
    j := i - 1;
    WHILE j >= 1 DO
      IF Jobs[j].Rank <= Moved.Rank THEN EXIT; END_IF;
      Jobs[j + 1] := Jobs[j];
      j := j - 1;
    END_WHILE;
    Jobs[j + 1] := Moved;
  END_FOR;
  Best := 0;
  FOR i := 1 TO 64 DO
    IF Jobs[i].Live THEN Best := MAX(Best, Score(Jobs[i].Rank, Jobs[i].Weight)); END_IF;
  END_FOR;
  Message := CONCAT('best ', DINT_TO_STRING(Best));
  Check := (Check + Best + INT_TO_DINT(LEN(Message))) MOD 1000003;
END_PROGRAM
