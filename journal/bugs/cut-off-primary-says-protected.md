# A cut-off primary with `hold_inputs` says `protected`

- **Ids.** H18
- **State.** Fixed.
- **Found by** a model that read the journal and the manual.
- **How it showed.** A cut-off primary with hold_inputs says protected while the other side may run the machine.
- **Cause.** The status doubted a primary that might be deposed only if its program had halted.
- **Fix.** It also doubts one that scans on with silent couplers, if a host that could have taken over does not answer. The status and the metrics then say `unknown`. A host that boots beyond a cut already said so.
- **Test.** `StatusTest.APrimaryThatScansOnBeyondACutClaimsNoProtection`, and `tests/open/cases/cut_off_primary_says_protected.py`.
