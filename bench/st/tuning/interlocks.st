(* Six motor starters in a conveyor train, each with interlocks and supervision. *)
FUNCTION_BLOCK Starter
VAR_INPUT Start, Stop, Permit, Overload, Acknowledge : BOOL; END_VAR
VAR_OUTPUT Contactor, Running, Tripped : BOOL; Starts : INT; END_VAR
VAR Latch : RS; Trip : SR; RunUp, NoFeedback : TON; RunOn : TOF; Counter : CTU; END_VAR
  Latch(S := Start AND Permit, R1 := Stop OR Tripped OR NOT Permit);
  RunOn(IN := Latch.Q1, PT := T#50ms);
  Contactor := RunOn.Q AND NOT Tripped;
  RunUp(IN := Contactor, PT := T#80ms);
  Running := RunUp.Q AND NOT Overload;
  NoFeedback(IN := Contactor AND NOT Running, PT := T#400ms);
  Trip(S1 := NoFeedback.Q OR (Overload AND Contactor), R := Acknowledge);
  Tripped := Trip.Q1;
  Counter(CU := Contactor, R := Starts >= 1000, PV := 30000);
  Starts := Counter.CV;
END_FUNCTION_BLOCK

PROGRAM Main
VAR
  Tick, Check : DINT; Go, Halt, Ack, Guard : BOOL;
  M1 : Starter; M2 : Starter; M3 : Starter; M4 : Starter; M5 : Starter; M6 : Starter;
END_VAR
  Tick := Tick + 1;
  Go := Tick MOD 200 = 1; Halt := Tick MOD 200 = 170; Ack := Tick MOD 50 = 0; Guard := Tick MOD 997 > 5;
  M1(Start := Go, Stop := Halt, Permit := Guard, Overload := Tick MOD 1301 = 0, Acknowledge := Ack);
  M2(Start := M1.Running, Stop := Halt, Permit := M1.Running, Overload := Tick MOD 1409 = 0, Acknowledge := Ack);
  M3(Start := M2.Running, Stop := Halt, Permit := M2.Running, Overload := Tick MOD 1511 = 0, Acknowledge := Ack);
  M4(Start := M3.Running, Stop := Halt, Permit := M3.Running, Overload := Tick MOD 1601 = 0, Acknowledge := Ack);
  M5(Start := M4.Running, Stop := Halt, Permit := M4.Running, Overload := Tick MOD 1709 = 0, Acknowledge := Ack);
  M6(Start := M5.Running, Stop := Halt, Permit := M5.Running, Overload := Tick MOD 1801 = 0, Acknowledge := Ack);
  Check := INT_TO_DINT(M1.Starts + M3.Starts + M6.Starts);
END_PROGRAM
