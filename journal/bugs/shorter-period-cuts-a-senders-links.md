# A sender's first shorter period cuts its links

- **Ids.** takeover 3
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It takes plain use: the first deploy of any setting of a sender shortens its period, here from 1 s to 100 ms, and a receiver is quicker. Expected valid links throughout. Got one receiver halted with its outputs safe, and another that drove its `substitute` for 17 scans. The deploy exited with 0. Later changes of the same sender did not show it.
- **Cause, read.** A sender says its period only once it knows an edition with settings (src/replica/exchange/exchange.cpp:112), and only with its next scan. The receiver changes first. Its note has no period, so it takes the new edition's short one for the sender's (src/replica/exchange/feed_note.hpp:22), and the last value is too old at once.
- **Fix to try.** When a receiver's program changes, put the old feed's period into a note that has none.
- **Test.** `tests/open/cases/shorter_period_of_a_sender_cuts_its_links.py`, as an expected failure.
