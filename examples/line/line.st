(* The line's coordinator. It has no couplers, only links. *)
PROGRAM Line
VAR
    Orders : LineOrders;
    First, Last : Report;
    FirstValid, LastValid : BOOL;
    FirstWatch, LastWatch : Watch;
    OnTheLine : DINT;           (* Bottles that are filled, and not yet packed. *)
END_VAR
VAR RETAIN
    Run : BOOL := TRUE;
    Volume : INT := 20000;
    BatchTarget : DINT;         (* The line stops once so many are packed. 0: never. *)
    Produced : DINT;
END_VAR
    FirstWatch(Valid := FirstValid, Scans := First.Scans);
    LastWatch(Valid := LastValid, Scans := Last.Scans);
    IF FirstValid AND LastValid THEN
        Produced := MAX(Produced, Last.Produced);
        OnTheLine := First.Produced - Last.Produced;
    END_IF;

    Orders.Run := Run AND (BatchTarget = 0 OR Produced < BatchTarget);
    Orders.Volume := LIMIT(19200, Volume, 20600);
    Orders.Scans := Orders.Scans + 1;
END_PROGRAM
