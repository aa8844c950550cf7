// Four axes, each with every block. Tests set the blocks' inputs.
FUNCTION_BLOCK Unit
  VAR_IN_OUT Axis, Master : AXIS_REF; END_VAR
  VAR
    Power : MC_Power := (Enable := TRUE);
    Reset : MC_Reset; Home : MC_Home; Stop, Stop2 : MC_Stop; Halt : MC_Halt; Jog : MC_Jog;
    Move, Move2 : MC_MoveAbsolute; Shift : MC_MoveRelative; Turn : MC_MoveVelocity;
    Define : MC_SetPosition; Slow : MC_SetOverride;
    Status : MC_ReadStatus; Fault : MC_ReadAxisError;
    Place : MC_ReadActualPosition; Speed : MC_ReadActualVelocity;
    Gear : MC_GearIn; Ungear : MC_GearOut;
    Table : MC_CAM_REF; Select : MC_CamTableSelect; Cam : MC_CamIn; Uncam : MC_CamOut;
    Trigger : MC_TRIGGER_REF; Probe : MC_TouchProbe; Unprobe : MC_AbortTrigger;
    Switches : MC_CAMSWITCH_REF; Outputs : MC_OUTPUT_REF; Tracks : MC_TRACK_REF;
    Switch : MC_DigitalCamSwitch;
  END_VAR
  Power(Axis := Axis); Reset(Axis := Axis); Home(Axis := Axis); Define(Axis := Axis);
  Slow(Axis := Axis); Move(Axis := Axis); Move2(Axis := Axis); Shift(Axis := Axis);
  Turn(Axis := Axis); Jog(Axis := Axis); Halt(Axis := Axis); Stop(Axis := Axis); Stop2(Axis := Axis);
  Gear(Master := Master, Slave := Axis); Ungear(Slave := Axis);
  Select(Master := Master, Slave := Axis, CamTable := Table);
  Cam(Master := Master, Slave := Axis, CamTableID := Select.CamTableID); Uncam(Slave := Axis);
  Unprobe(Axis := Axis, TriggerInput := Trigger); Probe(Axis := Axis, TriggerInput := Trigger);
  Switch(Axis := Axis, Switches := Switches, Outputs := Outputs, TrackOptions := Tracks);
  Status(Axis := Axis); Fault(Axis := Axis); Place(Axis := Axis); Speed(Axis := Axis);
END_FUNCTION_BLOCK

// Slaves come before their masters.
PROGRAM Rig
  VAR
    D, W : AXIS_REF := (CountsPerUnit := 1000.0);
    X, M : AXIS_REF_VIRTUAL;
    OfD, OfW, OfX, OfM : Unit;
  END_VAR
  OfW(Axis := W, Master := D);
  OfD(Axis := D, Master := X);
  OfX(Axis := X, Master := M);
  OfM(Axis := M, Master := D);
END_PROGRAM

VAR_CONFIG
  Rig.D.Drive.ControlWord AT %QW0 : WORD;
  Rig.D.Drive.Mode AT %QB2 : SINT;
  Rig.D.Drive.TargetPosition AT %QD4 : DINT;
  Rig.D.Drive.ProbeFunction AT %QW8 : WORD;
  Rig.D.Drive.StatusWord AT %IW0 : WORD;
  Rig.D.Drive.ModeDisplay AT %IB2 : SINT;
  Rig.D.Drive.Position AT %ID4 : DINT;
  Rig.D.Drive.ProbeStatus AT %IW8 : WORD;
  Rig.D.Drive.ProbeRising AT %ID12 : DINT;
  Rig.W.Drive.ControlWord AT %QW16 : WORD;
  Rig.W.Drive.Mode AT %QB18 : SINT;
  Rig.W.Drive.TargetVelocity AT %QD20 : DINT;
  Rig.W.Drive.StatusWord AT %IW16 : WORD;
  Rig.W.Drive.ModeDisplay AT %IB18 : SINT;
  Rig.W.Drive.Position AT %ID20 : DINT;
END_VAR
