# Consent covered losses that nobody saw, and a repeated rollback undid itself

- **Found by** the list of known limits, as KB13.
- **How it showed.** `--accept-loss` agreed to anything in that revision and the next. A second `--rollback` went forward again.
- **Cause.** Consent was one flag. A rollback counted as unfinished only by signs that hosts erase.
- **Fix.** A revision lists the losses that were shown, and hosts accept only those. `--rollback` after a rollback only finishes it, unless `--undo` is given.
- **Test.** `test_consent_covers_no_loss_that_was_not_shown`, `test_a_repeated_rollback_stays_rolled_back`.
- **Cost.** A first deploy to a stopped plant can show no loss, so it takes a second `--accept-loss` once the hosts run.
