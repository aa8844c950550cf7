# Subscriptions said good for seconds after outputs had ended

- **Ids.** H19
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** Subscriptions said good for over 4.5 s after outputs had ended; not traced.
- **What is known.** The limit was 1.85 s. It is not known whether the hosts or the client were behind. K18 covers it only as an unexplained finding. See [audit.md](../audit.md).
- **Test.** None. It was seen only in records of long random runs, and no trigger is known, so a test could only repeat those and would pass.
