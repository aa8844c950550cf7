# An instance inherits the state of an unrelated block

- **Ids.** values 9, values 10, values 27
- **State.** Fixed.
- **Found by** a model tester of values across changes.
- **How it showed.** A `TON` behind a TYPE took a `TOF`'s state, an `MC_MoveAbsolute` was `Done` far from its target, and an add-on instruction went on in another's step and started a motor.
- **Cause.** Equal names were related before a TYPE was resolved. The letters before an underscore made a family. Add-on instructions were not among the blocks.
- **Fix.** Kinship goes by the resolved type and its base in the library. A family is one block in its several number types. Add-on and predefined instructions count as blocks.
- **Tests.** `OnePlan.ADeployAStartAndARestoreGiveEqualValuesAndEqualLosses`, `OnePlan.ALogixTagTakesNoStateOfAnotherAddOnInstruction` and `OnlineChange.GivesNoMotionBlockTheStateOfAnother`.
