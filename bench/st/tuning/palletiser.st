(* Keeps the map of a pallet store, and finds the nearest free or oldest full place. *)
PROGRAM Main
VAR
  Tick, Check, Cost, Least, Oldest : DINT; Row, Bay, BestRow, BestBay, CraneRow, CraneBay, Full : INT;
  Stored : ARRAY[1..8, 1..24] OF DINT; Storing : BOOL;
END_VAR
  Tick := Tick + 1;
  Storing := Full < 60 OR (Full < 180 AND Tick MOD 700 < 380);
  Least := 1000000; Oldest := Tick + 1; Full := 0;
  FOR Row := 1 TO 8 DO
    FOR Bay := 1 TO 24 DO
      IF Stored[Row, Bay] <> 0 THEN
        Full := Full + 1;
        IF NOT Storing AND Stored[Row, Bay] < Oldest THEN
          Oldest := Stored[Row, Bay]; BestRow := Row; BestBay := Bay;
        END_IF;
      ELSIF Storing THEN
        Cost := INT_TO_DINT(MAX(ABS(Row - CraneRow) * 3, ABS(Bay - CraneBay)));
        IF Cost < Least THEN Least := Cost; BestRow := Row; BestBay := Bay; END_IF;
      END_IF;
    END_FOR;
  END_FOR;
  Stored[BestRow, BestBay] := SEL(Storing, 0, Tick);
  CraneRow := BestRow; CraneBay := BestBay;
  Check := (Check + INT_TO_DINT(BestRow * 24 + BestBay)) MOD 1000003;
END_PROGRAM
