FUNCTION MEMCPY__TIMES : UDINT
  // Copies between a variable that holds times and the bytes that TwinCAT would have for it.
  // check/bytes_of_times.cpp gives the letters of the Steps.
  VAR_INPUT Own, Other : POINTER TO BYTE; Steps : STRING[255]; IsToOther : BOOL; END_VAR
  VAR
    Letters : POINTER TO BYTE; Long : POINTER TO LINT; Short : POINTER TO UDINT;
    I : INT; Letter : CHAR; Unit, Size : LINT;
  END_VAR
  Letters := ADR(Steps);
  FOR I := 0 TO LEN(Steps) - 1 DO
    Letter := BYTE_TO_CHAR(Letters[I]);
    Size := 1;
    IF Letter = 'o' THEN
      Own := Own + 1;
      CONTINUE;
    ELSIF Letter = 'm' OR Letter = 's' THEN
      Unit := SEL(Letter = 's', LINT#1000000, LINT#1000000000);
      Long := Own;
      Short := Other;
      IF IsToOther THEN Short^ := TO_UDINT(Long^ / Unit); ELSE Long^ := TO_LINT(Short^) * Unit; END_IF;
      Own := Own + 8;
      Size := 4;
    ELSIF Letter <> 'p' THEN
      Size := SHL(UDINT#1, Letters[I] - 16#41);
      LOGIX__COPY(TO_LINT(SEL(IsToOther, Own, Other)), TO_LINT(SEL(IsToOther, Other, Own)), Size);
      Own := Own + Size;
    END_IF;
    Other := Other + Size;
    MEMCPY__TIMES := MEMCPY__TIMES + TO_UDINT(Size);
  END_FOR;
END_FUNCTION
