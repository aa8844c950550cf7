(* An air handler: dew point and enthalpy decide between outside and return air. *)
FUNCTION Vapour : REAL
VAR_INPUT Celsius, Humidity : REAL; END_VAR
  Vapour := Humidity * 0.06112 * EXP(17.62 * Celsius / (243.12 + Celsius));
END_FUNCTION

FUNCTION Enthalpy : REAL
VAR_INPUT Celsius, Pressure : REAL; END_VAR
  Enthalpy := 1.006 * Celsius + 0.622 * Pressure / (1013.0 - Pressure) * (2501.0 + 1.86 * Celsius);
END_FUNCTION

PROGRAM Main
VAR
  Tick, Check : DINT; Outside, Inside, Damper, Dew, Ratio, Fresh, Stale, Fan : REAL;
  Room : REAL := 21.0; Frost : TON; Free : TOF;
END_VAR
  Tick := Tick + 1;
  Outside := 12.0 + 14.0 * SIN(DINT_TO_REAL(Tick MOD 6283) / 1000.0);
  Inside := Vapour(Room, 50.0);
  Ratio := LN(Inside / 6.112);
  Dew := 243.12 * Ratio / (17.62 - Ratio);
  Fresh := Enthalpy(Outside, Vapour(Outside, 70.0));
  Stale := Enthalpy(Room, Inside);
  Frost(IN := Outside < 2.0, PT := T#1s);
  Free(IN := Fresh < Stale - 2.0 AND Room > 21.0, PT := T#500ms);
  Damper := LIMIT(10.0, Damper + SEL(Free.Q AND NOT Frost.Q, -0.5, 0.5), 100.0);
  Fan := 40.0 * SQRT(MAX(Room - Dew, 1.0) / 10.0);
  Room := Room + 0.002 + (Outside - Room) * Damper * Fan * 0.0000005;
  Check := REAL_TO_DINT(Room);
END_PROGRAM
