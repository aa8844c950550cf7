(* A capper's closing torques: the median of the last nine, and control-chart rules on their means. *)
TYPE Samples : STRUCT Values : ARRAY[0..8] OF INT; END_STRUCT; END_TYPE

FUNCTION Median : INT
VAR_INPUT Given : Samples; END_VAR
VAR Sorted : Samples; i, j, Held : INT; END_VAR
  FOR i := 0 TO 8 DO
    Held := Given.Values[i];
    j := i;
    WHILE j > 0 DO
      IF Sorted.Values[j - 1] <= Held THEN EXIT; END_IF;
      Sorted.Values[j] := Sorted.Values[j - 1];
      j := j - 1;
    END_WHILE;
    Sorted.Values[j] := Held;
  END_FOR;
  Median := Sorted.Values[4];
END_FUNCTION

PROGRAM Main
VAR
  Seed : UDINT := 17; Tick, Check : DINT; Next, Torque, Middle, Run : INT; Recent : Samples;
  Mean : REAL := 180.0; Variance, Offset : REAL; Capped : R_TRIG; Reject : TP; Drift : TOF;
END_VAR
  Tick := Tick + 1;
  Capped(CLK := Tick MOD 4 < 2);
  IF Capped.Q THEN
    Seed := Seed * 1664525 + 1013904223;
    Torque := 148 + UDINT_TO_INT(Seed / 67108864);
    Recent.Values[Next] := Torque;
    Next := (Next + 1) MOD 9;
    Middle := Median(Recent);
    Offset := INT_TO_REAL(Torque) - Mean;
    Mean := Mean + Offset / 64.0;
    Variance := Variance + (Offset * Offset - Variance) / 64.0;
    IF INT_TO_REAL(Middle) > Mean + 0.3 * SQRT(Variance) THEN Run := Run + 1; ELSE Run := 0; END_IF;
    IF Run = 7 THEN Check := Check + 1; END_IF;
  END_IF;
  Reject(IN := Capped.Q AND ABS(Torque - Middle) > 35, PT := T#20ms);
  Drift(IN := Run >= 7, PT := T#1s);
END_PROGRAM
