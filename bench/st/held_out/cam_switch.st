(* A press's electronic cams: 16 tracks, each switched early by its actuator's delay. *)
TYPE Track : STRUCT Start : INT; Finish : INT; Lag : INT; Strokes : DINT; END_STRUCT; END_TYPE

PROGRAM Main
VAR
  Tick, Check : DINT; Angle, Speed, Ahead, i : INT; Active : BOOL; Outputs, Previous, Mask : WORD;
  Tracks : ARRAY[0..15] OF Track;
END_VAR
  Tick := Tick + 1;
  IF Tick = 1 THEN
    FOR i := 0 TO 15 DO
      Tracks[i].Start := i * 220; Tracks[i].Finish := (i * 310 + 500) MOD 3600; Tracks[i].Lag := i MOD 4;
    END_FOR;
  END_IF;
  Speed := 20 + DINT_TO_INT((Tick / 500) MOD 30);
  Angle := (Angle + Speed) MOD 3600;
  Previous := Outputs; Outputs := 16#0000;
  FOR i := 0 TO 15 DO
    Ahead := (Angle + Speed * Tracks[i].Lag) MOD 3600;
    IF Tracks[i].Start <= Tracks[i].Finish THEN
      Active := Ahead >= Tracks[i].Start AND Ahead < Tracks[i].Finish;
    ELSE
      Active := Ahead >= Tracks[i].Start OR Ahead < Tracks[i].Finish;
    END_IF;
    IF Active THEN
      Mask := SHL(WORD#1, i);
      Outputs := Outputs OR Mask;
      IF (Previous AND Mask) = 16#0000 THEN Tracks[i].Strokes := Tracks[i].Strokes + 1; END_IF;
    END_IF;
  END_FOR;
  Check := Tracks[3].Strokes + Tracks[14].Strokes;
END_PROGRAM
