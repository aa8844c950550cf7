// Where a gear or a cam puts its slave. That is a function of the master's position alone, which
// is whole turns and a phase, so no error adds up from scan to scan.

FUNCTION_BLOCK MC__Coupling
  VAR_OUTPUT
    // The slave has gone Far + P since it was coupled. Far is from whole turns and cycles.
    Far, P, V, A : LREAL;
    EndOfProfile, HasJustEnded : BOOL;
    // The master's place in the cam.
    X : LREAL;
    // At an end of the cam, how far the master and the slave have gone beyond it.
    Past, Ahead : LREAL;
    // The slave's way in the cycles that `Engage` took off the master's place.
    Lapped : LREAL;
    // While the master has yet to reach a single cam, -1 if it is before that and 1 if beyond.
    Outside : LREAL;
    // The program has changed the part of the table that the slave was on.
    IsEdited : BOOL;
  END_VAR
  VAR
    // Of the master and of the cam, when they were coupled.
    Turns : LINT;
    Phase, FirstX, FirstP : LREAL;
    Jumps : UDINT;
    Cycle : LINT;
    Segment : INT := 1;
    // The `Digest` of the last scan, or 0.
    LastDigest : LREAL;
  END_VAR

  // Gives the cam's value here.
  METHOD Engage : LREAL
    VAR_IN_OUT Order : MC__Order; END_VAR
    VAR First, Length : LREAL; END_VAR
    Turns := Order.Master.Turns;
    Phase := Order.Master.Phase;
    Jumps := Order.Master.Jumps;
    FirstP := 0.0;
    Cycle := 0;
    IF Order.Kind = MC__Kind#mc__Cam THEN
      First := Order.Cam.Table.Points[1].Master;
      Length := Order.Cam.Table.Points[Order.Cam.Table.Count].Master - First;
      FirstX := Order.MasterOffset;
      IF Order.Cam.MasterAbsolute THEN
        FirstX := FirstX + Order.OfMaster * Order.Master.SetPosition - First;
{codesys} ELSE FirstX := FirstX - First;
      END_IF;
      Lapped := Order.Cam.Table.Points[Order.Cam.Table.Count].Slave - Order.Cam.Table.Points[1].Slave;
      Lapped := Order.OfSlave * Lapped * TO_LREAL(MC__Wrap(FirstX, SEL(Order.Cam.Periodic, 0.0, Length)));
    END_IF;
    Follow(Order);
    HasJustEnded := FALSE;
    Outside := MC__Sign(SEL(Order.Cam.Periodic, Past * Order.OfMaster, 0.0));
    FirstP := P;
    Engage := P;
  END_METHOD

  // Whether the master has come to an end of the cam from within it.
  METHOD HasEnded : BOOL
    HasEnded := EndOfProfile AND Outside = 0.0;
  END_METHOD

  // The furthest that the cam's points can take the slave from here, in the direction of `Sign`.
  METHOD WayAhead : LREAL
    VAR_IN_OUT Order : MC__Order; Cam : MC_CAM_REF; END_VAR
    VAR_INPUT Sign : LREAL; END_VAR
    VAR Index : INT; END_VAR
    IF Order.Cam.Periodic AND Cam.Points[Cam.Count].Slave <> Cam.Points[1].Slave THEN
      WayAhead := 1.0E100;
    END_IF;
    FOR Index := 1 TO Cam.Count DO
      WayAhead := MAX(WayAhead, Sign * (Order.OfSlave * Cam.Points[Index].Slave - FirstP - P));
    END_FOR;
  END_METHOD

  METHOD Follow : MC_ERROR
    VAR_IN_OUT Order : MC__Order; END_VAR
    VAR Master : REFERENCE TO AXIS_REF; END_VAR
    Follow := MC_ERROR#mcErrorMasterLost;
    IF NOT __ISVALIDREF(Order.Master) THEN RETURN; END_IF;
    Master REF= Order.Master;
    IF Master.Jumps <> Jumps THEN RETURN; END_IF;
    Far := TO_LREAL(Master.Turns - Turns) * Master.Span;
    P := Master.Phase - Phase;
    V := Master.SetVelocity;
    A := Master.SetAcceleration;
    Follow := MC_ERROR#mcNoError;
    IF Order.Kind = MC__Kind#mc__Gear THEN
      Far := Far * Order.OfSlave / Order.OfMaster;
      P := P * Order.OfSlave / Order.OfMaster;
      V := V * Order.OfSlave / Order.OfMaster;
      A := A * Order.OfSlave / Order.OfMaster;
    ELSIF NOT __ISVALIDREF(Order.Cam.Table) OR_ELSE NOT ThroughCam(Order, Order.Cam.Table) THEN
      Follow := MC_ERROR#mcErrorCamTable;
    END_IF;
  END_METHOD

  // A sum of all in the table that the slave's place depends on, in its present segment.
  METHOD PRIVATE Digest : LREAL
    VAR_IN_OUT Cam : MC_CAM_REF; END_VAR
    VAR Index : INT; END_VAR
    Digest := 1.0 + 0.37 * Cam.Points[1].Master + 0.71 * Cam.Points[Cam.Count].Master
              + 1.3 * Cam.Points[1].Slave + 1.9 * Cam.Points[Cam.Count].Slave
              + TO_LREAL(TO_INT(Cam.Points[Segment].Curve));
    FOR Index := Segment TO Segment + 1 DO
      Digest := 1.7 * Digest + 2.3 * Cam.Points[Index].Master + 3.1 * Cam.Points[Index].Slave
                + 4.3 * Cam.Points[Index].Slope + 5.9 * Cam.Points[Index].Bend;
    END_FOR;
  END_METHOD

  // Turns the master's motion into the slave's. FALSE if the program has spoilt the table.
  METHOD PRIVATE ThroughCam : BOOL
    VAR_IN_OUT Order : MC__Order; Cam : MC_CAM_REF; END_VAR
    VAR
      Last, Former : INT;
      Cycles : LINT;
      Length, Sum, Width, U, C1, C2, C3, C4, C5, Rise, Gain, Turn, Slope, Bend : LREAL;
    END_VAR
    Last := Cam.Count;
    IF Last < 2 OR Last > UPPER_BOUND(Cam.Points, 1) THEN RETURN; END_IF;
    Length := Cam.Points[Last].Master - Cam.Points[1].Master;
    Far := Far * Order.OfMaster;
    V := V * Order.OfMaster;
    A := A * Order.OfMaster;
    IF Order.Cam.Periodic THEN
      Cycles := MC__Wrap(Far, Length);
      X := Far + P * Order.OfMaster + FirstX;
      Cycles := Cycles + MC__Wrap(X, Length);
      EndOfProfile := Cycles <> Cycle;
      HasJustEnded := EndOfProfile;
      Past := SEL(Cycles < Cycle, X, X - Length) / Order.OfMaster;
      Cycle := Cycles;
    ELSE
      X := Far + P * Order.OfMaster + FirstX;
      HasJustEnded := NOT EndOfProfile;
      EndOfProfile := X < 0.0 OR X >= Length;
      HasJustEnded := HasJustEnded AND EndOfProfile;
      Past := (X - LIMIT(0.0, X, Length)) / Order.OfMaster;
      IF Outside * Past * Order.OfMaster <= 0.0 THEN Outside := 0.0; END_IF;
      X := LIMIT(0.0, X, Length);
      IF EndOfProfile THEN
        V := 0.0;
        A := 0.0;
      END_IF;
    END_IF;
    X := X + Cam.Points[1].Master;

    Segment := MIN(Segment, Last - 1);
    Former := Segment;
    Sum := Digest(Cam);
    IsEdited := LastDigest <> 0.0 AND Sum <> LastDigest;
    IF X < Cam.Points[2].Master THEN Segment := 1; END_IF;
    WHILE Segment > 1 AND X < Cam.Points[Segment].Master DO Segment := Segment - 1; END_WHILE;
    WHILE Segment < Last - 1 AND X >= Cam.Points[Segment + 1].Master DO
      Segment := Segment + 1;
    END_WHILE;
    IF Segment <> Former THEN Sum := Digest(Cam); END_IF;
    LastDigest := Sum;
    Width := Cam.Points[Segment + 1].Master - Cam.Points[Segment].Master;
    IF NOT (Width > 0.0) THEN RETURN; END_IF;

    // A polynomial in U, which goes from 0 to 1. Rise, Gain and Turn are what its higher terms
    // must add to the value and to the two derivatives at the end.
    U := (X - Cam.Points[Segment].Master) / Width;
    Rise := Cam.Points[Segment + 1].Slave - Cam.Points[Segment].Slave;
    C1 := Cam.Points[Segment].Slope * Width;
    Gain := Cam.Points[Segment + 1].Slope * Width - C1;
    CASE Cam.Points[Segment].Curve OF
      MC_CAM_CURVE#mcLine:
        C1 := Rise;
      MC_CAM_CURVE#mcCubic:
        C2 := 3.0 * (Rise - C1) - Gain;
        C3 := Gain - 2.0 * (Rise - C1);
    ELSE
      C2 := Cam.Points[Segment].Bend * Width * Width / 2.0;
      Rise := Rise - C1 - C2;
      Gain := Gain - 2.0 * C2;
      Turn := Cam.Points[Segment + 1].Bend * Width * Width / 2.0 - C2;
      C3 := 10.0 * Rise - 4.0 * Gain + Turn;
      C4 := 7.0 * Gain - 15.0 * Rise - 2.0 * Turn;
      C5 := 6.0 * Rise - 3.0 * Gain + Turn;
    END_CASE;
    P := Cam.Points[Segment].Slave + U * (C1 + U * (C2 + U * (C3 + U * (C4 + U * C5))));
    Slope := (C1 + U * (2.0 * C2 + U * (3.0 * C3 + U * (4.0 * C4 + U * 5.0 * C5)))) / Width;
    Bend := (2.0 * C2 + U * (6.0 * C3 + U * (12.0 * C4 + U * 20.0 * C5))) / (Width * Width);

    Far := Order.OfSlave * (Cam.Points[Last].Slave - Cam.Points[1].Slave) * TO_LREAL(Cycles);
    Ahead := 0.0;
    IF EndOfProfile AND Order.Cam.Periodic THEN
      Ahead := Order.OfSlave * (P - Cam.Points[SEL(Past * Order.OfMaster < 0.0, 1, Last)].Slave);
    END_IF;
    P := Order.OfSlave * P - FirstP;
    A := Order.OfSlave * (Bend * V * V + Slope * A);
    V := Order.OfSlave * Slope * V;
    ThroughCam := TRUE;
  END_METHOD
END_FUNCTION_BLOCK

FUNCTION MC__IsCam : BOOL
  VAR_IN_OUT Cam : MC_CAM_REF; END_VAR
  VAR Index : INT; END_VAR
  IF Cam.Count < 2 OR Cam.Count > UPPER_BOUND(Cam.Points, 1) THEN RETURN; END_IF;
  FOR Index := 1 TO Cam.Count DO
    IF NOT IS_VALID(Cam.Points[Index].Master + Cam.Points[Index].Slave + Cam.Points[Index].Slope
                    + Cam.Points[Index].Bend)
       OR (Index > 1 AND Cam.Points[Index].Master <= Cam.Points[Index - 1].Master) THEN
      RETURN;
    END_IF;
  END_FOR;
  MC__IsCam := TRUE;
END_FUNCTION
