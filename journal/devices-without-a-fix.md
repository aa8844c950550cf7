# Stock devices: what has no fix

Each argument names two histories that look the same to whoever must act, and need opposite actions. They are here for another reader to check. The manual states the results under [what vplc assumes](../docs/faults.md#what-vplc-assumes).

## A device with no watchdog

After a cut cable nothing reaches the device, so only the device can drop its outputs. After two deaths the survivor does reach it, but hears just what a host hears that is cut from two sound ones, whose line its `safe` would stop after a single fault.

The device itself could tell the two apart, if the primary wrote a count that the survivor read. That was not built. It needs a register that a device with no watchdog has no reason to offer, the survivor's reads would feed the watchdog of every device that has one of the kind `"none"`,
and its write would have no lease. Whoever set it up would still have no cover for the cable, which a watchdog gives along with the rest.
Modbus has no standard register for a watchdog, so vplc can neither read nor set one unasked.

Nearest safe thing: `vplc check` names each device that states no `own_watchdog`, and a `lost` controller's status says that outputs may be on. It said nothing before.

## A request that is held up

In one history the dead primary's last request is lost. In the other a switch keeps it for longer than any wait. The successor sees the same, and must write in the first. Modbus has no condition on a write, and no client can close another's connection.
The argument holds. Reading the outputs back would find the old value no sooner than the next scan overwrites it. An EtherNet/IP adapter drops the older sequence number, so it concerns Modbus alone.

## A machine that is paused with its clocks

A pause between the last check and the send leaves the machine in the state that it has without one, and there it must send. The argument holds.
The entry left open whether the calendar or the hypervisor could show other pauses. A calendar that has stood still is put right only later, by an agent or by NTP, while the lease ends 1.15 periods after waking. A hypervisor's flag would narrow the window for one kind of hypervisor, and leave the advice the same. Neither was tried.

## A refusal just before a death

The refusal reaches only the primary, perhaps after its death, and the device keeps no record. The successor sees a plain death, in which a lock would stop the line for one server's fault. The argument holds.
An option to lock at every takeover was not added. It would give up the main promise to cover a refusal that the device itself has got over within a period.

## A pulse during a death

A pulse that no living host has read leaves the inputs as they were, and so equals no pulse. The argument holds only while one host reads at a time, and so covers deaths alone: [handovers are fixed](evidence-from-devices.md#pulses-in-a-handover).
A standby that read all the time would close the gap for devices whose watchdog reads do not feed, and for adapters with multicast inputs. It would have to match its edges with those that the dead primary had already put into scans. That is untried.

## A field that has missed a move

In one history the field dies with a motor on, and the hosts go down too. In the other the motor is then moved and started, and the field is cut off. Its disk, its network and the device's answers are the same, and only the first needs `safe`.
With `own_watchdog` known, the field could wait that out instead of writing. But that was [tried and undone](bugs/outdated-field-drops-outputs.md): the motor stays on for the whole time, and safe values other than the device's own are never sent. So it errs towards safe.
A pair of hosts whose couplers were wrongly declared off sees only a cut, which it must ride through. Both arguments hold.

## A second reader's verdicts

A model tester looked for a fix in each case, by reading. It built none.

| Case | Verdict |
|---|---|
| No watchdog | It holds for the cable. For two deaths it is a choice and no proof, as the entry admits: a count in the device tells the histories apart |
| A request that is held up | It holds for a death. **It does not cover a primary that lives,** which knows that a write is unanswered. That one could put off a handover that it begins itself, until the answer comes or the device trips |
| A paused machine | It holds for Modbus. An adapter drops the older number, so the manual's "stock devices" is wider than need be |
| A refusal | It holds |
| A pulse during a death | **It is no proof.** A standby that reads too sees the pulse, so the histories differ. The fix is untried, and fails only for devices whose watchdog any request feeds, or with unicast inputs |
| A field that has missed a move | It holds where outputs cannot be read back, or stand still. Outputs that change between two reads show a living writer before any `safe`, so looking first would spare some of the rest |

The second case showed on real processes. The devices' cable lost 3% of its packets, and each mock held 3% of its writes for up to 90 ms, at a period of 40 ms. No host had a fault, but the controller moved 8 to 36 times a minute.
An old output followed a newer one 6 times in three minutes, and twice in two with 0.7.0. Each was across a move, and none came from [asking anew](lost-answers.md). The manual now also assumes that a device keeps the order across its connections.

## The two arguments that were no proofs

**A request that is held up.** It takes three cases.

| The primary | Can a fix exist? |
|---|---|
| Dies | No, as above |
| Moves since the device is silent and its own tests fail | No. In one history its cable is cut and the write is lost, so the successor must write within three periods. In the other the device holds the write for longer, and the cable is cut or loses the tests. No answer reaches any host in either before then. An acknowledgement by TCP changes nothing, since the answer may be lost behind it |
| Is drained, or gives the controller back | Yes, and it is built. It writes the last outputs once, and offers its role only when they are answered. Otherwise it scans on, and tries again |

The moves under 3% of loss were of the second kind and, for each of those, a return of the third. All six needed a device that carries out a write after a later one from another connection, which the manual rules out.

The other way was for the successor to wait for its predecessor's word. That needs a new message, and a lost write would then pause the outputs for as long as the successor waits. With the way chosen it only puts off the handover.
After eight periods or 2 s it goes ahead anyway, or a device that always takes over half a period would keep a host from being drained. With the default `watchdog` and a period of up to a third of a second, one that has held a write for so long has tripped.

**A pulse during a death.** A proof holds only for a device that one host at a time may read: one whose watchdog any request feeds, or an adapter with unicast inputs. For all others it is a missing feature, and the loss is told by status bit 4.

In the manual's table, the rows on an adapter's outputs and inputs have [their arguments](evidence-from-devices.md#an-adapters-outputs) elsewhere. The row on rebooted couplers was not tried. Those on disks and resumes belong to other entries.

## A second reader of those two

Another model tester checked them by reading.

| Case | Verdict |
|---|---|
| The primary dies | It holds |
| It moves since the device is silent | It holds if the write's acknowledgement is lost too. Otherwise a successor that read the outputs back could tell the histories apart, on a device that allows that |
| It is drained | It is a fix only for writes that are held for under eight periods and 2 s. At periods over a third of a second the handover goes ahead before the default `watchdog` has run out, so an old write can still follow a new one with no trip. **Since then** a drain waits for eight periods at any period, and only a host that stops with no drain keeps the 2 s |
| A pulse during a death | **It is still no proof for the devices that it names.** An adapter with unicast inputs may take an input-only connection from the standby. A standby that reads only while it gets scans would feed a watchdog for about a period too long, and no more. The proof holds for a device that serves one reader |
