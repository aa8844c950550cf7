(* Four drives on a fieldbus: each is walked to operation by its status word, and reset on a fault. *)
FUNCTION_BLOCK Inverter
VAR_INPUT Run, Trip : BOOL; Percent : REAL; END_VAR
VAR_OUTPUT Control, Status : WORD; Reference : INT; Turning : BOOL; Resets : DINT; END_VAR
VAR Retry : TON; Pulse : TP; Faulted : R_TRIG; END_VAR
  Faulted(CLK := (Status AND 16#0008) <> 16#0000);
  IF Faulted.Q THEN Resets := Resets + 1; END_IF;
  Retry(IN := Faulted.CLK, PT := T#500ms);
  Pulse(IN := Retry.Q, PT := T#50ms);
  CASE WORD_TO_INT(Status AND 16#006F) OF
    0, 64: Control := 16#0006;
    33: IF Run THEN Control := 16#0007; END_IF;
    35, 39: IF Run THEN Control := 16#000F; ELSE Control := 16#0006; END_IF;
  ELSE
    Control := 16#0000;
  END_CASE;
  IF Pulse.Q THEN Control := Control OR 16#0080; END_IF;
  Turning := (Status AND 16#006F) = 16#0027;
  IF Turning THEN Reference := REAL_TO_INT(LIMIT(-100.0, Percent, 100.0) * 163.84); ELSE Reference := 0; END_IF;
  (* The drive's answer. *)
  IF Trip THEN Status := 16#0008;
  ELSIF (Control AND 16#0080) <> 16#0000 THEN Status := 16#0040;
  ELSIF Control = 16#0006 THEN Status := 16#0021;
  ELSIF Control = 16#0007 THEN Status := 16#0023;
  ELSIF Control = 16#000F THEN Status := 16#0027;
  END_IF;
END_FUNCTION_BLOCK

PROGRAM Main
VAR
  Tick, Check : DINT; Master : REAL;
  Outfeed : Inverter; Carousel : Inverter; Screw : Inverter; Infeed : Inverter;
END_VAR
  Tick := Tick + 1;
  Master := 50.0 + DINT_TO_REAL(Tick MOD 400) * 0.1;
  Outfeed(Run := Tick MOD 3000 > 100, Trip := Tick MOD 4111 = 0, Percent := Master * 1.1);
  Carousel(Run := Outfeed.Turning, Trip := Tick MOD 2903 = 0, Percent := Master);
  Screw(Run := Carousel.Turning, Trip := Tick MOD 1709 = 0, Percent := Master);
  Infeed(Run := Screw.Turning, Trip := FALSE, Percent := Master * 0.95);
  Check := Outfeed.Resets + Carousel.Resets + Screw.Resets;
END_PROGRAM
