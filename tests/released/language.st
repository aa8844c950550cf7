(* Uses what the benchmarks' programs leave out. Its id is held, so it must not change. *)
TYPE
    Mode : (Off, Slow := 5, Fast);
    Digit : INT(0..9);
    Point : STRUCT X : LREAL := 1.5; Tag : STRING[7] := 'p'; END_STRUCT;
END_TYPE
VAR_GLOBAL Tick : DINT; Lamp AT %QX0.3 : BOOL; Raw AT %MD4 : DWORD; END_VAR

FUNCTION Sum : LINT
VAR_IN_OUT Cells : ARRAY[*, *] OF INT; END_VAR
VAR i, j : DINT; END_VAR
    FOR i := LOWER_BOUND(Cells, 1) TO UPPER_BOUND(Cells, 1) DO
        FOR j := UPPER_BOUND(Cells, 2) TO LOWER_BOUND(Cells, 2) BY -1 DO
            IF j = 1 THEN CONTINUE; END_IF;
            Cells[i, j] := Cells[i, j] + DINT_TO_INT(i * j);
            Sum := Sum + Cells[i, j];
        END_FOR;
    END_FOR;
END_FUNCTION

FUNCTION Moved : Point
VAR_INPUT From : Point; Amount : LREAL := 0.25; Name : STRING[7] := 'moved'; END_VAR
VAR_OUTPUT Far : BOOL; END_VAR
    Moved := From;
    Far := From.X > 20.0;
    IF Far THEN RETURN; END_IF;
    Moved.X := From.X + Amount;
    Moved.Tag := Name;
END_FUNCTION

FUNCTION_BLOCK Edges
VAR_INPUT Up : BOOL R_EDGE; Down : BOOL F_EDGE; END_VAR
VAR_IN_OUT Count : DINT; END_VAR
VAR_TEMP Weights : ARRAY[0..1] OF DINT := [1, 100]; END_VAR
    IF Up THEN Count := Count + Weights[0]; ELSIF Down THEN Count := Count + Weights[1]; END_IF;
END_FUNCTION_BLOCK

PROGRAM Numbers
VAR
    r : REAL; l, Wrong : LREAL; n : DINT; Big : ULINT := 1; Small : SINT; w : WORD; d : Digit;
    Valid : BOOL; m : Mode; Maths : ARRAY[0..3] OF LREAL;
END_VAR
    Tick := Tick + 1;
    l := DINT_TO_LREAL(Tick) / 97.0;
    Maths[0] := SIN(l) + COS(l) * TAN(l) - ATAN2(l, 2.0);
    Maths[1] := ASIN(1.0 / (1.0 + l)) + ACOS(1.0 / (2.0 + l)) + ATAN(l);
    Maths[2] := LN(l) + LOG(l) + EXP(l) + EXPT(l, 1.7) + l ** 2;
    Maths[3] := 0.0 - DINT_TO_LREAL(Tick MOD 2);
    Wrong := SQRT(2.0 - l);
    Valid := IS_VALID(Wrong);
    r := LIMIT(-3.0, LREAL_TO_REAL(Maths[0]), ABS(LREAL_TO_REAL(Maths[2])));
    n := REAL_TO_DINT(r * 1000.0) + TRUNC(r) + LREAL_TO_SINT(Maths[2]) + MUX(Tick MOD 3, n / Tick, 2, -n);
    Big := Big * 6364136223846793005 + DINT_TO_ULINT(Tick);
    Small := Small + 37;
    w := ROL(w XOR DINT_TO_WORD(n), 3) OR SHR(NOT w, Tick MOD 20) AND SHL(ROR(w, 1), 2);
    w.%B1 := TO_BCD_BYTE(DINT_TO_USINT(Tick MOD 100));
    Raw := TO_BIG_ENDIAN(DINT_TO_DWORD(n + BYTE_BCD_TO_USINT(w.%B1)));
    Lamp := w.3 XOR GT(n, 0, -5);
    d := DINT_TO_INT(Tick MOD 10);
    CASE d OF 0, 2..4: m := Slow; 9: m := Mode#Fast; ELSE m := Off; END_CASE;
END_PROGRAM

PROGRAM Words
VAR
    s, t : STRING[60]; Wide : WSTRING[12]; c : CHAR; At1 : INT; Parsed : LREAL; Span, Back : TIME;
    Stamp : DT := DT#2024-02-28-23:00:00; Day : DATE; Clock : TOD; y, mo, dd : INT;
END_VAR
    s := CONCAT(LREAL_TO_STRING(DINT_TO_LREAL(Tick) / 7.0), ' ', DINT_TO_STRING(-Tick));
    Parsed := STRING_TO_LREAL(s) + STRING_TO_REAL(LEFT(s, 4)) + STRING_TO_INT(RIGHT(s, 2));
    At1 := FIND(s, ' ') + LEN(s);
    c := s[1];
    Wide := CONCAT("ü", STRING_TO_WSTRING(MID(s, 3, 2)));
    Span := Span + T#1h7ms * 3 / 2 + TIME();
    Back := STRING_TO_TIME(TIME_TO_STRING(Span));
    Stamp := Stamp + T#7h11s;
    SPLIT_DATE(DT_TO_DATE(Stamp), y, mo, dd);
    Day := CONCAT_DATE(y, mo, 1 + DAY_OF_WEEK(DT_TO_DATE(Stamp)));
    Clock := DT_TO_TOD(Stamp) + T#5h;
    t := REPLACE(INSERT(DELETE(DT_TO_STRING(Stamp), 2, 1), REAL_TO_STRING(LREAL_TO_REAL(Parsed)), 3), 'x', 1, 2);
    IF t > s THEN t := SEL(Lamp, MAX(s, t), TOD_TO_STRING(Clock)); END_IF;
END_PROGRAM

PROGRAM Calls
VAR
    Cells : ARRAY[1..3, 0..40] OF INT; Total, k : LINT; Here, There : Point; Far, Ran : BOOL;
    Seen, Stride : DINT; Target : REF_TO DINT; Cursor : POINTER TO INT; Watch : Edges;
    Delay : TOF; Pulse : TP; Long : TON_LTIME; Both : CTUD; Down : CTD_DINT; Fall : F_TRIG; Set : SR; Reset : RS;
END_VAR
    Total := Sum(Cells);
    Here := Moved(From := Here, Far => Far);
    There := Moved(EN := Lamp, From := SEL(Far, Here, There), Amount := Moved(Here, 1.0, 'n').X, ENO => Ran);
    Target := REF(Seen);
    Watch(Up := Lamp, Down := Lamp, Count := Target^);
    Cursor := ADR(Cells) + SIZEOF(Cells[1, 0]);
    Cursor^ := Cursor^ + 1;
    Stride := Tick MOD 3 + 1;
    FOR k := 0 TO Total MOD 9 BY Stride DO k := k + 1; IF k > 6 THEN EXIT; END_IF; END_FOR;
    WHILE Stride < 40 AND Cells[1, Stride] < 900 DO Stride := Stride * 2; END_WHILE;
    REPEAT Stride := Stride - 7; UNTIL Stride < 0 OR_ELSE Sum(Cells) < 0 END_REPEAT;
    Delay(IN := Lamp, PT := T#30ms);
    Pulse(IN := Delay.Q, PT := T#50ms);
    Long(IN := Pulse.Q, PT := LTIME#20ms);
    Both(CU := Lamp, CD := Pulse.Q, PV := 4);
    Down(CD := Lamp, LD := Down.Q, PV := 9);
    Fall(CLK := Lamp);
    Set(S1 := Fall.Q, R := Long.Q);
    Reset(S := Fall.Q, R1 := Both.QU);
END_PROGRAM

CONFIGURATION Plant
RESOURCE Cpu ON Any
    TASK Often(INTERVAL := T#10ms, PRIORITY := 1);
    TASK Seldom(INTERVAL := T#30ms, PRIORITY := 2);
    PROGRAM One WITH Often : Numbers;
    PROGRAM Two WITH Seldom : Words;
    PROGRAM Three : Calls;
END_RESOURCE
END_CONFIGURATION
