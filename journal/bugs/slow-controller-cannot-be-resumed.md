# A faulted controller with a long period could not be resumed over HTTP

- **Found by** a model tester of clients: `slow_controller_cannot_be_resumed`.
- **How it showed.** At a period of 7 s, each prompt `POST .../resume` got 503, and the controller stayed faulted.
- **Cause.** A change had its timeout and one period to reach the lane, and this one reads two scans first.
- **Fix.** A resume has a period more.
- **Test.** `OnceTest.AResumeMayReadTwoScansBeforeItEntersAThird`.
- **Cost.** A resume that finds no primary gives up a period later.

A model tester of this fix found it one scan short for an id of the client's own, which a primary may have to [ask other hosts about](kb5-late-retry-counts-twice.md): `slow_resume_with_own_id_fails`.
Every such change now has one more period. `OnceTest.AResumeMayReadTwoScansBeforeItEntersAThird` shows both.
