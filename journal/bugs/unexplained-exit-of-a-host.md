# Two hosts ended in ways that were never explained

- **Ids.** H15
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** A host once gave an unexplained exit status in an orderly stop, and one was not seen to exit after a shutdown.
- **What is known.** The first "stays untraced" after 39 clean stops. The second is seed 3240438 of the outside check: it was killed at 3 s, and the load now waits 22 s. Either may be a crash or a hang at exit, or nothing. See [unproven-answers.md](../unproven-answers.md).
- **Test.** None. It was seen only in records of long random runs, and no trigger is known, so a test could only repeat those and would pass.
