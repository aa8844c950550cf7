// The objects of a CiA 402 drive, and its states.

FUNCTION_BLOCK MC_DRIVE
  // An input that has no address keeps its initial value.
  VAR NON_RETAIN
    ControlWord AT %Q* : WORD := 2;           // 6040h
    Mode AT %Q* : SINT;                       // 6060h
    TargetPosition AT %Q* : DINT;             // 607Ah
    TargetVelocity AT %Q* : DINT;             // 60FFh
    ProbeFunction AT %Q* : WORD;              // 60B8h
    StatusWord AT %I* : WORD;                 // 6041h
    ModeDisplay AT %I* : SINT := -128;        // 6061h
    Position AT %I* : DINT;                   // 6064h
    ProbeStatus AT %I* : WORD := 16#FFFF;     // 60B9h
    ProbeRising AT %I* : DINT;                // 60BAh
    ProbeFalling AT %I* : DINT;               // 60BBh
    IoStatus AT %I* : BYTE := 1;              // The status byte of its coupler.
    // The inputs that have addresses, by the bits of kOptionalInputs in check/axes.cpp.
    Inputs : BYTE;
  END_VAR

  // An input that a deploy leaves with no address gets its initial value back.
  METHOD Connect
    VAR_INPUT Wired : BYTE; END_VAR
    IF Wired = Inputs THEN RETURN; END_IF;
    Inputs := Wired;
    IF NOT Inputs.0 THEN StatusWord := 0; END_IF;
    IF NOT Inputs.1 THEN ModeDisplay := -128; END_IF;
    IF NOT Inputs.2 THEN IoStatus := 1; END_IF;
  END_METHOD

  METHOD HasProbe : BOOL
    VAR_INPUT Falling : BOOL; END_VAR
    HasProbe := Inputs.3 AND SEL(Falling, Inputs.4, Inputs.5);
  END_METHOD

  METHOD IsEnabled : BOOL
    IsEnabled := (StatusWord AND 16#6F) = 16#27;
  END_METHOD

  // It has been enabled because we asked, and is in the mode that we asked for.
  METHOD Obeys : BOOL
    Obeys := IsEnabled() AND ControlWord = 16#0F AND IsInMode();
  END_METHOD

  METHOD IsInMode : BOOL
    IsInMode := ModeDisplay = Mode OR NOT ShowsMode();
  END_METHOD

  METHOD ShowsMode : BOOL
    ShowsMode := ModeDisplay <> -128;
  END_METHOD

  METHOD Aim
    VAR_INPUT NewMode : SINT; Counts, Velocity : DINT; END_VAR
    Mode := NewMode;
    TargetPosition := Counts;
    TargetVelocity := Velocity;
  END_METHOD

  METHOD Command
    VAR_INPUT Bits : WORD; END_VAR
    ControlWord := Bits;
  END_METHOD

  // One step towards "operation enabled", or only as far as "switched on".
  METHOD Enable
    VAR_INPUT MayOperate : BOOL; END_VAR
    IF (StatusWord AND 16#4F) = 16#40 THEN
      ControlWord := 16#06;
    ELSIF (StatusWord AND 16#6F) = 16#21 THEN
      ControlWord := 16#07;
    ELSIF (StatusWord AND 16#6F) = 16#23 THEN
      ControlWord := SEL(MayOperate AND IsInMode(), 16#07, 16#0F);
    ELSIF (StatusWord AND 16#46F) = 16#407 THEN
      // It has ended a quick stop, and is set to stay in that state.
      ControlWord := 16#00;
    ELSIF NOT Obeys() THEN
      ControlWord := 16#02;
    END_IF;
  END_METHOD

  METHOD Probe
    VAR_INPUT Bits : WORD; END_VAR
    ProbeFunction := Bits;
  END_METHOD
END_FUNCTION_BLOCK
