(* Debounces 64 digital inputs that arrive packed in words, and latches the first fault. *)
PROGRAM Main
VAR
  Seed : UDINT := 5; Check : DINT; w, b, n, First : INT; Raw : BOOL; Mask : WORD;
  Words : ARRAY[0..3] OF WORD; Lamps : ARRAY[0..3] OF WORD;
  Steady : ARRAY[0..63] OF BOOL; Age : ARRAY[0..63] OF USINT;
END_VAR
  Seed := Seed * 1664525 + 1013904223;
  n := UDINT_TO_INT(Seed / 67108864);
  Words[n / 16] := Words[n / 16] XOR SHL(WORD#1, n MOD 16);
  FOR w := 0 TO 3 DO
    Mask := 16#0001;
    FOR b := 0 TO 15 DO
      n := w * 16 + b;
      Raw := (Words[w] AND Mask) <> 16#0000;
      IF Raw = Steady[n] THEN
        Age[n] := 0;
      ELSIF Age[n] < 3 THEN
        Age[n] := Age[n] + 1;
      ELSE
        Steady[n] := Raw;
        Lamps[w] := Lamps[w] XOR Mask;
        IF Raw AND First = 0 THEN First := n + 1; Check := Check + 1; END_IF;
        IF NOT Raw AND First = n + 1 THEN First := 0; END_IF;
      END_IF;
      Mask := SHL(Mask, 1);
    END_FOR;
  END_FOR;
END_PROGRAM
