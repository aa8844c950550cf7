# A pause of all hosts can triple the frames

- **Ids.** live 4
- **State.** Open.
- **Found by** the model that wrote [the head start](../head-start.md), and measured by a model tester.
- **How it showed.** `Recovery.APauseOfAnyLengthMovesNoControllerAndLeavesNoStorm` pauses at one phase. It allows 1.75 times the usual frames in the five periods after that, and 1.1 times in the next five.
  At ten phases and two seeds, the same plant did not keep to those limits, nor to [the rule](../../docs/internals/protocol.md#recovery) that a late plant does no more work. None of the 80 runs had a claim.

  | Pause, in periods | Of 20, over the first limit | At most | Over the second | At most |
  |---|---|---|---|---|
  | 1.3 | 12 | 3.14 | 4 | 2.25 |
  | 2.0 | 0 | 1.69 | 0 | 1.01 |
  | 2.6 | 8 | 2.50 | 0 | 1.01 |
  | 7.4 | 5 | 3.10 | 1 | 1.23 |

- **Cause.** Not traced. It is older than the head start. Without that change, 34 of the 80 runs were over the first limit, where 25 are now. But only one was over the second, with 1.15.
- **Fix.** Not tried.
- **Test.** `KnownBugRecovery.APauseAtAnyPhaseLeavesNoStorm`.
