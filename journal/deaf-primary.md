# A primary that alone hears no inputs

A model tester dropped one adapter's inputs at the primary's firewall. The adapter tripped, and the controller stayed there for good. The primary's own TCP connection got through, so it took the adapter for slow.

Nothing tells "only I am deaf" from "it has stopped sending": unicast inputs go to one address.

| Option | Verdict |
|---|---|
| Go by the knocks at UDP port 2222, or by what standbys hear of a multicast group | Knocks take over a second and miss a fault of one adapter's path. Most adapters use unicast |
| Have the standby open a second connection | It needs an input-only point, which the description does not have |
| Hand over at the first silence | Every stall of an adapter would move its controller |
| **Hand over as late as still saves the adapter,** if the standby takes a TCP connection | Chosen. With a moving address a handover costs nothing, and is itself the test |

The old primary would pass its proof of 100 connections within seconds, take the controller back, and be deaf again. So it stays away for 8 s, and four times as long after each return in which it heard nothing.
It still counts as reaching the adapter. Otherwise an adapter that is mute for everyone would leave a controller with no standby. The price is that `protected` may rest on a deaf standby, where neither knocks nor multicast show that.
A model tester paused an adapter, which moved the controller, and then made the successor deaf. That would not hand back to a suspect, and the adapter tripped. So a suspect is now tried too while the adapter is still in service.
An adapter that gets no outputs falls silent too. Each move then lost the finding that it had starved, so it was never kept out. The silence of an unproven connection now moves nothing.
No message has changed, so a host of 0.7.0 can be the successor.

In the simulator, at the default `watchdog` of six periods, none of 16 such faults tripped an adapter, and no output paused for two periods. An adapter that no host hears moves its controller at most six times in the first minute.

## A thread that stands still

The same holds if the lane runs while its thread for devices does not, since each has a CPU of its own. That thread then reports no silence, and all its adapters tripped after `watchdog`.
The lane now counts the orders that were not taken, and hands over after three, or half of `watchdog`. In the simulator that pauses outputs for at most five periods. The host's proof needs that thread, so it needs no absence.

## Why a stop cannot know sooner

`vplc stop` waits 2 s, and an adapter counts as safe once it has outlived its timeout on safe values. The tests' mocks have a timeout of 25.6 s, so the stop said that they "have not confirmed their safe values", as if they had failed.

| Evidence | Why it is not used |
|---|---|
| An answered Forward_Close | The adapter then takes its fault action, which may be to hold |
| A status that turns to idle, and back to run | It would prove a packet with safe values. But outputs would take their idle action meanwhile, which need not be `safe` |
| Reading the output assembly back | An adapter that always answers with zeros would pass for safe, and no hardware has been tried |

So the message now gives the true reason, and when to repeat the stop.
