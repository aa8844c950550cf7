# A removed action that is a `VAR_IN_OUT` stays on

- **Ids.** fixes4 2
- **State.** Fixed.
- **Found by** a model tester of the fixes.
- **How it showed.** A deploy removed such an action from a block's active step. The caller's variable stayed TRUE, and the deploy said nothing.
- **Cause.** `turning_off` finds the variable by its name, and only a call knows what a `VAR_IN_OUT` stands for.
- **Fix.** If a deploy cannot find a removed action's variable by its name, the change waits while a step that turns the action on is active or has just been left, or the action is stored. That also covers references and members of structures. A stop does not lift it, since the variable would be on after the start.
- **Test.** `OnlineChange.WaitsWhileARemovedActionThatIsAnInOutIsOn`.
