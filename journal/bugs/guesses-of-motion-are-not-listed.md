# Guesses in motion and fault routines are not listed

- **Ids.** H13
- **State.** Partly fixed.
- **Found by** a model that read the journal.
- **How it showed.** Only the journal said which meanings no manual had settled.
- **Cause.** Nothing noted them.
- **Fix.** `vplc check` lists the motion of each vendor and each project with fault routines as unconfirmed, and the manual has the cases. They are still guesses: no recording is known, and PLCopen's and CiA 402's own texts were not compared again.
- **Tests.** `TwinCat.IsListedAsUnconfirmed`.
