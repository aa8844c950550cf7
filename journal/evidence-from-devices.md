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
The answer comes from the port that the adapters send from. From the port that was knocked at, it [passed a stateful firewall](bugs/knock-passes-a-stateful-firewall.md) as a reply.
With `originator = "host"` nothing is tested, since every takeover trips the adapters anyway.

## An adapter's outputs

[Nothing acknowledges them](bugs/adapters-outputs-are-unproven.md). An adapter that gets none times out, but its next connection lasts 10 s without any. So the program ran nearly all the time, on one connection after the other.

| Option | Why not, or why |
|---|---|
| Keep every new connection out of service for 12.5 s | Each start and each trip would cost that, where ten periods do now |
| Send one packet, fall silent, and see the short timeout come | It works with any adapter, but each start would fault it, and some drives latch that |
| Read the output assembly back | It shows nothing while the outputs equal the fault values, so the program would have to run first |
| The Identity object's status, by ListIdentity | Chosen. Every adapter must answer that, with no session. It is asked before the first packet and after, and only a change to "run" counts |
| A configured echo word | Untried. It would prove the inputs' age too, but needs a device that echoes, and a program can do it today |
| An alarm after a timeout, and no service after a connection that ended just when a starved one would | Kept for an adapter whose status cannot tell. The program runs blind for 10 s once, under an alarm |

By its source, OpENer's status is 0 until its first packet, and then stays at "run" for good. So any status but "run" keeps an adapter out, and a "run" that was there before proves nothing.
An adapter whose status never turns costs a start 12.5 s. It is not kept out after a trip, where ten periods would become as long. A takeover with `originator = "host"` counts as such a trip. A successor asks once more on its first connection, or a sound adapter would have the alarm after each trip. It inherits the alarm with the connection, and opens a new one to an adapter that is out of service.
An adapter that a deploy adds gets only idle packets until it is driven, so it can have the alarm, but is not kept out.
On a proven connection, lost outputs still show only when the adapter times out. Asking all the time would not help, since the status stays at "run" until then.
A model tester pulled a cable for 1 s, 9 s after a connection had opened. That passed for starving, and the line stood for 13 s where 0.7.0 took 0.7 s. So an adapter now counts as starved only if it takes its next connection within half a second.

## The age of an adapter's inputs

A queue that grew let the program run on inputs that were 3.2 s old, under a `watchdog` of 0.3 s. Their numbers show that they have fallen behind, but those of an adapter whose timer is slow do too.

| Option | Why not, or why |
|---|---|
| Date them by their numbers, unless a TCP handshake is answered quickly | Built and reverted. It took a missing answer for a queue, and so [stopped a sound adapter](bugs/slow-adapter-with-no-tcp-trips.md) |
| Learn each adapter's true interval | One stall would teach too long an interval, and hide a queue from then on |
| Count only handshakes that are answered late | TCP's repeat of a lost one looks like a delay of a second |
| Count only pings that are answered late | Chosen. A ping carries its own time, needs no connection, and has the inputs' DSCP |

The wrong guess had been that waiting for a late answer notices a queue late. The answer travels in the queue with the inputs, so it arrives just when inputs of its age do. The age is the least of the lag by the numbers and the last two answers' delays.
The first 100 ms are not counted, for an adapter that is slow over pings. A delay that is there from the start shows in the quickest of the three round trips that open a connection, with no ping.

**For a second reader.** With no answer to any ping, a queue that grows by 2% and a timer that is 2% slow give the host the same packets at the same times. The second must not trip, so the first does not.
So where pings get no answer, [another question is timed](bugs/late-inputs-count-as-fresh-without-ping.md). A false trip needs a slow timer, and pings that take over `watchdog` and 100 ms for as long as that timer needs to lose as much.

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
