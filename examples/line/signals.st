(* What the controllers tell each other. *)

TYPE
    Activity : (Idle, Starved, Blocked, Producing, NoSignal);

    (* From a machine to its neighbours. *)
    Report : STRUCT
        Doing : Activity;
        Produced : DINT;
        Scans : UDINT;
    END_STRUCT;

    (* From the line to every machine. *)
    LineOrders : STRUCT
        Run : BOOL;
        Volume : INT;
        Scans : UDINT;
    END_STRUCT;
END_TYPE

(* Both stay 0, whichever host is killed. *)
VAR_GLOBAL RETAIN
    SignalsLost : DINT;         (* How often a link that was valid stopped being so. *)
    SignalsGoneBack : DINT;     (* How often a link gave an older value than before. *)
END_VAR

FUNCTION_BLOCK Watch
VAR_INPUT
    Valid : BOOL;
    Scans : UDINT;
END_VAR
VAR
    WasValid : BOOL;
    Newest : UDINT;
END_VAR
    IF WasValid AND NOT Valid THEN
        SignalsLost := SignalsLost + 1;
    ELSIF WasValid AND Scans < Newest THEN
        SignalsGoneBack := SignalsGoneBack + 1;
    END_IF;
    WasValid := Valid;
    Newest := Scans;
END_FUNCTION_BLOCK
