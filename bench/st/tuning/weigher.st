(* A checkweigher: median filter, running statistics and a trend line over recent weights. *)
PROGRAM Main
VAR
  Seed : UDINT := 11; Check, Outliers : DINT; i, j, Slot : INT;
  Window : ARRAY[0..8] OF REAL; Sorted : ARRAY[0..8] OF REAL; Weights : ARRAY[0..99] OF REAL;
  Swap, Mean, Spread, Trend, Offset : REAL;
END_VAR
  Seed := Seed * 1664525 + 1013904223;
  FOR i := 0 TO 7 DO Window[i] := Window[i + 1]; END_FOR;
  Window[8] := 495.0 + UDINT_TO_REAL(Seed / 16777216) / 32.0;
  FOR i := 0 TO 8 DO Sorted[i] := Window[i]; END_FOR;
  FOR i := 0 TO 7 DO
    FOR j := 0 TO 7 - i DO
      IF Sorted[j] > Sorted[j + 1] THEN
        Swap := Sorted[j]; Sorted[j] := Sorted[j + 1]; Sorted[j + 1] := Swap;
      END_IF;
    END_FOR;
  END_FOR;
  Slot := (Slot + 1) MOD 100;
  Weights[Slot] := Sorted[4];
  Mean := 0.0;
  FOR i := 0 TO 99 DO Mean := Mean + Weights[i]; END_FOR;
  Mean := Mean / 100.0;
  Spread := 0.0; Trend := 0.0;
  FOR i := 0 TO 99 DO
    Offset := Weights[(Slot + 1 + i) MOD 100] - Mean;
    Spread := Spread + Offset * Offset;
    Trend := Trend + Offset * (INT_TO_REAL(i) - 49.5);
  END_FOR;
  Spread := SQRT(Spread / 99.0);
  IF ABS(Sorted[4] - Mean) > 2.0 * Spread THEN Outliers := Outliers + 1; END_IF;
  Check := Outliers;
END_PROGRAM
