# A faulted controller with a long period could not be resumed over HTTP

- **Found by** a model tester of clients: `slow_controller_cannot_be_resumed`.
- **How it showed.** At a period of 7 s, each prompt `POST .../resume` got 503, and the controller stayed faulted.
- **Cause.** A change had its timeout and one period to reach the lane, and this one reads two scans first.
- **Fix.** A resume has a period more.
- **Test.** `OnceTest.AResumeMayReadTwoScansBeforeItEntersAThird`.
- **Cost.** A resume that finds no primary gives up a period later.
