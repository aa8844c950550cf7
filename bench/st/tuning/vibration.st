(* Watches a bearing: filters 16 new samples a scan, and tracks their level, crest and one tone. *)
PROGRAM Main
VAR
  Seed : UDINT := 21; Check : DINT; i, Count : INT; Block : ARRAY[0..15] OF INT;
  X, Y, Z1, Z2, Tone, Tone1, Tone2, Squares, Peak, Level, Crest, Strength : REAL;
  Warning, Danger : TON; Raised : R_TRIG;
END_VAR
  FOR i := 0 TO 15 DO
    Seed := Seed * 1664525 + 1013904223;
    Block[i] := UDINT_TO_INT(Seed / 1048576) - 2048;
  END_FOR;
  FOR i := 0 TO 15 DO
    X := INT_TO_REAL(Block[i]) * 0.005;
    Y := 0.8006 * X + Z1;
    Z1 := Z2 - 1.6012 * X + 1.561 * Y;
    Z2 := 0.8006 * X - 0.6414 * Y;
    Squares := Squares + Y * Y;
    Peak := MAX(Peak, ABS(Y));
    Tone := Y + 1.4142 * Tone1 - Tone2;
    Tone2 := Tone1; Tone1 := Tone;
  END_FOR;
  Count := Count + 16;
  IF Count = 256 THEN
    Level := SQRT(Squares / 256.0);
    Crest := Peak / MAX(Level, 0.01);
    Strength := SQRT(ABS(Tone1 * Tone1 + Tone2 * Tone2 - 1.4142 * Tone1 * Tone2)) / 128.0;
    Count := 0; Squares := 0.0; Peak := 0.0; Tone1 := 0.0; Tone2 := 0.0;
  END_IF;
  Warning(IN := Level > 5.7 OR Strength > 1.0, PT := T#200ms);
  Danger(IN := Crest > 5.0, PT := T#100ms);
  Raised(CLK := Warning.Q OR Danger.Q);
  IF Raised.Q THEN Check := Check + 1; END_IF;
END_PROGRAM
