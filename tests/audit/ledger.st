(* Every output follows from the number of scans and of writes. ledger.py recomputes them. *)
PROGRAM Ledger
VAR
    Shown AT %QB0 : ARRAY[0..8] OF DINT;
    Copy AT %QB36 : ARRAY[0..8] OF DINT;    (* For a coupler in another segment. *)
    SinceStart : DINT;
    Digest : DINT;
    I : DINT;
END_VAR
VAR RETAIN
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

    (* A change that misses the standby stays in the table, and spoils every later Walk. *)
    Walk := (Walk * 31 + Scans MOD 1000 + Table[(Scans MOD 251) * 7 MOD 251]) MOD 1000003;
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
    Copy := Shown;
END_PROGRAM
