# Every start waits for a former period

- **Ids.** takeover 16
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It takes plain use: a period that a deploy has shortened, and any later start of the plant, also after `vplc shutdown`. Expected outputs after 0.3 s, as with no such deploy. Got 1.4 old periods more at each start, so 84 s for a period of a minute, by the code. A death just after such a start froze the device twice for 4.2 s, as in takeover 15.
- **Cause, read.** A run begins with the longest period of any edition that its seat has (src/replica/roles/pace.cpp:43). It seems that a host loads the earlier revision's too.
- **Fix to try.** Leave it out after a run that ended in order, or if the stored state already had no former period.
- **Test.** `tests/open/cases/every_start_waits_for_a_former_period.py`, as an expected failure.
