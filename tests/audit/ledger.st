(* Most outputs follow from the number of scans and of writes, and from when each edition began.
   ledger.py recomputes them, and makes the later editions. *)
PROGRAM Ledger
VAR CONSTANT
    Edition : DINT := 0;
END_VAR
VAR
    Shown AT %QB0 : ARRAY[0..14] OF DINT;
    Copy AT %QB60 : ARRAY[0..14] OF DINT;    (* For a coupler in another segment. *)
    Spare AT %QB120 : ARRAY[0..14] OF DINT;  (* For one that a deploy adds. *)
    Echo AT %ID0 : DINT;                     (* The first coupler's first output, looped back. *)
    Status AT %IB32 : BYTE;
    SinceStart : DINT;
    Digest : DINT;
    Lamp : DINT;                             (* 0, unless it is forced. *)
    I : DINT;
END_VAR
VAR RETAIN
    Padding : ARRAY[0..Edition MOD 7] OF DINT;    (* Moves the others at a deploy. *)
    Age0 : DINT := 1000;                          (* Each edition has its own. *)
    LastEdition : DINT;
    ChangedAt : DINT := 1;
    Scans : DINT;
    Walk : DINT;
    Table : ARRAY[0..250] OF DINT;
    Mail : ARRAY[0..1] OF DINT;
    Taken : ARRAY[0..1] OF DINT;
    Folded : ARRAY[0..1] OF DINT;
    Recipe : ARRAY[0..15999] OF DINT;
END_VAR
    Scans := Scans + 1;
    SinceStart := SinceStart + 1;
    Age0 := Age0 + 1;
    IF LastEdition <> Edition THEN
        LastEdition := Edition;
        ChangedAt := Scans;
    END_IF;

    (* A change that misses the standby stays in the table, and spoils every later Walk. *)
    Walk := Walk * (31 + Edition) + Scans MOD 1000 + Table[(Scans MOD 251) * 7 MOD 251];
    Walk := Walk MOD 1000003;
    Table[Scans MOD 251] := Walk;

    (* Taking the mail empties it, so a write that enters twice is counted twice. *)
    FOR I := 0 TO 1 DO
        IF Mail[I] <> 0 THEN
            Taken[I] := Taken[I] + 1;
            Folded[I] := (Folded[I] * 31 + Mail[I]) MOD 1000003;
            Mail[I] := 0;
        END_IF;
    END_FOR;

    Digest := 0;
    FOR I := 0 TO 15999 DO
        Digest := (Digest * 31 + Recipe[I]) MOD 1000003;
    END_FOR;

    Shown[0] := Scans;
    Shown[1] := SinceStart;
    Shown[2] := Walk;
    Shown[3] := Taken[0];
    Shown[4] := Folded[0];
    Shown[5] := Taken[1];
    Shown[6] := Folded[1];
    Shown[7] := Recipe[0];
    Shown[8] := Digest;
    Shown[9] := Edition;
    Shown[10] := ChangedAt;
    Shown[11] := Age0;
    Shown[12] := Lamp;
    Shown[13] := Echo;
    Shown[14] := BYTE_TO_DINT(Status AND 1);
    Lamp := 0;
    Copy := Shown;
    Spare := Shown;
END_PROGRAM
