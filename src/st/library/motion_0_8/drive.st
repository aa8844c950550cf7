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
  END_VAR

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

  // One step towards "operation enabled".
  METHOD Enable
    IF (StatusWord AND 16#4F) = 16#40 THEN
      ControlWord := 16#06;
    ELSIF (StatusWord AND 16#6F) = 16#21 THEN
      ControlWord := 16#07;
    ELSIF (StatusWord AND 16#6F) = 16#23 THEN
      ControlWord := SEL(IsInMode(), 16#07, 16#0F);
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
