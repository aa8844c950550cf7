// Retained values of line, after cycle 43, at 2027-01-10 10:35:24 UTC.
// Of the PROGRAM Line
Flow.Total := 4000000000;
Starts := 1;
Setpoint := -1234;
Armed := TRUE;
Mask := 48879;
Odometer := 9007199254740993;
Gain := 0.1;
Dwell := T#1m30s;
Serviced := DT#2026-02-28-23:59:58;
Label := 'Tank $'7$'';
Step := Draining;
Grid[0..3] := [-128, 0, 1, 127];
Batches[1..2].Name := ['Cola', ''];
Batches[1..2].Litres := [0.0, 2.5];
Batches[1..2].Valves[1..2] := [FALSE, FALSE, FALSE, TRUE];
