(* An overhead crane: an operator's commands are shaped so that the load does not swing. *)
PROGRAM Main
VAR
  Tick, Check : DINT; Next, Back : INT; History : ARRAY[0..399] OF REAL;
  Stick, Wanted, Speed, Before, Place, Swing, Rate, Room : REAL; Rope : REAL := 6.0;
  Hoisting, Brake : BOOL; Still : TON; Horn : TP; Moved : R_TRIG;
END_VAR
  Tick := Tick + 1;
  CASE (Tick / 700) MOD 4 OF 0: Stick := 1.0; 2: Stick := -1.0; ELSE Stick := 0.0; END_CASE;
  Hoisting := Tick MOD 2800 > 1400;
  Rope := LIMIT(2.0, Rope + SEL(Hoisting, 0.002, -0.002), 12.0);
  Room := SEL(Stick > 0.0, Place + 1.0, 20.0 - Place);
  History[Next] := Stick * MIN(1.2, SQRT(MAX(Room, 0.0) * 0.8));
  Back := REAL_TO_INT(314.159 * SQRT(Rope / 9.81));
  Wanted := 0.5 * (History[Next] + History[(Next + 400 - Back) MOD 400]);
  Next := (Next + 1) MOD 400;
  Before := Speed;
  Speed := Speed + LIMIT(-0.01, Wanted - Speed, 0.01);
  Place := Place + Speed * 0.01;
  Rate := Rate * 0.999 - (0.0981 * SIN(Swing) + (Speed - Before) * COS(Swing)) / Rope;
  Swing := Swing + Rate * 0.01;
  Still(IN := ABS(Speed) < 0.01, PT := T#500ms);
  Brake := Still.Q;
  Moved(CLK := NOT Brake);
  Horn(IN := Moved.Q, PT := T#1s);
  IF Moved.Q THEN Check := Check + 1; END_IF;
END_PROGRAM
