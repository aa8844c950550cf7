(* The conversions and rarer forms that language.st leaves out. Its id is held, so it must not change. *)
TYPE
    Mode : (Off, Slow := 5, Fast);
    Pair : STRUCT A, B : DINT; END_STRUCT;
END_TYPE
VAR_GLOBAL CONSTANT Ready : INT := 2; END_VAR

FUNCTION_BLOCK Odd
VAR_INPUT N : DINT; END_VAR
VAR_OUTPUT Q : BOOL; END_VAR
    Q := N MOD 2 = 1;
END_FUNCTION_BLOCK

FUNCTION Swapped : Pair
VAR_INPUT From : Pair; END_VAR
    Swapped.A := From.B;
    Swapped.B := From.A + 1;
END_FUNCTION

PROGRAM Conversions
VAR
    Tick, Cube, Millis : DINT; u : UDINT; Sum : LINT; l : LREAL; w : WORD; Even, Ran, Unset : BOOL;
    c : CHAR; s : STRING[9]; m : Mode; Parity : Odd; Two : Pair; Target : REF_TO DINT;
    Span, Scaled, Apart : TIME; Day : DATE := D#2024-02-28; Clock : TOD; Stamp : DT;
    Cells : ARRAY[1..2, 3..5] OF INT;
END_VAR
    Tick := MOVE(Tick + 1);
    Cube := LREAL_TO_DINT(Tick ** 3);
    u := DINT_TO_UDINT(Cube);
    l := DINT_TO_LREAL(Tick) / 7.0;
    Sum := Sum + u + LREAL_TO_INT(2.5) + UPPER_BOUND(Cells, 2);
    w := DINT_TO_WORD(Cube);
    %QW2 := w XOR %IW0;
    %QX0.1 := w.Ready;
    Parity(EN := Tick > 3, N := Tick, NOT Q => Even, ENO => Ran);
    m := SEL(Even, Mode.Slow, Fast);
    Two := Swapped(Swapped(Two));
    Unset := Target = NULL;
    s := DINT_TO_STRING(Cube);
    c := STRING_TO_CHAR(s);
    s := CONCAT(CHAR_TO_STRING(c), CHAR_TO_STRING(CHAR#'x'));
    Span := ADD_TIME(DINT_TO_TIME(Cube), LREAL_TO_TIME(l));
    Scaled := Span * l + 2 * Span / 1.5;
    Millis := TIME_TO_DINT(Span);
    Clock := CONCAT_TOD(Tick MOD 24, 30, 15, Tick);
    Stamp := CONCAT_DATE_TOD(Day, Clock);
    Apart := Stamp - DT#2024-02-28-12:00:00;
END_PROGRAM
