# The audit held `pause` and `reboot` to the deadline, and drew no `rack`

- **Found by** a model, in a rerun of seed 9922: an operator's stop showed as a gap of 41 periods.
- **Cause.** A new list of the faults that may lose no controller took the name of the list of single faults. That also changed which faults each seed draws.
- **Fix.** It has a name of its own, so every seed draws what it drew for release 0.4.0.
- **Test.** `Deadlines.test_an_operators_stop_and_couplers_that_are_off_excuse_a_gap` in `tests/audit/test_audit.py`.
