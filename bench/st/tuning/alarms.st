(* Scales 64 analogue channels, and supervises each with hysteresis, a delay and an event log. *)
TYPE
  Channel : STRUCT
    Raw : INT; Value : REAL; Limit1 : REAL; Limit2 : REAL; Delay : INT; Active : BOOL; Seen : BOOL;
  END_STRUCT;
  LogEntry : STRUCT Source : INT; Stamp : DINT; Coming : BOOL; END_STRUCT;
END_TYPE

FUNCTION Scale : REAL
VAR_INPUT Raw : INT; Low, High : REAL; END_VAR
  Scale := Low + INT_TO_REAL(LIMIT(0, Raw, 27648)) * (High - Low) / 27648.0;
END_FUNCTION

PROGRAM Main
VAR
  Tick, Check, Events : DINT; i, Next, Standing : INT; Beyond : BOOL;
  Channels : ARRAY[1..64] OF Channel; Journal : ARRAY[0..99] OF LogEntry;
END_VAR
  Tick := Tick + 1;
  Standing := 0;
  FOR i := 1 TO 64 DO
    IF Tick = 1 THEN Channels[i].Limit1 := 10.0; Channels[i].Limit2 := 140.0; END_IF;
    Channels[i].Raw := (Channels[i].Raw + i) MOD 28000;
    Channels[i].Value := Scale(Channels[i].Raw, 0.0, 150.0);
    IF Channels[i].Active THEN
      Beyond := Channels[i].Value < Channels[i].Limit1 + 2.0 OR Channels[i].Value > Channels[i].Limit2 - 2.0;
    ELSE
      Beyond := Channels[i].Value < Channels[i].Limit1 OR Channels[i].Value > Channels[i].Limit2;
    END_IF;
    IF Beyond = Channels[i].Active THEN
      Channels[i].Delay := 0;
    ELSE
      Channels[i].Delay := Channels[i].Delay + 1;
    END_IF;
    IF Channels[i].Delay > 5 THEN
      Channels[i].Active := Beyond; Channels[i].Seen := FALSE;
      Journal[Next].Source := i; Journal[Next].Stamp := Tick; Journal[Next].Coming := Beyond;
      Next := (Next + 1) MOD 100; Events := Events + 1;
    END_IF;
    IF Channels[i].Active AND NOT Channels[i].Seen THEN Standing := Standing + 1; END_IF;
  END_FOR;
  Check := Events / 100;
END_PROGRAM
