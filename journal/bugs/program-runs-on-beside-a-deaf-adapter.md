# The program runs on while an adapter or station gets no outputs

- **Ids.** A10
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** The program runs on while an adapter or station gets no outputs, up to 10 s on a new connection.
- **What is known.** Nothing acknowledges outputs. An echo word is listed as untried. Fix to try: a key that names an output word and its echo, checked in each scan. It would also date the inputs, and move a mute primary (K23). See [evidence-from-devices.md](../evidence-from-devices.md).
- **Test.** `tests/open/cases/program_runs_on_beside_a_deaf_adapter.py`, as an expected failure.
