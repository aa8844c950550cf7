(* The capper and the packer: an arm that takes a bottle from one table and sets it on the next. *)
PROGRAM Handler
VAR
    Guard : Interlock;
    IsLast : BOOL;
END_VAR
VAR RETAIN Speed : INT := 400; END_VAR    (* 0 to 400. *)
    Guard(Heard := BeforeValid AND (AfterValid OR IsLast),
          Supplied := Before.Produced > Produced,
          Cleared := IsLast OR Produced - After.Produced < TableSize);
    Drive := SEL(Ready, -1, 1) * LIMIT(0, Speed, 400);
END_PROGRAM
