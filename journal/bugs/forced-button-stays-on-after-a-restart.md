# A retained button that was forced stays on after a restart

- **Ids.** presses 6
- **State.** Fixed.
- **Found by** a model that read the code. A model tester showed it on real processes.
- **How it showed.** A retained `momentary` tag was forced to TRUE at a power cut. After the resume the force was gone, and the tag stayed TRUE.
- **Cause.** The disks keep the forced value, but not the force. The code that begins a run does not know which tags are buttons.
- **Fix.** Such a run begins stopped, and `vplc start` releases all buttons before its first scan. A resume brings the same patches along, so that `--start` does not pass that by.
- **Tests.** `test_a_button_that_was_forced_is_off_at_the_start_after_a_restart` and `test_so_it_is_after_a_resume_that_starts`.
