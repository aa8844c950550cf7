(* An extruder's eight barrel zones, heated and cooled by pulses of varying width. *)
TYPE
  Barrel : STRUCT
    Actual : REAL; Last : REAL; Sum : REAL; Output : REAL; Heat : BOOL; Fan : BOOL;
  END_STRUCT;
END_TYPE

PROGRAM Main
VAR
  Check : DINT; z, Slice : INT; Error, Window : REAL; Warm, Screw : BOOL; Soak : TON; Zones : ARRAY[1..8] OF Barrel;
  Profile : ARRAY[1..8] OF REAL := [160.0, 175.0, 185.0, 195.0, 200.0, 205.0, 205.0, 210.0];
END_VAR
  Slice := (Slice + 1) MOD 100;
  Warm := TRUE;
  FOR z := 1 TO 8 DO
    Error := Profile[z] - Zones[z].Actual;
    IF ABS(Error) < 20.0 THEN Zones[z].Sum := LIMIT(-50.0, Zones[z].Sum + Error * 0.01, 80.0); END_IF;
    Zones[z].Output := LIMIT(-100.0, 5.0 * Error + Zones[z].Sum - 8.0 * (Zones[z].Actual - Zones[z].Last), 100.0);
    Zones[z].Last := Zones[z].Actual;
    (* The zones' pulses are staggered to even out the current. *)
    Window := INT_TO_REAL((Slice + z * 12) MOD 100);
    Zones[z].Heat := Zones[z].Output > Window;
    Zones[z].Fan := Zones[z].Output < -5.0 - Window;
    Warm := Warm AND ABS(Error) < 8.0;
    Zones[z].Actual := Zones[z].Actual * 0.9998 + SEL(Zones[z].Heat, 0.0, 0.125) - SEL(Zones[z].Fan, 0.0, 0.0625);
  END_FOR;
  Soak(IN := Warm, PT := T#5s);
  Screw := Soak.Q;
  IF Screw AND Slice = 0 THEN Check := Check + 1; END_IF;
END_PROGRAM
