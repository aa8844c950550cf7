# A lossy path to the couplers moves lines away and back without end

- **Ids.** overload 14
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** Expected: the host gets no controller back in 300 periods. Got: four controllers went back to it 13 to 20 times in 30 s, with no trip. With 30% of loss, 60 controllers on six hosts had 186 handovers and 2 trips in 45 s.
- **Cause.** The primary hands over to a standby that hears more couplers. The better seat then got the controller back as soon as it passed one probe, which a lossy path often does.
- **Fix.** A better seat that has handed over, and whose host is not leaving, must pass 20 probes in a row. A primary that is leaving, or that hears fewer couplers, still hands over after one. Strikes were not used, since a shunned host would come back after 30, 60 and 120 periods with no test.
- **Cost.** After a cut from the couplers has ended, the controller returns about 20 periods later, or a second if that is longer.
- **Test.** `Reach.AHostThatLosesHalfItsPacketsToTheCouplersGetsNoControllerBackUntilThatEnds`, and `tests/open/cases/lossy_path_to_couplers_moves_lines_without_end.py`, which had one return in seven runs.
