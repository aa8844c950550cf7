# On a busy CPU a stop waits behind other clients' handshakes

- **Ids.** overload 18
- **State.** Fixed.
- **Found by** repeating [that case](busy-cpu-blocks-a-stop.md) with six stops: three hosts share one CPU with 24 busy programs and 240 clients.
- **How it showed.** Outputs went safe 1.5 to 3 s after `vplc stop`.
- **Causes, traced** in the command's system calls and the hosts' stacks.
  1. A host can tell a stop from a read only after the handshake, and each of the command's two connections waited up to 1.8 s for that.
  2. In three stacks of three, the listener's thread was waiting for the lock of the workers' queue. A worker of low priority held it, and got no CPU.
  3. A stop waits for its line in the audit log, whose thread had low priority too. So had the question for amendments, with which every command begins.
- **Fix.** A stop's connections carry DSCP 34, which a host reads as it accepts them. They pass the queue, and other handshakes then pause for 150 ms. Anybody can set that mark, so pauses are rationed to a quarter of the time. The listener hands requests over with no lock. The audit log's threads and that question are urgent.
- **Result.** The mark and the priorities alone gave a median of 0.28 s, but 5 of 21 stops took 0.9 to 3.3 s. With no lock, twelve took 0.14 to 0.95 s, with a median of 0.27.
- **Not gained.** The command returns only after 1.3 to 5 s there, since it waits for disks and for another host's copy of the history, and those have low priority. A network that clears the mark leaves the wait for handshakes.
- **Tests.** `Lobby.*` and `Priority.*`. The lock has no test, since only speed shows it.
