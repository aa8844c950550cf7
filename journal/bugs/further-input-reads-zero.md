# A further input reads 0 after an online change

- **Ids.** core5 3
- **State.** Open for a coupler that is silent throughout, and fixed otherwise.
- **Found by** a model tester of the core.
- **How it showed.** A deploy made the program read another register of a slow sensor. It read 0 while the status byte said current.
- **Cause.** %I ends after the program's last variable, and only a new reading was put there.
- **Fix.** The scan of the change takes those inputs from each valid device's last reading. For valid couplers it waits, for up to half its time, until they have answered for that scan. A `hold_inputs` coupler that is silent throughout still gives zeros, since the image never had its further inputs. To end that, %I must cover all couplers' inputs.
- **Test.** `test_a_further_input_never_reads_zero_while_it_counts_as_current`. The wait for couplers has no test of its own.
- **No expected-failure test.** There was no time to write one for the silent coupler.
