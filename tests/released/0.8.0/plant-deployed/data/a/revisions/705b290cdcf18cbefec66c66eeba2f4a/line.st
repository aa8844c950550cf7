(* Retains a value of each kind. Releases have stored this text, so it must not change. *)
TYPE
    Phase : (Idle, Filling, Draining);
    Batch : STRUCT Name : STRING[12]; Litres : REAL; Valves : ARRAY[1..2] OF BOOL; END_STRUCT;
END_TYPE

FUNCTION_BLOCK Meter
VAR RETAIN Total : UDINT; END_VAR
VAR_OUTPUT Calls : DINT; END_VAR
    Calls := Calls + 1;
END_FUNCTION_BLOCK

PROGRAM Line
VAR CONSTANT Edition : INT := 2; END_VAR
VAR
    Shown AT %QW0 : INT;
    Started : BOOL;
    Passing : INT := 5;
    Flow : Meter;
END_VAR
VAR RETAIN
    Starts, Setpoint : INT;
    Armed : BOOL;
    Mask : WORD;
    Odometer : LINT;
    Gain : LREAL;
    Dwell : TIME;
    Serviced : DT;
    Label : STRING[20];
    Step : Phase;
    Grid : ARRAY[0..3] OF SINT;
    Batches : ARRAY[1..2] OF Batch;
END_VAR
    IF NOT Started THEN Starts := Starts + 1; END_IF;
    Started := TRUE;
    Flow();
    Shown := Setpoint + Edition + DINT_TO_INT(Flow.Calls MOD 100);
END_PROGRAM
