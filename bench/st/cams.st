// 32 drives follow one shaft by a cam of 64 points. Each has the blocks that a machine would call.
// The drives are played by the program: each is enabled as asked, and is at its last target.
FUNCTION_BLOCK Follower
  VAR_IN_OUT Shaft, Axis : AXIS_REF; Table : MC_CAM_REF; END_VAR
  VAR_INPUT Offset : LREAL; END_VAR
  VAR_OUTPUT InSync : BOOL; END_VAR
  VAR Power : MC_Power; Reset : MC_Reset; Stop : MC_Stop; Select : MC_CamTableSelect; Cam : MC_CamIn; END_VAR
  Power(Axis := Axis, Enable := TRUE);
  Reset(Axis := Axis);
  Stop(Axis := Axis);
  Select(Master := Shaft, Slave := Axis, CamTable := Table, Execute := Power.Status);
  Cam(Master := Shaft, Slave := Axis, Execute := Select.Done, CamTableID := Select.CamTableID,
      MasterOffset := Offset, StartMode := mcRelative);
  InSync := Cam.InSync;
END_FUNCTION_BLOCK

TYPE Telegram : STRUCT Status : WORD; Position : DINT; END_STRUCT END_TYPE

PROGRAM Cams
  VAR
    // The axes that are in sync with a turning shaft, which must be 32.
    Check : DINT;
    Shaft : AXIS_REF_VIRTUAL := (Modulo := 360.0, Acceleration := 500.0, Deceleration := 500.0);
    Axes : ARRAY[0..31] OF AXIS_REF := [32((CountsPerUnit := 1000.0, MaxVelocity := 5000.0, MaxLag := 100.0))];
    Followers : ARRAY[0..31] OF Follower;
    Table : MC_CAM_REF;
    Power : MC_Power;
    Turn : MC_MoveVelocity;
    Inputs AT %IB0 : ARRAY[0..31] OF Telegram;
    i : INT;
  END_VAR
  IF Table.Count = 0 THEN
    Table.Count := 64;
    FOR i := 1 TO 64 DO
      Table.Points[i].Master := (i - 1) * 360.0 / 63.0;
      Table.Points[i].Slave := 50.0 * SIN((i - 1) * 8.0 * ATAN(1.0) / 63.0);
    END_FOR;
  END_IF;
  Check := 0;
  FOR i := 0 TO 31 DO
    Followers[i](Shaft := Shaft, Axis := Axes[i], Table := Table, Offset := i * 11.0);
    IF Followers[i].InSync THEN Check := Check + 1; END_IF;
    Inputs[i].Position := Axes[i].Drive.TargetPosition;
    CASE Axes[i].Drive.ControlWord OF
      16#06: Inputs[i].Status := 16#21;
      16#07: Inputs[i].Status := 16#23;
      16#0F: Inputs[i].Status := 16#27;
    ELSE
      Inputs[i].Status := 16#40;
    END_CASE;
  END_FOR;
  Power(Axis := Shaft, Enable := TRUE);
  Turn(Axis := Shaft, Execute := Check = 32, Velocity := 173.0);
  IF NOT Turn.InVelocity THEN Check := -Check; END_IF;
END_PROGRAM

VAR_CONFIG
  Cams.Axes[0].Drive.ControlWord AT %QW0 : WORD; Cams.Axes[0].Drive.TargetPosition AT %QD4 : DINT;
  Cams.Axes[0].Drive.StatusWord AT %IW0 : WORD; Cams.Axes[0].Drive.Position AT %ID4 : DINT;
  Cams.Axes[1].Drive.ControlWord AT %QW8 : WORD; Cams.Axes[1].Drive.TargetPosition AT %QD12 : DINT;
  Cams.Axes[1].Drive.StatusWord AT %IW8 : WORD; Cams.Axes[1].Drive.Position AT %ID12 : DINT;
  Cams.Axes[2].Drive.ControlWord AT %QW16 : WORD; Cams.Axes[2].Drive.TargetPosition AT %QD20 : DINT;
  Cams.Axes[2].Drive.StatusWord AT %IW16 : WORD; Cams.Axes[2].Drive.Position AT %ID20 : DINT;
  Cams.Axes[3].Drive.ControlWord AT %QW24 : WORD; Cams.Axes[3].Drive.TargetPosition AT %QD28 : DINT;
  Cams.Axes[3].Drive.StatusWord AT %IW24 : WORD; Cams.Axes[3].Drive.Position AT %ID28 : DINT;
  Cams.Axes[4].Drive.ControlWord AT %QW32 : WORD; Cams.Axes[4].Drive.TargetPosition AT %QD36 : DINT;
  Cams.Axes[4].Drive.StatusWord AT %IW32 : WORD; Cams.Axes[4].Drive.Position AT %ID36 : DINT;
  Cams.Axes[5].Drive.ControlWord AT %QW40 : WORD; Cams.Axes[5].Drive.TargetPosition AT %QD44 : DINT;
  Cams.Axes[5].Drive.StatusWord AT %IW40 : WORD; Cams.Axes[5].Drive.Position AT %ID44 : DINT;
  Cams.Axes[6].Drive.ControlWord AT %QW48 : WORD; Cams.Axes[6].Drive.TargetPosition AT %QD52 : DINT;
  Cams.Axes[6].Drive.StatusWord AT %IW48 : WORD; Cams.Axes[6].Drive.Position AT %ID52 : DINT;
  Cams.Axes[7].Drive.ControlWord AT %QW56 : WORD; Cams.Axes[7].Drive.TargetPosition AT %QD60 : DINT;
  Cams.Axes[7].Drive.StatusWord AT %IW56 : WORD; Cams.Axes[7].Drive.Position AT %ID60 : DINT;
  Cams.Axes[8].Drive.ControlWord AT %QW64 : WORD; Cams.Axes[8].Drive.TargetPosition AT %QD68 : DINT;
  Cams.Axes[8].Drive.StatusWord AT %IW64 : WORD; Cams.Axes[8].Drive.Position AT %ID68 : DINT;
  Cams.Axes[9].Drive.ControlWord AT %QW72 : WORD; Cams.Axes[9].Drive.TargetPosition AT %QD76 : DINT;
  Cams.Axes[9].Drive.StatusWord AT %IW72 : WORD; Cams.Axes[9].Drive.Position AT %ID76 : DINT;
  Cams.Axes[10].Drive.ControlWord AT %QW80 : WORD; Cams.Axes[10].Drive.TargetPosition AT %QD84 : DINT;
  Cams.Axes[10].Drive.StatusWord AT %IW80 : WORD; Cams.Axes[10].Drive.Position AT %ID84 : DINT;
  Cams.Axes[11].Drive.ControlWord AT %QW88 : WORD; Cams.Axes[11].Drive.TargetPosition AT %QD92 : DINT;
  Cams.Axes[11].Drive.StatusWord AT %IW88 : WORD; Cams.Axes[11].Drive.Position AT %ID92 : DINT;
  Cams.Axes[12].Drive.ControlWord AT %QW96 : WORD; Cams.Axes[12].Drive.TargetPosition AT %QD100 : DINT;
  Cams.Axes[12].Drive.StatusWord AT %IW96 : WORD; Cams.Axes[12].Drive.Position AT %ID100 : DINT;
  Cams.Axes[13].Drive.ControlWord AT %QW104 : WORD; Cams.Axes[13].Drive.TargetPosition AT %QD108 : DINT;
  Cams.Axes[13].Drive.StatusWord AT %IW104 : WORD; Cams.Axes[13].Drive.Position AT %ID108 : DINT;
  Cams.Axes[14].Drive.ControlWord AT %QW112 : WORD; Cams.Axes[14].Drive.TargetPosition AT %QD116 : DINT;
  Cams.Axes[14].Drive.StatusWord AT %IW112 : WORD; Cams.Axes[14].Drive.Position AT %ID116 : DINT;
  Cams.Axes[15].Drive.ControlWord AT %QW120 : WORD; Cams.Axes[15].Drive.TargetPosition AT %QD124 : DINT;
  Cams.Axes[15].Drive.StatusWord AT %IW120 : WORD; Cams.Axes[15].Drive.Position AT %ID124 : DINT;
  Cams.Axes[16].Drive.ControlWord AT %QW128 : WORD; Cams.Axes[16].Drive.TargetPosition AT %QD132 : DINT;
  Cams.Axes[16].Drive.StatusWord AT %IW128 : WORD; Cams.Axes[16].Drive.Position AT %ID132 : DINT;
  Cams.Axes[17].Drive.ControlWord AT %QW136 : WORD; Cams.Axes[17].Drive.TargetPosition AT %QD140 : DINT;
  Cams.Axes[17].Drive.StatusWord AT %IW136 : WORD; Cams.Axes[17].Drive.Position AT %ID140 : DINT;
  Cams.Axes[18].Drive.ControlWord AT %QW144 : WORD; Cams.Axes[18].Drive.TargetPosition AT %QD148 : DINT;
  Cams.Axes[18].Drive.StatusWord AT %IW144 : WORD; Cams.Axes[18].Drive.Position AT %ID148 : DINT;
  Cams.Axes[19].Drive.ControlWord AT %QW152 : WORD; Cams.Axes[19].Drive.TargetPosition AT %QD156 : DINT;
  Cams.Axes[19].Drive.StatusWord AT %IW152 : WORD; Cams.Axes[19].Drive.Position AT %ID156 : DINT;
  Cams.Axes[20].Drive.ControlWord AT %QW160 : WORD; Cams.Axes[20].Drive.TargetPosition AT %QD164 : DINT;
  Cams.Axes[20].Drive.StatusWord AT %IW160 : WORD; Cams.Axes[20].Drive.Position AT %ID164 : DINT;
  Cams.Axes[21].Drive.ControlWord AT %QW168 : WORD; Cams.Axes[21].Drive.TargetPosition AT %QD172 : DINT;
  Cams.Axes[21].Drive.StatusWord AT %IW168 : WORD; Cams.Axes[21].Drive.Position AT %ID172 : DINT;
  Cams.Axes[22].Drive.ControlWord AT %QW176 : WORD; Cams.Axes[22].Drive.TargetPosition AT %QD180 : DINT;
  Cams.Axes[22].Drive.StatusWord AT %IW176 : WORD; Cams.Axes[22].Drive.Position AT %ID180 : DINT;
  Cams.Axes[23].Drive.ControlWord AT %QW184 : WORD; Cams.Axes[23].Drive.TargetPosition AT %QD188 : DINT;
  Cams.Axes[23].Drive.StatusWord AT %IW184 : WORD; Cams.Axes[23].Drive.Position AT %ID188 : DINT;
  Cams.Axes[24].Drive.ControlWord AT %QW192 : WORD; Cams.Axes[24].Drive.TargetPosition AT %QD196 : DINT;
  Cams.Axes[24].Drive.StatusWord AT %IW192 : WORD; Cams.Axes[24].Drive.Position AT %ID196 : DINT;
  Cams.Axes[25].Drive.ControlWord AT %QW200 : WORD; Cams.Axes[25].Drive.TargetPosition AT %QD204 : DINT;
  Cams.Axes[25].Drive.StatusWord AT %IW200 : WORD; Cams.Axes[25].Drive.Position AT %ID204 : DINT;
  Cams.Axes[26].Drive.ControlWord AT %QW208 : WORD; Cams.Axes[26].Drive.TargetPosition AT %QD212 : DINT;
  Cams.Axes[26].Drive.StatusWord AT %IW208 : WORD; Cams.Axes[26].Drive.Position AT %ID212 : DINT;
  Cams.Axes[27].Drive.ControlWord AT %QW216 : WORD; Cams.Axes[27].Drive.TargetPosition AT %QD220 : DINT;
  Cams.Axes[27].Drive.StatusWord AT %IW216 : WORD; Cams.Axes[27].Drive.Position AT %ID220 : DINT;
  Cams.Axes[28].Drive.ControlWord AT %QW224 : WORD; Cams.Axes[28].Drive.TargetPosition AT %QD228 : DINT;
  Cams.Axes[28].Drive.StatusWord AT %IW224 : WORD; Cams.Axes[28].Drive.Position AT %ID228 : DINT;
  Cams.Axes[29].Drive.ControlWord AT %QW232 : WORD; Cams.Axes[29].Drive.TargetPosition AT %QD236 : DINT;
  Cams.Axes[29].Drive.StatusWord AT %IW232 : WORD; Cams.Axes[29].Drive.Position AT %ID236 : DINT;
  Cams.Axes[30].Drive.ControlWord AT %QW240 : WORD; Cams.Axes[30].Drive.TargetPosition AT %QD244 : DINT;
  Cams.Axes[30].Drive.StatusWord AT %IW240 : WORD; Cams.Axes[30].Drive.Position AT %ID244 : DINT;
  Cams.Axes[31].Drive.ControlWord AT %QW248 : WORD; Cams.Axes[31].Drive.TargetPosition AT %QD252 : DINT;
  Cams.Axes[31].Drive.StatusWord AT %IW248 : WORD; Cams.Axes[31].Drive.Position AT %ID252 : DINT;
END_VAR
