# The reference plant once did not start

- **Ids.** H27
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** The reference plant itself once did not start (368 of 600 protected); not traced.
- **What is known.** On a noisy machine. K32 names only far larger plants. Stretched runs on five CPUs also failed to start (journal/amplified-storms.md). See [figures-0.8.0.md](../figures-0.8.0.md).
- **Test.** None. It takes all 32 CPUs of a machine that other work disturbs, and was seen once.
