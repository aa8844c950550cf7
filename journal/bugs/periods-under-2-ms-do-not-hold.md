# Periods of 1 ms and 500 us are accepted, but do not hold

- **Ids.** H33
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** Periods of 1 ms and 500 us are accepted, but held in one run of three and in none.
- **What is known.** None of those misses was in a machine stop, and none is traced. docs/performance.md says so. The known issues do not. See [late-claims.md](../late-claims.md).
- **Test.** None. It takes a whole machine of 32 quiet CPUs for minutes, and shows in some runs only. `vplc drill` at that size shows it.
