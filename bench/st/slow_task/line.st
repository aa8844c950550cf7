PROGRAM Quick
VAR Scans AT %QD0 : UDINT; END_VAR
Scans := Scans + 1;
END_PROGRAM

// Its output depends on its input and on every round, so a run that was disturbed would show.
PROGRAM Slow
VAR Echo AT %ID0 : UDINT; Result AT %QD4 : UDINT; Rounds : DINT := 4000000; Runs : DINT; END_VAR
VAR_TEMP i : DINT; Hash : UDINT; END_VAR
FOR i := 1 TO Rounds DO
    Hash := (Hash * 31 + Echo) MOD 1000003;
END_FOR;
Result := Hash;
Runs := Runs + 1;
END_PROGRAM

CONFIGURATION Line
    TASK Fast(INTERVAL := T#2ms, PRIORITY := 1);
    TASK Planning(INTERVAL := T#100ms, PRIORITY := 5);
    PROGRAM Axes WITH Fast : Quick;
    PROGRAM Planner WITH Planning : Slow;
END_CONFIGURATION
