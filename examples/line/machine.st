(* What every machine has: one coupler, and links to the line and to its neighbours. *)

VAR_GLOBAL CONSTANT
    TableSize : DINT := 3;      (* Bottles that fit between two machines. *)
END_VAR

VAR_GLOBAL
    Counter AT %ID0 : UDINT;
    Measurement AT %IW4 : INT;
    Ready AT %IX6.0 : BOOL;
    Online AT %IX8.0 : BOOL;
    Drive AT %QW0 : INT;
    Enable AT %QX2.0 : BOOL;
    Discharge AT %QX2.1 : BOOL;

    (* Links write these. *)
    Orders : LineOrders;
    Before, After : Report;
    OrdersValid, BeforeValid, AfterValid : BOOL;

    (* Links read this. *)
    Own : Report;
END_VAR

VAR_GLOBAL RETAIN
    Produced : DINT;
    LastCounter : UDINT;
END_VAR

(* Counts, decides whether the machine may run, and tells the others. *)
FUNCTION_BLOCK Interlock
VAR_INPUT
    Heard : BOOL;               (* The links that the machine needs are valid. *)
    Supplied, Cleared : BOOL := TRUE;
END_VAR
VAR
    OrdersWatch, BeforeWatch, AfterWatch : Watch;
    Restarted : TON;
END_VAR
    OrdersWatch(Valid := OrdersValid, Scans := Orders.Scans);
    BeforeWatch(Valid := BeforeValid, Scans := Before.Scans);
    AfterWatch(Valid := AfterValid, Scans := After.Scans);

    (* A counter that goes back and stays there has started again from zero. *)
    Restarted(IN := Online AND Counter < LastCounter, PT := T#1s);
    LastCounter := SEL(Restarted.Q, LastCounter, 0);
    IF Online AND Counter >= LastCounter THEN
        Produced := Produced + UDINT_TO_DINT(Counter - LastCounter);
        LastCounter := Counter;
    END_IF;

    IF NOT (Online AND OrdersValid AND Heard) THEN
        Own.Doing := NoSignal;
    ELSIF NOT Orders.Run THEN
        Own.Doing := Idle;
    ELSIF NOT Supplied THEN
        Own.Doing := Starved;
    ELSIF NOT Cleared THEN
        Own.Doing := Blocked;
    ELSE
        Own.Doing := Producing;
    END_IF;
    Own.Produced := Produced;
    Own.Scans := Own.Scans + 1;
    Enable := Own.Doing = Producing;
END_FUNCTION_BLOCK
