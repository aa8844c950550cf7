# A backup had the member's value of a forced wired output

- **Found by** a model, from reading the code.
- **How it showed.** A retained member read as its forced 4000, but the backup had 10, and said that forced values are saved.
- **Cause.** A force holds the address, and a backup reads the member.
- **Fix.** The forces of the same scan are laid over the members, as for [a read](forced-wired-output-reads-wrong.md).
- **Test.** `test_a_backup_has_the_forced_value`.
- **Cost.** None.
