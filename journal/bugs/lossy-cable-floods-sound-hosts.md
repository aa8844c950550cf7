# One lossy cable makes the sound hosts send five times their packets

- **Ids.** overload 5
- **State.** Fixed.
- **Found by** a model tester of overload.
- **How it showed.** One host of three lost 15% each way. The others sent 1,200 packets a second, against 230 in calm, and lines tripped on a narrow network.
- **Cause.** A learner that has been late is greeted every 200 µs until it has answered 20 times in a row. Each controller did that by itself, and each loss began it anew.
- **Fix.** Greetings share datagrams, and are [rationed](../crowding.md) after a late answer. The sound hosts now send about 320.
- **Test.** `NarrowNetwork.OneLossyCableBurdensNoSoundHost`.
