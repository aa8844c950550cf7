# A program ran on a new coupler's zeros, or a changing link's old value

- **Found by** the list of known limits, as KB7.
- **How it showed.** It could not tell, and the deploy exited with 0.
- **Cause.** A change went ahead after 1.5 s without the coupler. Neither end of a link waited for the other.
- **Fix.** A change waits for every new coupler that the program cannot do without, and the old program goes on. A deploy that changes such a link needs its receiver stopped. See [revisions.md](../revisions.md).
- **Test.** `Rewiring.WaitsForAnAddedCouplerThatTheProgramCannotDoWithout`, `test_line.py`.
- **Cost.** Such a coupler must be plugged in for the deploy to finish.
- **Later.** [A link whose sender was never heard](unheard-link-halts-nothing.md) still halted nothing.
