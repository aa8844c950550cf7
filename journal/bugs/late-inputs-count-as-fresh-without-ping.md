# If pings are blocked, late inputs count as fresh

- **Ids.** A11
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** If pings are blocked, late inputs of an adapter count as fresh however old they are.
- **What is known.** With no ping, a slow timer and a growing queue look alike. That is sound. By inference, the host does know that its pings go unanswered. Fix to try: say so in an alarm or note, and use the echo word where there is one. See [evidence-from-devices.md](../evidence-from-devices.md).
- **Test.** `tests/open/cases/late_inputs_count_as_fresh_without_ping.py`, as an expected failure.
