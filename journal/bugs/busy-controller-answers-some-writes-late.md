# A busy controller still answers some writes with 504

- **Ids.** H24
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** A busy controller still answers some writes with 504 (86 of 4,409), though the bug is closed.
- **What is known.** Read: `busy_controller_answers_unknown` changed its result in the last repeat. It was put down to load. See [outside-check-0.8.0.md](../outside-check-0.8.0.md).
- **Test.** None. It came in one run on an overloaded machine, and the same load passes on CPUs of its own.
