# A fault reached the disks up to 0.6 s late

- **Found by** a model tester of the core, by reading. The simulator bore it out.
- **How it showed.** All copies ended within 0.6 s of a fault, as in a power cut or a deploy that rebuilds the controller. Its next run began from before the fault, and drove the machine until it faulted again.
- **Cause.** Only a client's change made the copies save at once.
- **Fix.** So does a fault.
- **Test.** `Fault.ItIsSavedAtOnceWithTheScansBeforeIt`.
- **Wrong guess.** The test first looked only at the state after the resume, and passed, since the program soon faulted again. It now counts the faults.
