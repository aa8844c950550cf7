# A lost refusal of a short read leaves a device unlocked

- **Ids.** H8
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** A stay_safe device is not locked if its refusal and hang-up are both lost on a short read.
- **What is known.** An answer of at most eight bits is as long as those two. The device is asked anew, and is locked only if it refuses again. The manual's row covers only a refusal that dies with the primary. See [lost-answers.md](../lost-answers.md).
- **Test.** None. It was found by reading. It takes the loss of two chosen TCP segments of one exchange, which no mock device here can cause yet.
