(* Real arithmetic: a FIR filter, a polynomial and a rotation. *)
PROGRAM Main
VAR
  Check : DINT; i : INT; Angle, Sum, x, y : REAL; Ready : BOOL;
  Taps : ARRAY[0..63] OF REAL; Line : ARRAY[0..63] OF REAL;
END_VAR
  IF NOT Ready THEN
    FOR i := 0 TO 63 DO Taps[i] := 1.0 / INT_TO_REAL(i + 8); END_FOR;
    Ready := TRUE;
  END_IF;
  Angle := Angle + 0.03125;
  IF Angle > 6.25 THEN Angle := 0.0; END_IF;
  FOR i := 63 TO 1 BY -1 DO Line[i] := Line[i - 1]; END_FOR;
  Line[0] := SIN(Angle);
  Sum := 0.0;
  FOR i := 0 TO 63 DO Sum := Sum + Taps[i] * Line[i]; END_FOR;
  x := Sum * COS(Angle);
  y := EXP(-ABS(x));
  Check := REAL_TO_DINT(y * 100.0);
END_PROGRAM
