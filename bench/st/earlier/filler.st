(* A rotary filler: each valve evacuates, fills to a metered volume, settles and vents. *)
FUNCTION_BLOCK Valve
VAR_INPUT Angle : INT; Bottle : BOOL; Volume, Flow : REAL; END_VAR
VAR_OUTPUT Open : BOOL; Filled, Short : DINT; END_VAR
VAR Phase : INT; Wait : TON; Poured, Overrun : REAL; END_VAR
  Wait(IN := Phase = 1 OR Phase = 3, PT := T#60ms);
  CASE Phase OF
    0: IF Bottle AND Angle >= 20 AND Angle < 30 THEN Phase := 1; Poured := 0.0; END_IF;
    1: IF Wait.Q THEN Phase := 2; END_IF;
    2: Poured := Poured + Flow;
       IF Poured >= Volume - Overrun OR Angle > 300 THEN Phase := 3; END_IF;
    3: IF Wait.Q THEN
         Overrun := LIMIT(0.0, Overrun + 0.25 * (Poured + 2.0 - Volume), 10.0);
         IF Poured < Volume - 8.0 THEN Short := Short + 1; ELSE Filled := Filled + 1; END_IF;
         Phase := 0;
       END_IF;
  END_CASE;
  Open := Phase = 2;
END_FUNCTION_BLOCK

PROGRAM Main
VAR Tick, Check : DINT; Turn : INT; V1 : Valve; V2 : Valve; V3 : Valve; V4 : Valve; V5 : Valve; V6 : Valve; END_VAR
  Tick := Tick + 1;
  Turn := (Turn + 2) MOD 360;
  V1(Angle := Turn, Bottle := Tick MOD 3001 > 20, Volume := 330.0, Flow := 3.5);
  V2(Angle := (Turn + 60) MOD 360, Bottle := TRUE, Volume := 330.0, Flow := 3.25);
  V3(Angle := (Turn + 120) MOD 360, Bottle := TRUE, Volume := 330.0, Flow := 3.75);
  V4(Angle := (Turn + 180) MOD 360, Bottle := TRUE, Volume := 330.0, Flow := 2.25);
  V5(Angle := (Turn + 240) MOD 360, Bottle := Tick MOD 1999 > 20, Volume := 330.0, Flow := 3.5);
  V6(Angle := (Turn + 300) MOD 360, Bottle := TRUE, Volume := 330.0, Flow := 4.0);
  Check := V1.Filled + V2.Filled + V3.Filled + V4.Short + V5.Filled + V6.Filled;
END_PROGRAM
