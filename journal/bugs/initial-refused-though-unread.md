# `initial` is refused for a variable whose value nothing needs (partly open)

- **Ids.** J62
- **State.** Open.
- **Found by** a model tester of the language's fixes, with `initial_refused_for_address`. 0.4.0 takes these descriptions.
- **How it showed.** With `High : INT := Cap / 2`, `initial = { High = 5 }` was refused beside `REF= High` or `Axis(ADR(High))`. `c.Max` was refused where only `c.Speed` is read.
- **Cause.** [The refusal](initial-misses-dependants.md) took any mention of a variable in the start code for a read of all of it.
- **Fix.** A member or an element at a constant index counts by itself, at any depth. A read does not count if it serves only a value that is given too. An address counts only if the start code does more with any pointer than pass it on, or has a `VAR_IN_OUT`.
- **Still open.** The compiler follows an address through pointer variables and parameters, and counts it only if it reaches one that is followed or tested. It loses track of one in an array or a member, or that is worked out, and then every address counts. The message says how to go on, and a stored revision is not refused.
- **Why.** The results of one run do not show what was read. The whole fix is start code that skips the assignment to a given variable, which changes the C that a program becomes. That was not tried.
- **Test.** `Initial.IsTaken*`, `Initial.IsRefusedIfIt*` and `KnownBugInitial.IsTakenIfAPointerInAnArrayIsFollowed`.
