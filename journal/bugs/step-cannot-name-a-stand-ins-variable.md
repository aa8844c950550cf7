# A step cannot have a stand-in's variable as its action

- **Ids.** axes 4
- **State.** Fixed.
- **Found by** a model tester of the fixes to motion and Logix.
- **How it showed.** `Lib.Horn(N)` in a step was a syntax error. Release 0.8.0 ran it.
- **Cause.** [A library's global now becomes `.Horn`](own-name-hides-a-librarys.md), and an association could not begin with a dot.
- **Fix.** It can. Of some 60 uses of a library's name that were tried with both releases, no other had ceased to work.
- **Tests.** `Surveys.AStepMaySetAStandInsVariable`.
