(* Shows what a link brings from a ledger. links.py compares that with the ledger's own couplers. *)
PROGRAM Listener
VAR
    Heard : ARRAY[0..14] OF DINT;
    Valid : BOOL;
    Shown AT %QB0 : ARRAY[0..14] OF DINT;
    ShownValid AT %QD60 : DINT;
END_VAR
    Shown := Heard;
    ShownValid := BOOL_TO_DINT(Valid);
    (* The link must write all of it again before the next scan. *)
    Heard[2] := -1;
END_PROGRAM
