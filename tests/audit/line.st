// Each controller of test_whole_plant.py runs this, and counts whatever must never happen.
TYPE Parcel : ARRAY[1..1000] OF DINT; END_TYPE

// Clients write rising numbers, each once.
FUNCTION_BLOCK Mailbox
VAR Mail, Last, Taken, OutOfOrder : DINT; END_VAR
    IF Mail <> 0 THEN
        IF Mail <= Last THEN OutOfOrder := OutOfOrder + 1; END_IF;
        Last := Mail; Taken := Taken + 1; Mail := 0;
    END_IF;
END_FUNCTION_BLOCK

PROGRAM Station
VAR
    Lamp AT %QB0 : BYTE;
    Sent, Got : Parcel;
    Valid, WasValid : BOOL;
    Spare, Heard, Repeats, i : DINT;
END_VAR
VAR RETAIN
    Count, Twice, Torn, WentBack, Lapses, MostRepeats : DINT;
    Http, Modbus, Mqtt : Mailbox;
END_VAR
    Count := Count + 1; Twice := 2 * Count; Lamp := DINT_TO_BYTE(Count MOD 256);
    FOR i := 1 TO 1000 DO
        Sent[i] := Count;
        IF Got[i] <> Got[1] THEN Torn := Torn + 1; END_IF;
    END_FOR;
    IF Valid AND Got[1] < Heard THEN WentBack := WentBack + 1; END_IF;
    IF WasValid AND NOT Valid THEN Lapses := Lapses + 1; END_IF;
    IF Valid AND Got[1] = Heard THEN Repeats := Repeats + 1; ELSE Repeats := 0; END_IF;
    MostRepeats := MAX(MostRepeats, Repeats);
    IF Valid THEN Heard := Got[1]; END_IF;
    WasValid := Valid;
    Http(); Modbus(); Mqtt();
END_PROGRAM
