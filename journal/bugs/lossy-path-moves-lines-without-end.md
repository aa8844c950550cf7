# A lossy path to the couplers moves lines away and back without end

- **Ids.** overload 14
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** Expected: the host gets no controller back in 300 periods. Got: four controllers went back to it 13 to 20 times in 30 s, with no trip. With 30% of loss, 60 controllers on six hosts had 186 handovers and 2 trips in 45 s.
- **Cause, read.** The primary hands over to a standby that hears more couplers (`replica/roles/succession.cpp:62`). Only a takeover gives a strike (`primary.cpp:68`). The host answers records promptly, so it passes its trial.
- **Fix to try** is to give a strike for such a handover.
- **Test.** `tests/open/cases/lossy_path_to_couplers_moves_lines_without_end.py`, as an expected failure.
