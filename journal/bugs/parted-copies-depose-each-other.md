# Two parted copies hold outputs on, take no stop and fill no free host

- **State.** Fixed.
- **Ids.** takeover 1, takeover 5.
- **Found by** a model tester.
- **How it showed.** With `on_standby_loss = "stop"` and a long watchdog, a cut between the primary and its standby left the outputs on while the status said `stopped`. `vplc stop` failed, the epoch rose by 200 a second, and a free third host never got its copy.
- **Cause.** Such a primary releases nothing, so its heir could always win the next claim, and the two deposed each other once a period. Every wait counted from the start of an epoch, and so never ended.
- **Fix.** A copy keeps the time at which its wait began until it has a standby or is one. In its third epoch of one wait it seals at once, and the voters then turn the other away. The model lets a primary with no standby seal at any time, so it needed no change. It costs the rescue by that heir, as any seal does.
- **Tests.** `Halts.TwoCopiesThatAreCutFromEachOtherGoSafeAndTakeAStop`, for cuts in one direction and both.
