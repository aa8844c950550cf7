(* Packs registers into a serial telegram, and checks its CRC. *)
TYPE Frame : STRUCT Bytes : ARRAY[0..63] OF BYTE; END_STRUCT; END_TYPE

FUNCTION Crc16 : WORD
VAR_INPUT Data : Frame; Count : INT; END_VAR
VAR i, Round : INT; END_VAR
  Crc16 := 16#FFFF;
  FOR i := 0 TO Count - 1 DO
    Crc16 := Crc16 XOR BYTE_TO_WORD(Data.Bytes[i]);
    FOR Round := 1 TO 8 DO
      IF (Crc16 AND 16#0001) <> 16#0000 THEN
        Crc16 := SHR(Crc16, 1) XOR 16#A001;
      ELSE
        Crc16 := SHR(Crc16, 1);
      END_IF;
    END_FOR;
  END_FOR;
END_FUNCTION

PROGRAM Main
VAR Tick, Check : DINT; i : INT; Value, Crc : WORD; Telegram : Frame; END_VAR
  Tick := Tick + 1;
  Telegram.Bytes[0] := 16#11; Telegram.Bytes[1] := 16#03; Telegram.Bytes[2] := 16#20;
  FOR i := 0 TO 15 DO
    Value := DINT_TO_WORD((Tick * 7 + INT_TO_DINT(i) * 1021) MOD 65536);
    Telegram.Bytes[3 + 2 * i] := WORD_TO_BYTE(SHR(Value, 8));
    Telegram.Bytes[4 + 2 * i] := WORD_TO_BYTE(Value AND 16#00FF);
  END_FOR;
  Crc := Crc16(Telegram, 35);
  Telegram.Bytes[35] := WORD_TO_BYTE(Crc AND 16#00FF);
  Telegram.Bytes[36] := WORD_TO_BYTE(SHR(Crc, 8));
  Check := (Check + WORD_TO_DINT(Crc)) MOD 1000003;
END_PROGRAM
