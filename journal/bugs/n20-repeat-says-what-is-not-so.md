# A repeated force or stop said what was not so, and held up a real stop

- **Found by** a model tester of leads: `leads/repeated_force_says_forced_after_restart`, `leads/repeated_stop_says_stopped_while_running`.
- **How it showed.** "is forced to 5" with nothing forced. "Stopped" of a running controller, after 3 s in which no other stop got in.
- **Cause.** The message was made before the lane had said whether the call was a repeat.
- **Fix.** A repeat is answered by what holds now.
- **Test.** `RunningPlant.ARepeatSaysWhatHasBecomeOfItsChange`.
- **Cost.** The repeat of a force takes one more scan.
