(* Shows what a link brings from a ledger. links.py compares that with the ledger's own couplers. *)
PROGRAM Listener
VAR
    Heard : ARRAY[0..14] OF DINT;
    Table : ARRAY[0..250] OF DINT;
    Valid : BOOL;
    I : DINT;
    Shown AT %QB0 : ARRAY[0..14] OF DINT;
    ShownValid AT %QD60 : DINT;
END_VAR
    Shown := Heard;
    ShownValid := BOOL_TO_DINT(Valid);
    (* The ledger's table has the Walk of its last scan. *)
    IF Table[Heard[0] MOD 251] <> Heard[2] THEN Shown[2] := -1; END_IF;
    (* The links must write all of both again before the next scan. *)
    Heard[2] := -1;
    FOR I := 0 TO 250 DO Table[I] := -2; END_FOR;
END_PROGRAM
