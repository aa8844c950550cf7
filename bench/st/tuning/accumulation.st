(* A roller conveyor of six zones, each of which holds a case until the next one is clear. *)
FUNCTION_BLOCK Roller
VAR_INPUT Offered, Released : BOOL; END_VAR
VAR_OUTPUT Eye, Motor, Ready, Jammed : BOOL; Cases : DINT; END_VAR
VAR Travel : INT; Loaded : BOOL; Sleep : TOF; Blocked : TON; Leaving : F_TRIG; END_VAR
  IF Offered AND NOT Loaded THEN Loaded := TRUE; Travel := 0; END_IF;
  Sleep(IN := Loaded, PT := T#300ms);
  Motor := Sleep.Q AND (NOT Eye OR Released) AND NOT Jammed;
  IF Motor AND Loaded THEN Travel := Travel + 1; END_IF;
  IF Travel > 40 THEN Loaded := FALSE; Travel := 0; END_IF;
  Eye := Loaded AND Travel >= 30;
  Blocked(IN := Eye AND Motor, PT := T#2s);
  Jammed := Blocked.Q OR (Jammed AND Eye);
  Leaving(CLK := Eye);
  IF Leaving.Q THEN Cases := Cases + 1; END_IF;
  Ready := NOT Loaded OR Travel < 15;
END_FUNCTION_BLOCK

PROGRAM Main
VAR
  Tick, Check : DINT; Beacon : BOOL; Full : TON;
  R1 : Roller; R2 : Roller; R3 : Roller; R4 : Roller; R5 : Roller; R6 : Roller;
END_VAR
  Tick := Tick + 1;
  R6(Offered := R5.Eye AND R5.Motor, Released := Tick MOD 2000 < 1500);
  R5(Offered := R4.Eye AND R4.Motor, Released := R6.Ready);
  R4(Offered := R3.Eye AND R3.Motor, Released := R5.Ready);
  R3(Offered := R2.Eye AND R2.Motor, Released := R4.Ready);
  R2(Offered := R1.Eye AND R1.Motor, Released := R3.Ready);
  R1(Offered := Tick MOD 70 = 0, Released := R2.Ready);
  Full(IN := R1.Eye AND R2.Eye AND R3.Eye, PT := T#1s);
  Beacon := Full.Q OR R1.Jammed OR R2.Jammed OR R3.Jammed OR R4.Jammed OR R5.Jammed OR R6.Jammed;
  Check := R6.Cases;
END_PROGRAM
