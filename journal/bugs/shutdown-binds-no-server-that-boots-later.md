# A shutdown does not bind a server that boots later

- **Ids.** H16
- **State.** Open.
- **Found by** a model that fixed the rest of it.
- **How it showed.** It is what stays of [a shutdown that took a refused connection for proof](shutdown-takes-a-refusal-for-proof.md).
- **Cause.** A host that boots cannot tell a shutdown that it has missed from one that is over.
- **Fix to try.** Store the shutdown where such a host must look, until an operator starts the plant.
- **Test.** None. Booting the servers is how a plant is started, so no rule yet says which later boot should start nothing. `tests/e2e/hosts/test_shutdown.py` holds the command to its answer.
