# The page said seven things that were not so

- **Found by** a model tester of the page, in Chromium.
- **It showed** as "Somebody has stopped the program" of one that was about to start by itself, and the reverse. As "No host answers" in a hidden tab, beside hosts that refused, and beside two that were frozen. As no event for a plant that stood still as a whole. As a trip and a cycle that never were, and a JSON error for a long token.
- **Cause.** The page guessed a halt's reason from its state. It called an overview stale by its age, though a hidden tab seldom asks. It dropped refusals, and tried hosts in turn. Only other hosts recorded that one was down.
- **Fix.** It goes by the reasons that the status gives, and by how long a request has gone unanswered. It shows a refusal, and asks further hosts after 0.8 s. A host none of whose copies kept pace for 3 s records that itself.
- **Test.** `tests/web/test_truth.py`, with a window that is minimized.
- **Cost.** While its host is slow, a page asks up to all hosts for an overview at once.
