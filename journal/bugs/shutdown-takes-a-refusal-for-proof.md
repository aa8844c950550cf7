# A shutdown takes a refused connection for a host that is off

- **Ids.** operator 18, leads 43, H16
- **State.** Fixed.
- **Found by** model testers of release 0.8.0.
- **How it showed.** The command exited with 0. A host behind a firewall ran the machine on, or two hosts that were booting started it.
- **Cause.** A closed port counted as proof.
- **Fix.** Each host names those that it has left controllers with. Such a host, or one that has its port on this machine or a sign in etcd, is not off. If the hosts that never answered could start a controller, the command waits 10 s for them and shuts them down, or else names them and exits with 1. A server that [boots after that](shutdown-binds-no-server-that-boots-later.md) has an entry of its own. See [the design](../only-members-count.md).
- **Tests.** `tests/e2e/hosts/test_shutdown.py`.
