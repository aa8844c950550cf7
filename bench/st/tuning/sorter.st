(* A parcel sorter: reads a code, checks its digit, looks up the chute, and fires it on arrival. *)
TYPE Parcel : STRUCT Chute : INT; Due : DINT; END_STRUCT; END_TYPE

PROGRAM Main
VAR
  Seed : UDINT := 9; Tick, Check, Code, Rest, Sum : DINT; i, Low, High, Middle, Chute : INT;
  Codes : ARRAY[0..127] OF DINT; Riding : ARRAY[0..31] OF Parcel; Slot : INT;
  Hold : ARRAY[1..12] OF INT; Fire : ARRAY[1..12] OF BOOL; Scanner : R_TRIG;
END_VAR
  Tick := Tick + 1;
  IF Tick = 1 THEN FOR i := 0 TO 127 DO Codes[i] := INT_TO_DINT(i) * 7800; END_FOR; END_IF;
  Scanner(CLK := Tick MOD 8 < 4);
  IF Scanner.Q THEN
    Seed := Seed * 1664525 + 1013904223;
    Code := UDINT_TO_DINT((Seed / 64) MOD 1000000);
    Rest := Code; Sum := 0;
    REPEAT Sum := Sum + Rest MOD 10; Rest := Rest / 10; UNTIL Rest = 0 END_REPEAT;
    Low := 0; High := 127;
    WHILE Low < High DO
      Middle := (Low + High + 1) / 2;
      IF Codes[Middle] <= Code THEN Low := Middle; ELSE High := Middle - 1; END_IF;
    END_WHILE;
    IF Sum MOD 10 = 0 THEN Chute := 12; ELSE Chute := Low MOD 11 + 1; END_IF;
    Riding[Slot].Chute := Chute;
    Riding[Slot].Due := Tick + INT_TO_DINT(Chute) * 20;
    Slot := (Slot + 1) MOD 32;
  END_IF;
  FOR i := 0 TO 31 DO
    IF Riding[i].Chute > 0 AND Riding[i].Due <= Tick THEN
      Hold[Riding[i].Chute] := 5;
      Check := Check + INT_TO_DINT(Riding[i].Chute);
      Riding[i].Chute := 0;
    END_IF;
  END_FOR;
  FOR i := 1 TO 12 DO
    Fire[i] := Hold[i] > 0;
    Hold[i] := MAX(Hold[i] - 1, 0);
  END_FOR;
END_PROGRAM
