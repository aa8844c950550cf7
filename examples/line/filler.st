(* Fills each bottle by weight, while the tank supplies it and the capper's table has room. *)
PROGRAM Filler
VAR Guard : Interlock; END_VAR
    Guard(Heard := BeforeValid AND AfterValid,
          Supplied := Before.Doing = Producing,
          Cleared := Produced - After.Produced < TableSize);
    Discharge := Ready AND Measurement >= Orders.Volume;
    Drive := SEL(Ready AND NOT Discharge, 0, LIMIT(40, (Orders.Volume - Measurement) / 6, 600));
END_PROGRAM
