# A short function takes minutes to compile once it is in a slow task

- **Ids.** motion 27
- **State.** Fixed.
- **Found by** a model tester of motion and tasks.
- **How it showed.** A function with 250 locals and 80 loops took 32 s and 488 MB.
- **Cause.** Each place that can pause saved and loaded each local.
- **Fix.** Under the rules of 0.9, a unit with over 400 such pairs keeps its locals in the scratch space, which a pause saves whole. Its loops may then be slower.
- **Tests.** `TaskSlices.AUnitWithManyLocalsAndLoopsNeedsLittleMoreCodeForItsPauses`.
