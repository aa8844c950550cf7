(* Joins every generated program, so that its couplers show what it has retained. station.py
   recomputes those outputs, and makes the later editions. *)
VAR_GLOBAL CONSTANT
    Edition : DINT := 0;
END_VAR
VAR_GLOBAL RETAIN
    Padding : ARRAY[0..Edition MOD 7] OF LINT;    (* Moves the others at a deploy. *)
    Scans, Walk : DINT;
    LastEdition, LastFormat, FormattedAt : DINT;
    ChangedAt : DINT := 1;
    Walks : ARRAY[0..250] OF DINT;
END_VAR
VAR_GLOBAL
    SinceStart : DINT;
END_VAR

(* Runs last in a scan. It takes word 3 of every coupler, and words 4 to 19 of the head. *)
FUNCTION_BLOCK Witness
VAR_TEMP
    Index, OutAt : DINT;
    Shown : ARRAY[0..7] OF DINT;
END_VAR
    Scans := Scans + 1;
    SinceStart := SinceStart + 1;
    IF LastEdition <> Edition THEN
        LastEdition := Edition;
        ChangedAt := Scans;
    END_IF;
    IF LastFormat <> UDINT_TO_DINT(Format) THEN
        LastFormat := UDINT_TO_DINT(Format);
        FormattedAt := Scans;
    END_IF;

    (* A wrong entry of the recipe spoils every Walk, from at most 1,016 scans on. *)
    Walk := Walk * (31 + Edition) + Walks[(Scans MOD 251) * 7 MOD 251];
    FOR Index := 0 TO 15 DO
        Walk := Walk + Recipe[(Scans MOD 1016) * 16 + Index] MOD 1000003;
    END_FOR;
    Walk := Walk MOD 1000003;
    Walks[Scans MOD 251] := Walk;

    Shown[0] := Scans;
    Shown[1] := SinceStart;
    Shown[2] := Walk;
    Shown[3] := Produced;
    Shown[4] := BatchTarget;
    Shown[5] := FormattedAt;
    Shown[6] := ChangedAt;
    Shown[7] := LastFormat * 32768 + Edition;
    FOR Index := 0 TO 7 DO
        Outputs[4 + 2 * Index] := DINT_TO_INT(Shown[Index] MOD 32768);
        Outputs[5 + 2 * Index] := DINT_TO_INT(Shown[Index] / 32768);
    END_FOR;
    OutAt := 0;
    FOR Index := 0 TO Couplers - 1 DO
        Outputs[OutAt + 3] := DINT_TO_INT((Walk + Index) MOD 32768);
        OutAt := OutAt + OutputBytes[Index] / 2;
    END_FOR;

    (* For a coupler that a deploy adds. It drives nothing. *)
    FOR Index := 2 TO 19 DO
        Outputs[OutAt + Index] := Outputs[Index];
    END_FOR;
END_FUNCTION_BLOCK
