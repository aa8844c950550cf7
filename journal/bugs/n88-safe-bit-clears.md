# A late answer cleared the bit that says that outputs are safe

- **Found by** a model tester of the core: `core/safe_bit_clears_on_a_late_answer`.
- **How it showed.** A locked coupler read as current and not safe in each scan with no new sample.
- **Cause.** Such a scan rewrote the status byte as bit 0 alone. The checker expected the same.
- **Fix.** Both keep bit 1 while the inputs are valid: `late_status`.
- **Test.** `Ageing.ALateAnswerLeavesTheBitThatSaysThatOutputsAreSafe`.
- **Cost.** `vplc verify` reports such a scan in a recording of release 0.4.0 as a wrong input.
