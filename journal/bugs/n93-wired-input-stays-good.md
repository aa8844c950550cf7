# A wired input stayed good while its coupler was dead

Found by a model tester of SCADA: `scada/configured_input_good_while_coupler_silent`.

- **Showed:** a member with its address from `VAR_CONFIG` kept its frozen value as `good`.
- **Cause:** quality was judged by the member's bytes, which are a copy.
- **Fix:** couplers and forces are looked for at the address, and for an instance at those of all its wired members.
- **Test:** `test_a_wired_input_has_the_quality_of_its_address`.
- **Cost:** none in a scan.
