(* Splits a scanner's record into fields, and composes a label from them. *)
FUNCTION Padded : STRING
VAR_INPUT Number : DINT; Width : INT; END_VAR
  Padded := RIGHT(CONCAT('00000000', DINT_TO_STRING(Number)), Width);
END_FUNCTION

PROGRAM Main
VAR Tick, Check, Quantity : DINT; Cut : INT; Record, Product, Lot, Label : STRING; END_VAR
  Tick := Tick + 1;
  Record := CONCAT('COLA330;L', Padded(Tick MOD 9973, 5), ';', DINT_TO_STRING(Tick MOD 48 + 1));
  Cut := FIND(Record, ';');
  Product := LEFT(Record, Cut - 1);
  Record := DELETE(Record, Cut, 1);
  Cut := FIND(Record, ';');
  Lot := MID(Record, Cut - 2, 2);
  Quantity := STRING_TO_DINT(RIGHT(Record, LEN(Record) - Cut));
  IF Product = 'COLA330' THEN
    Label := CONCAT(Product, ' LOT ', Lot, ' QTY ', Padded(Quantity, 3));
  ELSE
    Label := 'UNKNOWN';
  END_IF;
  Check := (Check + Quantity + INT_TO_DINT(LEN(Label))) MOD 1000003;
END_PROGRAM
