# The status said `protected` of an empty standby

- **Found by** a model tester of the core: `core/protected_by_an_empty_standby`.
- **How it showed.** In a rolling restart at a period of a second or more, the next kill lost the controller.
- **Cause.** The owner ignored the answer of the member's new life, and the merged status took a learner for that standby.
- **Fix.** Neither counts it: `Link::restarted`, and a host's own word that it is only a learner.
- **Test.** `LastHost.DoesNotCountAStandbyThatHasAnsweredWithAnEmptyCopy`, `StatusTest.AHostThatHasNoCopyIsNoStandbyWhateverThePrimaryBelieves`.
- **Cost.** A status that is taken just as a standby is paired may say `degraded`.
