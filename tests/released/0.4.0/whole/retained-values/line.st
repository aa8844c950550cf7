// Retained values of line, after cycle 42, at 2027-01-07 12:53:00 UTC.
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
Grid := [-128, 0, 1, 127];
Batches := [(Name := 'Cola', Litres := 0.0, Valves := [FALSE, FALSE]), (Name := '', Litres := 2.5, Valves := [FALSE, TRUE])];
