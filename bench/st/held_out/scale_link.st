(* Reads a scale's serial frames byte by byte, checks them, and prints a ticket for a steady weight. *)
PROGRAM Main
VAR
  Tick, Check, Sent, Grams, Weight, Before, Errors : DINT; i, State, Digits, Steady : INT; Code, Parity : BYTE;
  Frame : ARRAY[0..9] OF BYTE; Silent : TON; Fresh : BOOL; Ticket : STRING;
END_VAR
  Tick := Tick + 1;
  (* The scale's side. *)
  Sent := 12000 + (Tick / 40) MOD 900;
  Frame[0] := 16#02; Frame[7] := 16#03; Frame[9] := 16#0D; Parity := 16#00;
  FOR i := 6 TO 1 BY -1 DO
    Frame[i] := DINT_TO_BYTE(48 + Sent MOD 10); Sent := Sent / 10; Parity := Parity XOR Frame[i];
  END_FOR;
  IF Tick MOD 97 = 0 THEN Frame[8] := 16#FF; ELSE Frame[8] := Parity; END_IF;

  Fresh := FALSE;
  FOR i := 0 TO 9 DO
    Code := Frame[i];
    CASE State OF
      0: IF Code = 16#02 THEN State := 1; Grams := 0; Digits := 0; Parity := 16#00; END_IF;
      1: IF Code = 16#03 THEN
           State := 2;
         ELSIF Code >= 16#30 AND Code <= 16#39 AND Digits < 6 THEN
           Grams := Grams * 10 + BYTE_TO_DINT(Code) - 48; Digits := Digits + 1; Parity := Parity XOR Code;
         ELSE
           State := 0; Errors := Errors + 1;
         END_IF;
      2: State := 0;
         IF Code = Parity THEN Before := Weight; Weight := Grams; Fresh := TRUE; ELSE Errors := Errors + 1; END_IF;
    END_CASE;
  END_FOR;
  Silent(IN := NOT Fresh, PT := T#200ms);
  IF Weight = Before AND NOT Silent.Q THEN Steady := Steady + 1; ELSE Steady := 0; END_IF;
  IF Steady = 20 THEN
    Ticket := CONCAT('NET ', DINT_TO_STRING(Weight - 350), ' g');
    Check := Check + INT_TO_DINT(LEN(Ticket)) + Errors;
  END_IF;
END_PROGRAM
