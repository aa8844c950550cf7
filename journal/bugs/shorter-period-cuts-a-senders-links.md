# A sender's first shorter period cuts its links

- **Ids.** takeover 3
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** The first deploy of any setting of a sender shortened its period from 1 s to 100 ms. One quicker receiver halted, and another drove its `substitute` for 17 scans. The deploy exited with 0.
- **Cause.** A sender said its period only once it knew of changed settings, and only with its next scan. The receiver changed first, took the new period for the sender's, and found the last value too old.
- **Fix.** A sender always says its period, in the field that release 0.8.0 reads already. That costs about six bytes in each message of a link, which the model of costs now counts. Keeping the old period at the receiver would have missed a link that the same deploy adds.
- **Tests.** `tests/open/cases/shorter_period_of_a_sender_cuts_its_links.py`.
