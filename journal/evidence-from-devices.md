# Evidence for what the status says of devices

Five answers were given for want of bad news, or an alarm for want of good news. Each now rests on something that was seen. None needs a level: hosts of 0.7.0 skip the new fields, and are then treated as before.

## A standby's UDP port 2222

[A standby was called sound](bugs/standby-without-adapter-inputs.md) on a TCP connection, while inputs come by UDP, and only to the primary.

| Option | Why not, or why |
|---|---|
| Learn it at the takeover, and move back | The adapter has tripped by then |
| A datagram to itself | It comes in by loopback, which firewalls let pass |
| ListIdentity from port 2222, so that the adapter answers there | It needs UDP 44818, which the manual never asked firewalls to open |
| Multicast inputs | Not every adapter offers it, and it is a larger change |
| A knock at the moving address, which the primary answers | Chosen. Both datagrams go from port 2222 to 2222 in the adapters' network, and no host needs to know another's address there |

A firewall that lets in only the adapters would fail every knock on a line that works. So silence counts only while the primary has been answering some host's knocks for a second. With such a firewall on all hosts, the port stays untested.
A host that missed the announcement of a move would knock at the old primary for up to a minute, so an unanswered knock also asks by ARP.
With `originator = "host"` nothing is tested, since every takeover trips the adapters anyway.

## An adapter's outputs

[Nothing acknowledges them](bugs/adapters-outputs-are-unproven.md). An adapter that gets none times out, but its next connection lasts 10 s without any. So the program ran nearly all the time, on one connection after the other.

| Option | Why not, or why |
|---|---|
| Keep every new connection out of service for 12.5 s | Each start and each trip would cost that, where ten periods do now |
| Read the Identity object's status, or the output assembly | Untried. With no hardware to try, a device that reports it wrongly would stop a sound line |
| A configured echo word | Untried. It would prove the inputs' age too, but needs a device that echoes, and a program can do it today |
| An alarm after a timeout, and no service after a connection that ended just when a starved one would | Chosen. The program runs blind for 10 s once, under an alarm |

The first connection of a run has no alarm, since every start would have one.
A model tester pulled a cable for 1 s, 9 s after a connection had opened. That passed for starving, and the line stood for 13 s where 0.7.0 took 0.7 s. So an adapter now counts as starved only if it takes its next connection within half a second.

## The age of an adapter's inputs

**This was built and then reverted,** since it [stopped a sound adapter](bugs/slow-adapter-with-no-tcp-trips.md). `unfinished/late-adapter-inputs.patch` has the code and its tests.

A queue that grew let the program run on inputs that were 3.2 s old, under a `watchdog` of 0.3 s. Their numbers show that they have fallen behind, but those of an adapter whose timer is slow do too.
The answer to a TCP handshake waits in the same queue, or in one of lower priority. So a quick answer, even a refusal, clears the lag, and otherwise the inputs are dated by it. In the same experiment the oldest were then 0.6 s old.

The first 200 ms of lag are not counted. At a period of 2 ms a sound adapter would otherwise have 12 ms for a handshake, and one lost packet would trip it.
Learning each adapter's true interval would spare a slow one its handshakes, at most one in a quarter of `watchdog` and 50 ms. It was not built, since one stall would teach too long an interval, and hide a queue from then on.

## Rebooted couplers

[`protected` was false for 2.7 periods](bugs/protected-after-a-field-restarts.md). The first period is the wait for the next frame's answer. The rest had not been traced: answers with a new clock are passed over while the old clock's last is under two periods old, and then the standbys need the new roster.
An answer that is passed over now still marks its segment. The test kills the primary at each twentieth of a period for five periods after that answer.

## Pulses in a handover

[Each change of primary raised `edges_lost`](bugs/takeover-loses-a-devices-pulse.md), and a drain did lose what the old primary read after its last scan, which is a whole period's edges.

| Option | Why not, or why |
|---|---|
| Put them into the offer | The old primary reads on for most of a period after it |
| Let both hosts read for a while | They would count an edge twice, and reads may feed a watchdog |
| Send them as the old primary takes its successor's first scan | Chosen. That is when it stops reading, and the successor has not begun |

An edge in the pause between the two is found from the levels, as before. A whole pulse in it cannot be, so the pause is measured, and the alarm stays if it is longer than two polls or 1.5 periods.
The rule does not ask whether the handover was planned. A death sends no word, so its alarm comes one scan later than it did.
A device with a `setup` is not read until the successor may write. With a short `poll` its handovers still raise the alarm, and rightly.
