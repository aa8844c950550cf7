// A rotary filler. One virtual shaft turns once for each turn of the carousel, which has 24 valves.
// Two starwheels of 8 pockets and a capper of 6 heads follow it by gears. The cap feeder follows
// the capper by a cam, and places one cap for each head. All angles are in degrees.

// Powers, resets and homes one axis.
FUNCTION_BLOCK Station
  VAR_INPUT Clear, MayHome : BOOL; END_VAR
  VAR_OUTPUT IsReady, HasFailed : BOOL; END_VAR
  VAR_IN_OUT Axis : AXIS_REF; END_VAR
  VAR Power : MC_Power; Reset : MC_Reset; Home : MC_Home; Halt : MC_Halt; END_VAR
  Power(Axis := Axis, Enable := TRUE);
  Reset(Axis := Axis, Execute := Clear);
  // A slave that is still coupled comes to rest first.
  Halt(Axis := Axis, Execute := MayHome AND Axis.State = mcSynchronizedMotion);
  Home(Axis := Axis, Execute := MayHome AND (Home.Busy OR Home.Done OR Axis.State = mcStandstill),
       Position := 0.0);
  IsReady := Home.Done;
  HasFailed := Axis.State = mcErrorStop;
END_FUNCTION_BLOCK

TYPE Phase : (Idle, Clearing, Homing, Coupling, Producing, Stopping); END_TYPE

PROGRAM Filler
  VAR RETAIN
    // A rising edge starts the machine. A real one would begin with FALSE.
    Start : BOOL := TRUE;
    // It is retained, so that a restart is no edge.
    Started : R_TRIG;
    BottlesPerHour : LREAL := 36000.0;
    Bottles : DINT;
  END_VAR
  VAR
    Now : Phase;
    Faults : DINT;
    Shaft : AXIS_REF_VIRTUAL := (Modulo := 360.0, Acceleration := 150.0, Deceleration := 300.0, Jerk := 1500.0);
    Carousel : AXIS_REF := (Modulo := 360.0, CountsPerUnit := 1048576.0 / 360.0, Acceleration := 600.0, Deceleration := 600.0);
    Infeed, Outfeed : AXIS_REF := (Modulo := 360.0, CountsPerUnit := 524288.0 / 360.0, Acceleration := 1800.0, Deceleration := 1800.0);
    Capper : AXIS_REF := (Modulo := 360.0, CountsPerUnit := 262144.0 / 360.0, Acceleration := 2400.0, Deceleration := 2400.0);
    // In millimetres.
    CapFeeder : AXIS_REF := (CountsPerUnit := 100.0, MaxVelocity := 4000.0, Acceleration := 50000.0, Deceleration := 50000.0);

    // Out by 40 mm, a dwell while the head takes the cap, back, and a rest.
    Stroke : MC_CAM_REF := (Count := 5, Points := [
      (Master := 0.0, Slave := 0.0), (Master := 22.0, Slave := 40.0), (Master := 30.0, Slave := 40.0),
      (Master := 52.0, Slave := 0.0), (Master := 60.0, Slave := 0.0)]);
    // A valve is open for most of a turn.
    Switches : MC_CAMSWITCH_REF := [(TrackNumber := 1, FirstOnPosition := 45.0, LastOnPosition := 300.0)];
    FirstValve AT %QX3.0 : BOOL;
    Tracks : MC_OUTPUT_REF;
    // A valve takes 20 ms to open.
    Delays : MC_TRACK_REF := [(OnCompensation := -0.02)];

    Stations : ARRAY[1..6] OF Station;
    Gears : ARRAY[1..4] OF MC_GearIn;
    Select : MC_CamTableSelect;
    Cam : MC_CamIn;
    Valves : MC_DigitalCamSwitch;
    Turn : MC_MoveVelocity;
    Halt : MC_Halt;
    Speed : LREAL;
    AllReady, AnyFailed, IsCoupled, Couples : BOOL;
    i : INT;
  END_VAR

  Started(CLK := Start);
  CASE Now OF
    Idle: IF Started.Q THEN Now := Clearing; END_IF;
    Clearing: IF NOT AnyFailed THEN Now := Homing; ELSIF NOT Start THEN Now := Idle; END_IF;
    Homing: IF AllReady THEN Now := Coupling; END_IF;
    Coupling: IF IsCoupled THEN Now := Producing; END_IF;
    Stopping: IF Shaft.SetVelocity = 0.0 THEN Now := Idle; END_IF;
  END_CASE;
  IF Now > Clearing AND Now < Stopping AND (AnyFailed OR NOT Start) THEN
    IF AnyFailed THEN Faults := Faults + 1; END_IF;
    Now := Stopping;
  END_IF;

  FOR i := 1 TO 6 DO
    Stations[i].Clear := Now = Clearing;
    Stations[i].MayHome := Now = Homing;
  END_FOR;
  Stations[1](Axis := Shaft);
  Stations[2](Axis := Carousel);
  Stations[3](Axis := Infeed);
  Stations[4](Axis := Outfeed);
  Stations[5](Axis := Capper);
  Stations[6](Axis := CapFeeder);
  AllReady := TRUE;
  AnyFailed := FALSE;
  FOR i := 1 TO 6 DO
    AllReady := AllReady AND Stations[i].IsReady;
    AnyFailed := AnyFailed OR Stations[i].HasFailed;
  END_FOR;

  Couples := Now = Coupling;
  Gears[1](Master := Shaft, Slave := Carousel, Execute := Couples);
  Gears[2](Master := Shaft, Slave := Infeed, Execute := Couples, RatioNumerator := -24, RatioDenominator := 8);
  Gears[3](Master := Shaft, Slave := Outfeed, Execute := Couples, RatioNumerator := -24, RatioDenominator := 8);
  Gears[4](Master := Shaft, Slave := Capper, Execute := Couples, RatioNumerator := 24, RatioDenominator := 6);
  Select(Master := Capper, Slave := CapFeeder, CamTable := Stroke, Execute := Couples);
  Cam(Master := Capper, Slave := CapFeeder, Execute := Select.Done, CamTableID := Select.CamTableID);
  IsCoupled := Gears[1].InGear AND Gears[2].InGear AND Gears[3].InGear AND Gears[4].InGear AND Cam.InSync;

  // A new speed takes a new edge, so Execute drops for one scan.
  Turn(Axis := Shaft, Execute := Now = Producing AND Speed = BottlesPerHour,
       Velocity := LIMIT(0.0, BottlesPerHour, 48000.0) / 3600.0 * 360.0 / 24.0);
  Speed := BottlesPerHour;
  Halt(Axis := Shaft, Execute := Now = Stopping);

  Valves(Axis := Carousel, Switches := Switches, Outputs := Tracks, TrackOptions := Delays,
         Enable := Now = Producing);
  FirstValve := Tracks[1];
  IF Cam.EndOfProfile THEN Bottles := Bottles + 1; END_IF;
END_PROGRAM
