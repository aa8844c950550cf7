# Whoever reaches the Modbus port or the broker may write

- **Ids.** H14
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** Whoever reaches the Modbus port or the broker may write every writable tag.
- **What is known.** A stated limit, in the README and docs/scada.md. By inference, a list of allowed addresses for writes would be cheap. See [README.md](../../README.md).
- **Test.** None. A description cannot yet say who may write, so there is no refusal for a test to expect.
