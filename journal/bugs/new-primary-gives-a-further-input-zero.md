# A deploy just after a takeover gives a further input 0

- **Ids.** None
- **State.** Fixed.
- **Found by** `test_a_further_input_never_reads_zero_while_it_counts_as_current`, which failed once on a busy machine.
- **How it showed.** A new program read 0 for four scans from an input that the old one had not declared, while the status byte called it current.
- **Cause.** Such inputs come from the device's last reading. A new primary inherits that the device is in service, but has no reading until its first exchange.
- **Fix.** The change waits until that primary has one.
- **Test.** `test_nor_does_it_if_the_primary_has_yet_to_read_the_device`.
