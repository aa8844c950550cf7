(* Forecasts a quarter hour's demand from 24 meters, and sheds the least important load. *)
TYPE
  Consumer : STRUCT
    Rating : REAL; Power : REAL; Energy : REAL; Rank : INT; Rest : INT; Wanted : BOOL; Shed : BOOL;
  END_STRUCT;
END_TYPE

PROGRAM Main
VAR
  Tick, Check, Elapsed : DINT; i, Victim, Lowest : INT; Total, Used, Forecast : REAL;
  Loads : ARRAY[1..24] OF Consumer; Pause : TON;
END_VAR
  Tick := Tick + 1;
  IF Tick = 1 THEN
    FOR i := 1 TO 24 DO Loads[i].Rating := INT_TO_REAL(10 + i * 3); Loads[i].Rank := (i * 7) MOD 24; END_FOR;
  END_IF;
  IF Tick MOD 37 = 0 THEN
    i := DINT_TO_INT(Tick MOD 24) + 1;
    Loads[i].Wanted := Tick MOD 5 <> 0;
  END_IF;
  Total := 0.0; Victim := 0; Lowest := 99;
  FOR i := 1 TO 24 DO
    IF Loads[i].Shed THEN
      Loads[i].Rest := Loads[i].Rest - 1;
      Loads[i].Shed := Loads[i].Rest > 0;
      Loads[i].Power := 0.0;
    ELSIF Loads[i].Wanted THEN
      Loads[i].Power := MIN(Loads[i].Power + 0.5, Loads[i].Rating);
      IF Loads[i].Rank < Lowest THEN Lowest := Loads[i].Rank; Victim := i; END_IF;
    ELSE
      Loads[i].Power := 0.0;
    END_IF;
    Loads[i].Energy := Loads[i].Energy + Loads[i].Power / 3600.0;
    Total := Total + Loads[i].Power;
  END_FOR;
  Elapsed := Tick MOD 900;
  Used := SEL(Elapsed = 0, Used + Total, 0.0);
  Forecast := (Used + Total * DINT_TO_REAL(900 - Elapsed)) / 900.0;
  Pause(IN := Forecast > 750.0 AND NOT Pause.Q, PT := T#200ms);
  IF Pause.Q AND Victim > 0 THEN
    Loads[Victim].Shed := TRUE; Loads[Victim].Rest := 600; Check := Check + 1;
  END_IF;
END_PROGRAM
