# Two lost frames trip a line, since other lines' lost answers switch off its repeats

- **Ids.** overload 7, machines 2
- **State.** Fixed.
- **Found by** a run on 30 machines with 1% of loss, and a model tester of overload.
- **How it showed.** After a frame and its first repeat were lost, nothing was sent for 80 ms, and the coupler tripped.
- **Cause.** A lost answer looks like a late field. Three of them put the whole lane into recovery, in which it sends no second or third repeat.
- **Fix.** A late field answers both a frame and its repeat. A lane that has seen such a second answer fail to come waits for one before it takes the field for late. And while other segments have answered in time since the frames left, a frame gets its last repeat even in recovery, or all of them on a lane that loses answers.
- **What failed.** Withholding the last repeat whenever the field seemed late left one or two trips in the tester's case: one as the losses began, and others probably where an answer to a probe passed for a second answer. So that now takes proof, and a lane that loses answers never withholds it. Always waiting for the second answer: a field that was late for all then got a third to a half more repeats than `Lag.AFieldThatIsLateForAllIsNotFloodedWithRepeats` allows.
- **Test.** `BadNetwork.LostFramesTripNothingWhileOtherLinesLoseAnswers`.
