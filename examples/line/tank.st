(* Keeps the level of the tank that the filler draws from. *)
PROGRAM Tank
VAR Guard : Interlock; END_VAR
VAR RETAIN Setpoint : INT := 16000; END_VAR
    Guard(Heard := TRUE);
    Drive := DINT_TO_INT(LIMIT(0, (INT_TO_DINT(Setpoint) - INT_TO_DINT(Measurement)) / 16, 300));
    Discharge := Measurement > 8000;
END_PROGRAM
