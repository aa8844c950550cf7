# Tests of the way that do no harm

The hosts test their way to each stock device, so that a controller can leave a host that is cut off. Testers showed that these tests did harm with no fault, and missed one fault.
Each figure below is one run of the script that its bug names, on two or three busy CPUs.

| Problem | Rule | Before | After |
|---|---|---|---|
| [All devices were tested in one period](bugs/tests-of-the-way-trip-modbus-devices.md) | A routine test opens four connections at once, and spreads the rest over 16 periods or 1 s. An urgent one takes a sample | 24 trips every 2 s | None in 12 s |
| [A slow device had up to eight connections](bugs/tests-need-eight-connections.md) | Its usual delay is no silence, a test waits for the last one's handshakes, and a fourth seat tests last | `degraded` three to five times in 22 s | Never |
| [One lost handshake moved the controller](bugs/lossy-devices-move-the-controller.md) | Where another seat loses packets too, it takes six in a row | 8 to 36 moves a minute at 3% | One away and one back |
| [A port that no longer sends went unnoticed](bugs/mute-primary-trips-its-stations.md) | The primary pings one device about once a period | 3 trips in 3 cuts | None |
| A deaf host was a suspect, so [drains waited](bugs/drain-waits-for-suspect-hosts.md), and [it stayed the standby](bugs/two-deaf-hosts-keep-a-controller.md) | It says that it is absent, which is apart from its proof | Minutes, or for ever | Seconds |

The rules were built together, so what each of the first two rows' parts gains alone is not known.

## What was not chosen

| Option | Why not |
|---|---|
| Let an urgent round adopt a handshake that is under way | Its answer may have left the device before that fell silent, and would then rule out a reboot that has happened |
| Sample all Modbus devices alike | Each that stays silent needs a test of its own to rule out a reboot, or to change to its second address. Those are added by 125 ms |
| A ping from each controller in each period | At 20 µs each, that is about a sixth of a small controller's work. So a thread sends one for each card, and its other controllers join in once that goes unanswered |
| Ask a station by DCP, and not by ping | A station that has been asked may ignore other senders for seconds, such as an engineer's tool |
| Three failed tests only towards the seats that are lossy | A third seat that had lost nothing yet still drew the controller. The script saw three moves |
| Wait 32 s before an adapter that is out is tried on a host that has failed | The waiting host never counted as deaf, so the others came back to it more often: 9 moves in the first minute, against 6 |

## What it costs

A standby that is cut from some Modbus devices is found up to a second later. While another seat is a suspect, a cut primary hands over about a fifth of a period later, and while one is lossy about half a period.
A thread that drives adapters or stations sends up to 100 pings a second through each card, and [pauses if one is lost](bugs/primarys-pings-crowd-out-the-standbys.md). Nothing was added to a scan.
Two fields of an answer to a test, which 0.8.0 leaves at zero and ignores, now say that the sender is absent or lossy. During a roll, a primary of 0.8.0 returns to a deaf host every 8 s, which trips nothing.
