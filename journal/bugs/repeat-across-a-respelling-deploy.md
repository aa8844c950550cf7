# The very same write counted twice across a deploy that respelt its tag

- **Found by** a model tester of the fixes to calls: `repeat_across_deploy_counts_twice`. No release had it.
- **How it showed.** A write to `deposit`, a deploy that made `Deposit` into `DEPOSIT` or `Ledger.Deposit`, and the same request again.
- **Cause.** The fix for [repeats in another case](repeat-in-other-letter-case.md) remembered a change by the program's spelling of that time, which the repeat could not know.
- **Fix.** It is remembered by the client's own words: as typed if they are the program's, as 0.4.0 does, and else in capitals. Capitals for all were rejected, since a 0.4.0 primary would then know no repeat during an upgrade.
- **Test.** `OnceTest.ARepeatIsKnownAfterTheProgramHasRespeltItsTag`, `RunningPlant.ARepeatIsKnownWhicheverOfTheTwoSpellsItsTagAsTheProgramDoes`.
- **Cost.** A scan looks up to three ids up for each write, and not two.

## With and without the PROGRAM's name

- **Found by** a model tester of that fix: `repeat_with_program_name_counts_twice`. `Ledger.Deposit` and then `Deposit` counted twice.
- **Cause.** The client's own words keep the prefix, and a repeat did not look for the other form.
- **Fix.** It does, if that form names the same variable. It takes the alias that was unused.
- **Test.** `RunningPlant.ARepeatMayAddOrDropTheNameOfTheProgram`.
- **Cost.** A few more look-ups of a name for each write, outside the scan.

## With subscripts or a bit in the other form

- **Found by** a model tester of that fix: `repeat_with_other_subscripts_counts_twice`. `Order[1,2]` and then `Order[1][2]` counted twice, and so did `w.03` and `w.3`.
- **Cause.** A tag's name keeps the form that the client gave those.
- **Fix.** A change is remembered in one form of each.
- **Test.** `OnceTest.ARepeatMayWriteSubscriptsAndBitsInTheOtherForm`.
