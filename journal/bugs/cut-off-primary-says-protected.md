# A cut-off primary with `hold_inputs` says `protected`

- **Ids.** H18
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** A cut-off primary with hold_inputs says protected while the other side may run the machine.
- **What is known.** Filed under findings that the manual allows. It names its couplers as silent. A host that had just booted beyond a cut also said `starting` (seed 4048795). See [outside-check-0.8.0.md](../outside-check-0.8.0.md).
- **Test.** `tests/open/cases/cut_off_primary_says_protected.py`, as an expected failure.
