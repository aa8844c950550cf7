(* Table work: a moving average, a histogram and a peak search over an acquisition buffer. *)
PROGRAM Main
VAR
  Seed : UDINT := 1; Check : DINT;
  Samples : ARRAY[0..511] OF DINT;
  Smooth : ARRAY[0..511] OF DINT;
  Bins : ARRAY[0..31] OF DINT;
  i, Head, Peak, Sum : DINT;
END_VAR
  FOR i := 1 TO 16 DO
    Seed := Seed * 1664525 + 1013904223;
    Head := (Head + 1) MOD 512;
    Samples[Head] := UDINT_TO_DINT(Seed / 4194304);
  END_FOR;
  FOR i := 2 TO 509 DO
    Smooth[i] := (Samples[i - 2] + Samples[i - 1] + Samples[i] + Samples[i + 1] + Samples[i + 2]) / 5;
  END_FOR;
  FOR i := 0 TO 31 DO Bins[i] := 0; END_FOR;
  Peak := 0; Sum := 0;
  FOR i := 0 TO 511 DO
    Bins[Smooth[i] / 32] := Bins[Smooth[i] / 32] + 1;
    Sum := Sum + Smooth[i];
    IF Smooth[i] > Peak THEN Peak := Smooth[i]; END_IF;
  END_FOR;
  Check := (Check + Peak + Sum + Bins[15]) MOD 1000003;
END_PROGRAM
