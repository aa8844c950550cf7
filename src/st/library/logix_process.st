FUNCTION LOGIX__MSG
  // The bits of FLAGS are EW (2), ER (4), DN (5), ST (6), EN (7) and TO (8).
  VAR_IN_OUT M : MESSAGE; END_VAR
  VAR_INPUT Rung : BOOL; END_VAR
  IF M.FLAGS.2 OR M.FLAGS.6 THEN
    M.FLAGS.7 := M.FLAGS.7 OR Rung;
  ELSIF NOT Rung THEN
    M.FLAGS.7 := FALSE;
  ELSIF NOT M.FLAGS.7 THEN
    M.FLAGS := (M.FLAGS AND 16#0200) OR 16#0084;
  END_IF;
END_FUNCTION

FUNCTION LOGIX__MSG_ENDS : BOOL
  // Gives TRUE when the message's data is to be moved.
  VAR_IN_OUT M : MESSAGE; END_VAR
  VAR_INPUT Connected : BOOL; END_VAR
  VAR Now : LINT; END_VAR
  Now := LTIME_TO_LINT(LTIME()) / 1000;
  IF M.FLAGS.2 THEN
    M.FLAGS.2 := FALSE;
    M.FLAGS.6 := TRUE;
    M.__Since := Now;
  END_IF;
  IF NOT M.FLAGS.6 THEN RETURN; END_IF;
  LOGIX__MSG_ENDS := Connected AND NOT M.FLAGS.8;
  M.FLAGS.5 := LOGIX__MSG_ENDS;
  M.FLAGS.4 := NOT LOGIX__MSG_ENDS AND (M.FLAGS.8 OR Now - M.__Since >= M.UnconnectedTimeout);
  IF M.FLAGS.4 OR M.FLAGS.5 THEN
    M.FLAGS.6 := FALSE;
    M.ERR := SEL(M.FLAGS.4, 0, 1);
    M.EXERR := SEL(M.FLAGS.4, 0, 16#0204);
  END_IF;
END_FUNCTION

FUNCTION LOGIX__SCL
  VAR_IN_OUT S : SCALE; END_VAR
  VAR Raw : REAL; END_VAR
  S.MaxAlarm := S.In > S.InRawMax;
  S.MinAlarm := S.In < S.InRawMin;
  S.InRawRangeInv := S.InRawMin >= S.InRawMax;
  S.InstructFault := S.InRawRangeInv;
  S.Status := SEL(S.InstructFault, 0, 3);
  IF S.InstructFault THEN RETURN; END_IF;
  Raw := SEL(S.Limiting, S.In, LIMIT(S.InRawMin, S.In, S.InRawMax));
  S.Out := (Raw - S.InRawMin) * ((S.InEUMax - S.InEUMin) / (S.InRawMax - S.InRawMin)) + S.InEUMin;
END_FUNCTION

FUNCTION LOGIX__LDLG
  // (1 + Lead s) / (1 + Lag s) by the bilinear rule. Rate is in microseconds, and 0 outside a
  // periodic task.
  VAR_IN_OUT F : LEAD_LAG; END_VAR
  VAR_INPUT Rate : DINT; END_VAR
  VAR Now, Step : DINT; I, Lead, Lag, Sum : REAL; END_VAR
  Now := SEL(F.TimingMode = 2, TO_DINT(LTIME_TO_LINT(LTIME()) / 1000000), F.RTSTimeStamp);
  Step := SEL(F.__Ran, 0, Now - F.__Time);
  IF F.TimingMode = 2 THEN Step := SEL(F.__Ran, F.RTSTime, Step AND 32767); END_IF;
  F.__Time := Now;
  F.DeltaT := TO_REAL(Step) * 0.001;
  IF F.TimingMode = 0 AND Rate > 0 THEN F.DeltaT := TO_REAL(Rate) / 1000000.0; END_IF;
  IF F.TimingMode = 1 THEN F.DeltaT := F.OversampleDT; END_IF;
  F.TimingModeInv := F.TimingMode < 0 OR F.TimingMode > 2;
  F.RTSTimeInv := F.TimingMode = 2 AND (F.RTSTime < 1 OR F.RTSTime > 32767);
  F.RTSTimeStampInv := F.TimingMode = 2 AND (Now < 0 OR Now > 32767);
  F.RTSMissed := F.TimingMode = 2 AND Step > 0 AND ABS(Step - F.RTSTime) > 1;
  F.DeltaTInv := NOT (F.DeltaT >= 0.0 AND F.DeltaT <= 4194.303);
  F.LeadInv := F.Lead < 0.0;
  F.LagInv := F.Lag < F.DeltaT / 2.0;
  F.Status := 0;
  F.Status.1 := F.LeadInv;
  F.Status.2 := F.LagInv;
  F.Status.27 := F.TimingModeInv;
  F.Status.28 := F.RTSMissed;
  F.Status.29 := F.RTSTimeInv;
  F.Status.30 := F.RTSTimeStampInv;
  F.Status.31 := F.DeltaTInv;
  F.InstructFault := F.Status <> 0;
  F.Status.0 := F.InstructFault;
  I := F.In * F.Gain + F.Bias;
  IF F.Initialize OR NOT F.__Ran OR NOT IS_VALID(F.__Out) THEN
    F.__Out := I;
  ELSIF F.DeltaT = 0.0 OR F.DeltaTInv OR F.TimingModeInv OR F.RTSTimeInv OR F.RTSTimeStampInv THEN
    RETURN;
  ELSE
    Lead := 2.0 * MAX(F.Lead, 0.0);
    Lag := MAX(2.0 * F.Lag, F.DeltaT);
    Sum := Lag + F.DeltaT;
    F.__Out := (F.DeltaT + Lead) / Sum * I + (F.DeltaT - Lead) / Sum * F.__In
               - (F.DeltaT - Lag) / Sum * F.__Out;
  END_IF;
  F.__Ran := TRUE;
  F.__In := I;
  F.Out := F.__Out;
END_FUNCTION

FUNCTION LOGIX__RMPS_CHECK
  VAR_IN_OUT R : RAMP_SOAK; END_VAR
  VAR_INPUT Room : DINT; END_VAR
  R.PVFaulted := R.PVFault;
  R.NumberOfSegsInv := R.NumberOfSegs < 1 OR R.NumberOfSegs > Room;
  R.RampDeadbandInv := R.RampDeadband < 0.0;
  R.SoakDeadbandInv := R.SoakDeadband < 0.0;
  R.CurrSegProgInv := R.CurrentSegProg < 0 OR R.CurrentSegProg >= R.NumberOfSegs;
  R.SoakTimeProgInv := R.SoakTimeProg < 0.0;
  R.CurrSegOperInv := R.CurrentSegOper < 0 OR R.CurrentSegOper >= R.NumberOfSegs;
  R.SoakTimeOperInv := R.SoakTimeOper < 0.0;
  R.Status := 0;
  R.Status.1 := R.PVFaulted;
  R.Status.2 := R.NumberOfSegsInv;
  R.Status.3 := R.RampDeadbandInv;
  R.Status.4 := R.SoakDeadbandInv;
  R.Status.5 := R.CurrSegProgInv;
  R.Status.6 := R.SoakTimeProgInv;
  R.Status.7 := R.CurrSegOperInv;
  R.Status.8 := R.SoakTimeOperInv;
  R.Status.9 := R.RampValueInv;
  R.Status.10 := R.SoakTimeInv;
  R.InstructFault := R.Status <> 0;
  R.Status.0 := R.InstructFault;
END_FUNCTION

FUNCTION LOGIX__RMPS_MODE
  // A profile that cannot go on falls to Program Hold or Operator Manual.
  VAR_IN_OUT R : RAMP_SOAK; END_VAR
  VAR_INPUT Halts : BOOL; END_VAR
  IF R.ProgOperReq OR R.ProgProgReq THEN
    R.ProgOper := NOT R.ProgOperReq;
  ELSIF R.OperOperReq OR R.OperProgReq THEN
    R.ProgOper := NOT R.OperOperReq;
  END_IF;
  IF R.ProgOper AND (R.ProgHoldReq OR R.ProgManualReq OR R.ProgAutoReq) THEN
    R.Hold := R.ProgHoldReq;
    R.Auto := NOT (R.ProgHoldReq OR R.ProgManualReq);
  ELSIF NOT R.ProgOper AND (R.OperManualReq OR R.OperAutoReq) THEN
    R.Auto := NOT R.OperManualReq;
  END_IF;
  R.Hold := R.ProgOper AND (R.Hold OR (R.Auto AND Halts));
  R.Auto := R.Auto AND NOT Halts;
  R.Manual := NOT (R.Auto OR R.Hold);
END_FUNCTION

FUNCTION LOGIX__RMPS_STEP : BOOL
  // One step of a segment, which gives TRUE at its end. The sums are kept in LREAL, since a REAL
  // would lose a short step of a long ramp.
  VAR_IN_OUT R : RAMP_SOAK; END_VAR
  VAR_INPUT Ramp, Goal, Minutes : LREAL; END_VAR
  VAR Step : LREAL; END_VAR
  IF R.__Out <> Goal THEN
    R.GuarRampOn := R.GuarRamp AND ABS(R.Out - R.PV) > MAX(R.RampDeadband, 0.0);
    IF R.GuarRampOn THEN RETURN; END_IF;
    IF NOT R.TimeRate THEN
      Step := Ramp * Minutes;
    ELSIF Ramp > 0.0 AND Goal <> R.__Start THEN
      Step := ABS(Goal - R.__Start) / Ramp * Minutes;
    ELSE
      Step := ABS(Goal - R.__Out);
    END_IF;
    R.__Out := SEL(Step < ABS(Goal - R.__Out), Goal, R.__Out + SEL(Goal > R.__Out, -Step, Step));
    RETURN;
  END_IF;
  R.GuarSoakOn := R.GuarSoak AND ABS(R.Out - R.PV) > MAX(R.SoakDeadband, 0.0);
  IF R.GuarSoakOn THEN RETURN; END_IF;
  R.__Left := MAX(R.__Left - Minutes, 0.0);
  LOGIX__RMPS_STEP := R.__Left = 0.0;
END_FUNCTION

FUNCTION LOGIX__RMPS
  VAR_IN_OUT R : RAMP_SOAK; Ramps, Goals, Soaks : ARRAY[*] OF REAL; END_VAR
  VAR Now, Room, Segment : DINT; Minutes, Valid, Start : LREAL; Halts, IsKnown : BOOL; END_VAR
  Now := TO_DINT(LTIME_TO_LINT(LTIME()) / 1000000);
  Minutes := SEL(R.__Ran, 0.0, TO_LREAL(Now - R.__Time) / 60000.0);
  R.__Time := Now;
  IF NOT R.__Ran THEN
    R.OperProgReq := FALSE; R.OperOperReq := FALSE; R.OperAutoReq := FALSE;
    R.OperManualReq := FALSE;
    IF R.ProgValueReset THEN
      R.ProgProgReq := FALSE; R.ProgOperReq := FALSE; R.ProgAutoReq := FALSE;
      R.ProgManualReq := FALSE; R.ProgHoldReq := FALSE;
    END_IF;
    IF IS_VALID(R.Out) THEN R.__Out := R.Out; END_IF;
    R.__Start := R.__Out; R.__Left := R.SoakTimeLeft;
  END_IF;
  IF NOT (R.Auto OR R.Manual OR R.Hold) THEN  // Only a tag that has never run has no mode.
    R.ProgOper := FALSE; R.CurrentSeg := 0;
    IF Soaks[0] >= 0.0 THEN
      R.SoakTimeProg := Soaks[0]; R.SoakTimeOper := Soaks[0]; R.__Left := Soaks[0];
    END_IF;
  END_IF;
  Valid := R.__Out;
  Start := R.__Start;
  IF R.Initialize AND NOT (R.Auto OR R.Hold) THEN
    R.CurrentSegProg := 0; R.CurrentSegOper := 0;
    R.SoakTimeProg := Soaks[0]; R.SoakTimeOper := Soaks[0];
    R.CurrentSeg := 0; R.__Left := Soaks[0]; R.__Ended := FALSE;
  END_IF;
  R.Initialize := FALSE;
  Room := TO_DINT(MIN(UPPER_BOUND(Ramps, 1), UPPER_BOUND(Goals, 1), UPPER_BOUND(Soaks, 1))) + 1;
  IsKnown := R.CurrentSeg >= 0 AND R.CurrentSeg < MIN(Room, R.NumberOfSegs);
  R.RampValueInv := IsKnown AND_THEN NOT (Ramps[R.CurrentSeg] >= 0.0);
  R.SoakTimeInv := IsKnown AND_THEN NOT (Soaks[R.CurrentSeg] >= 0.0);
  LOGIX__RMPS_CHECK(R, Room);
  Halts := R.PVFault OR R.NumberOfSegsInv OR R.RampValueInv OR R.SoakTimeInv OR NOT IsKnown OR
           (R.__Ended AND NOT R.CyclicSingle) OR (R.ManHoldAftInit AND NOT R.__Ran);
  R.__Ran := TRUE;
  LOGIX__RMPS_MODE(R, Halts);
  R.GuarRampOn := FALSE;
  R.GuarSoakOn := FALSE;
  IF R.Manual THEN
    Segment := SEL(R.ProgOper, R.CurrentSegOper, R.CurrentSegProg);
    IF Segment >= 0 AND Segment < MIN(Room, R.NumberOfSegs) THEN R.CurrentSeg := Segment; END_IF;
    R.__Out := SEL(R.ProgOper, R.OutOper, R.OutProg);
    R.__Start := R.__Out;
    R.__Left := MAX(SEL(R.ProgOper, R.SoakTimeOper, R.SoakTimeProg), 0.0);
    R.__Ended := FALSE;
  ELSIF R.Auto AND_THEN LOGIX__RMPS_STEP(R, Ramps[R.CurrentSeg], Goals[R.CurrentSeg], Minutes) THEN
    R.__Ended := R.CurrentSeg + 1 >= R.NumberOfSegs AND NOT R.CyclicSingle;
    IF R.__Ended THEN
      LOGIX__RMPS_MODE(R, TRUE);
    ELSE
      R.CurrentSeg := (R.CurrentSeg + 1) MOD R.NumberOfSegs;
      R.__Start := R.__Out;
      R.__Left := MAX(Soaks[R.CurrentSeg], 0.0);
    END_IF;
  END_IF;
  R.Out := TO_REAL(R.__Out);
  IF NOT IS_VALID(R.Out) THEN R.__Out := Valid; R.__Start := Start; END_IF;
  R.SoakTimeLeft := TO_REAL(R.__Left);
  // The inputs that are not in charge follow, so that a change of mode makes no bump.
  IF R.ProgOper OR NOT R.Manual OR R.__Ended THEN
    R.OutOper := TO_REAL(R.__Out);
    R.CurrentSegOper := R.CurrentSeg; R.SoakTimeOper := R.SoakTimeLeft;
  END_IF;
  IF R.ProgValueReset THEN
    IF NOT (R.ProgOper AND R.Manual) THEN
      R.OutProg := TO_REAL(R.__Out);
      R.CurrentSegProg := R.CurrentSeg; R.SoakTimeProg := R.SoakTimeLeft;
    END_IF;
    R.ProgProgReq := FALSE; R.ProgOperReq := FALSE; R.ProgAutoReq := FALSE;
    R.ProgManualReq := FALSE; R.ProgHoldReq := FALSE;
  END_IF;
  R.OperProgReq := FALSE; R.OperOperReq := FALSE; R.OperAutoReq := FALSE;
  R.OperManualReq := FALSE;
END_FUNCTION
