# A changed task waits longer than either interval

- **Ids.** programs 47
- **State.** Fixed.
- **Found by** a model tester of programs on running hosts.
- **How it showed.** A task went from 8 s to 5 s, and one gap was 10 s.
- **Cause.** A task is due by the count of scans alone.
- **Fix.** The change moves that count on, unless that would move a task whose interval stays. A first version did move those, and a model tester saw an hourly task run at once (fixes3 5). Where the count cannot serve all, the plan states the longest gap and asks. See [values after a change](../values-after-a-change.md).
- **Test.** `ChangedTask.WaitsNoLongerThanItsOldIntervalOrItsNew`, `ChangedTask.MovesNoOther` and `ChangedTask.WaitsLongerThanEitherIntervalOnlyAsLongAsThePlanSays`.
