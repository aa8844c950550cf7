# A shutdown does not bind a server that boots later

- **Ids.** H16
- **State.** Open, where no revision can reach those servers.
- **Found by** a model that fixed the rest of it.
- **How it showed.** It is what stayed of [a shutdown that took a refused connection for proof](shutdown-takes-a-refusal-for-proof.md). One host of three was up, and was shut down. The other two booted later, and started the machine.
- **Cause.** A host that boots cannot tell a shutdown that it has missed from one that is over.
- **Fix.** A shutdown that has stopped any host records one revision, which holds each controller that the absent hosts could start. So those begin stopped, whenever their hosts boot. The command still names these hosts, and exits with 1. It stays open if the command cannot record a revision or the late hosts cannot read it. Nothing else can reach them: all hosts that have heard of the shutdown are off.
- **Tests.** `test_hosts_that_boot_after_it_start_no_machine` in `tests/e2e/hosts/test_shutdown.py`.
- **No expected-failure test.** What stays looks the same as a start of the plant.
