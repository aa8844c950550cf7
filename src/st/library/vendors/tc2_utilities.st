FUNCTION F_LTrim : STRING[255]
  VAR_INPUT in : STRING[255]; END_VAR
  F_LTrim := in;
  WHILE LEFT(F_LTrim, 1) = ' ' DO F_LTrim := RIGHT(F_LTrim, LEN(F_LTrim) - 1); END_WHILE;
END_FUNCTION

FUNCTION F_RTrim : STRING[255]
  VAR_INPUT in : STRING[255]; END_VAR
  F_RTrim := in;
  WHILE RIGHT(F_RTrim, 1) = ' ' DO F_RTrim := LEFT(F_RTrim, LEN(F_RTrim) - 1); END_WHILE;
END_FUNCTION

FUNCTION DT_TO_SYSTEMTIME : TIMESTRUCT
  VAR_INPUT DTIN : DT; END_VAR
  VAR F : ARRAY[0..6] OF DINT; T : TIMESTRUCT; END_VAR
  SPLIT_DT(DTIN, F[0], F[1], F[2], F[3], F[4], F[5], F[6]);
  T.wYear := TO_WORD(F[0]); T.wMonth := TO_WORD(F[1]); T.wDay := TO_WORD(F[2]);
  T.wHour := TO_WORD(F[3]); T.wMinute := TO_WORD(F[4]); T.wSecond := TO_WORD(F[5]);
  T.wDayOfWeek := TO_WORD(DAY_OF_WEEK(DT_TO_DATE(DTIN)));
  DT_TO_SYSTEMTIME := T;
END_FUNCTION

FUNCTION SYSTEMTIME_TO_STRING : STRING[24]
  VAR_INPUT in : TIMESTRUCT; END_VAR
  VAR F : ARRAY[0..6] OF WORD; Text : STRING[24]; I : INT; END_VAR
  F[0] := in.wYear; F[1] := in.wMonth; F[2] := in.wDay; F[3] := in.wHour;
  F[4] := in.wMinute; F[5] := in.wSecond; F[6] := in.wMilliseconds;
  Text := UINT_TO_STRING(TO_UINT(F[0]));
  FOR I := 1 TO 6 DO
    Text := CONCAT(Text, MID('---::.', 1, I),
                   RIGHT(CONCAT('00', UINT_TO_STRING(TO_UINT(F[I]))), SEL(I = 6, 2, 3)));
  END_FOR;
  SYSTEMTIME_TO_STRING := Text;
END_FUNCTION
