// The blocks that only TwinCAT has, or that differ there in more than a line.

{for twincat}
// From rest, a position of a turn or more adds whole turns. In motion, it keeps its direction.
FUNCTION_BLOCK MC_MoveModulo
  VAR_IN_OUT Axis : AXIS_REF; END_VAR
  VAR_INPUT Execute : BOOL; Position, Velocity, {RAMPS} Direction : MC_DIRECTION; {BUFFER} END_VAR
  VAR_OUTPUT Done, {OUTCOME} END_VAR
  {LOCALS}
  IF Job.Begins(Execute) THEN
    Order.Kind := MC__Kind#mc__Move;
    Order.Target := Position;
    Order.MoreTurns := MC__Wrap(Order.Target, Axis.Span);
    Order.Direction := Direction;
    Order.Limits.Velocity := Velocity;
    {LIMITS}
    IF Axis.SetVelocity <> 0.0 AND BufferMode = MC_BUFFER_MODE#mcAborting THEN
      Order.Direction := MC_DIRECTION#mcCurrentDirection;
      Order.MoreTurns := 0;
    END_IF;
    IF Axis.Span = 0.0 THEN
      Job.Conclude(MC_ERROR#mcErrorSettings);
    ELSIF NOT (Position >= 0.0 AND Position < 1.0E15)
          OR (Order.MoreTurns > 0 AND Direction = MC_DIRECTION#mcShortestWay) THEN
      Job.Conclude(MC_ERROR#mcErrorParameter);
    ELSE
      Job.Give(Axis, Order);
    END_IF;
  END_IF;
  Job.Follow(Axis, FALSE);
  Done := Job.Done;
  {SHOWS}
END_FUNCTION_BLOCK

// It takes no edge until the last jog has ended.
FUNCTION_BLOCK MC_Jog
  VAR_IN_OUT Axis : AXIS_REF; END_VAR
  VAR_INPUT JogForward, JogBackwards : BOOL; Mode : E_JogMode; Position, Velocity, {RAMPS} END_VAR
  VAR_OUTPUT Done, {OUTCOME} END_VAR
  VAR NON_RETAIN GoesForward, WasForward, WasBackwards : BOOL; Tie : MC__Tie; END_VAR
  {LOCALS}
  IF NOT Job.Busy AND ((JogForward AND NOT WasForward) OR (JogBackwards AND NOT WasBackwards)) THEN
    GoesForward := JogForward AND NOT WasForward;
    Job.Begins(FALSE);
    Job.Begins(TRUE);
    Order.Kind := MC__Kind#mc__Turn;
    Order.Direction := MC_DIRECTION#mcPositiveDirection;
    Order.Target := SEL(GoesForward, -1.0, 1.0);
    CASE Mode OF
      E_JogMode#MC_JOGMODE_STANDARD_SLOW: Order.Limits.Velocity := Axis.SlowJogVelocity;
      E_JogMode#MC_JOGMODE_STANDARD_FAST: Order.Limits.Velocity := Axis.FastJogVelocity;
      E_JogMode#MC_JOGMODE_CONTINOUS, E_JogMode#MC_JOGMODE_INCHING:
        Order.Limits.Velocity := Velocity;
        Order.Limits.Acceleration := Acceleration;
        {SLOWS}
    END_CASE;
    IF Mode = E_JogMode#MC_JOGMODE_INCHING THEN
      Order.Kind := MC__Kind#mc__Move;
      Order.IsRelative := TRUE;
      Order.Target := Order.Target * Position;
    END_IF;
    IF Order.Limits.Velocity > 0.0 THEN
      Job.Give(Axis, Order);
    ELSE
      Job.Conclude(MC_ERROR#mcErrorParameter);
    END_IF;
  ELSIF NOT SEL(GoesForward, JogBackwards, JogForward) THEN
    Job.Begins(FALSE);
    IF Job.Busy AND Axis.Now.Id = Job.Id AND Axis.Now.Kind = MC__Kind#mc__Turn THEN
      Job.Halt(Axis);
    END_IF;
  END_IF;
  IF Job.Busy AND Axis.Now.Id = Job.Id AND Axis.Now.Kind = MC__Kind#mc__Turn THEN Axis.TieJog(Tie); END_IF;
  WasForward := JogForward;
  WasBackwards := JogBackwards;
  Job.Follow(Axis, FALSE);
  Done := Job.Done;
  {SHOWS}
END_FUNCTION_BLOCK
