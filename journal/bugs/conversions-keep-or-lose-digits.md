# Three conversions kept or lost too much

- **Found by** a model tester of clients, as leads.
- **How it showed.** `DATE + T#5h` kept hidden hours, `TRUNC(3e9)` into an `LREAL` stopped at the limit of a `DINT`, and `STRING_TO_REAL('1_000.5')` was 1.0.
- **Cause.** Only a `TOD` was cut after a sum, only a `LINT` widened `TRUNC`, and only integers skipped underscores.
- **Fix.** Each now does as its sibling. `T#10s` times a `REAL` 0.7 still converts to 6999 ms: the product is exact, and that `REAL` is under 0.7.
- **Test.** `Conversions.KeepToWhatTheResultCanShow`.
- **Cost.** A stored revision keeps the old meaning until the next deploy ([why](../language-rules.md#the-third-rules)).
