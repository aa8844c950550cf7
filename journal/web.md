# The web page and the metrics

The page must outlive the host that served it, and cost the hosts little.

## Where a gap is measured

The promise is about gaps at the couplers, which hosts did not count at all.

| Option | For | Against |
|---|---|---|
| From the segments' answers | Includes the way to the coupler | Work for each answer, and a lost answer looks like a gap |
| From the owner's own release times | Once a scan, with a time that it has already | Blind to the network beyond the host |

We took the second, and count the couplers' trip reports beside it to cover what it cannot see. Its cost
on the scan path, a few comparisons and additions, was not timed.

Counted by the owner alone, the gap that matters most would never appear: at a takeover one copy begins
it and another ends it. So a standby notes when each scan arrives, and counts from there if it wins.

We checked this against a drill, with the page open and Prometheus scraping every second: 60 controllers
on 9 hosts at `--stretch 25`, and one silent kill. The verdict was `held`. The drill saw 13 takeovers, and a
longest gap at the couplers of 1.35 periods. Of 9,650 gaps in Prometheus, exactly 13 were over 1.25
periods, and none over 1.5. The page had been served by the killed host, and went on from the next.

## Live tags cost more than the whole overview

At first the page asked one host for everything, and let it relay. We expected the survey of all hosts
to be the cost. But with 600 controllers at `--stretch 100`, that host's API threads used 85 ms of CPU a
second, and the slowest machine's picture had faded.

A read waits for a scan. While a relay waits, it asks the controller's other hosts again and again, in
case the primary is frozen. And the page gave up after 2.5 s and asked anew, so reads of a 10 s controller
piled up. Now the page asks the primary itself, and waits three periods longer.

| Reads | The serving host | All hosts together |
|---|---|---|
| Relayed | 57 ms a second | 97 |
| Sent to the primary | 3.9 | 9.6 |

These are CPU times of the API threads over 12 s, one run each, with the overview open on 60 controllers
and 9 hosts at `--stretch 100`, on a busy shared machine. Over TLS, at `--stretch 25`, the second row was 18
and 48. We did not measure 600 controllers again.

The price is that a browser must reach and trust every host, which failing over needs anyway.

## The browser's own timeline was a mistake

At first the page made its timeline from the differences between overviews, so that hosts had nothing to gather or merge.
But an operator opens the page because something has happened, and it then said "Nothing has happened yet". It now shows
[the hosts' history](../docs/history.md), which it asks for every 2 s. That lost one row, for a gap over two periods with no trip. A controller's page
and Prometheus still count those.

## Saying what to do

The page named a state, such as `lost`, and left the rest to the manual.

| Option | For | Against |
|---|---|---|
| Buttons that resume, start and reset | One click | A page on the wall would need a token that moves machinery. A coupler is reset, and a host started, on another machine anyway |
| Advice worded by the hosts | `vplc status` could share it | The worst trouble is that no host answers |
| A table in the page: test, consequence, steps | Works with a token that only reads | Commands can drift from the program, and a host's alarm is sorted by its words |

We took the third. Against drift, `tests/web/test_advice.py` causes troubles, runs the commands as the page prints them,
and waits for each to end. It does not cause the hosts' alarms. One that no pattern knows is shown in its own words, with general advice.

Screenshots changed the layout twice. In a side column, seven troubles took 1,350 pixels of height beside an empty page, and pushed the history out of
sight. As rows across the page they take 620. And naming each troubled controller among the squares broke the grid of a 600-controller plant into ragged
rows, so names are in the advice, and appear when a line is chosen or searched.

At the reference load on a busy machine, harmless takeovers and handovers pushed a host's death out of the history's first screen within 4 s. Hence the switch for alarms only.

## Keeping the focus

The page replaced any row that differed, and a line's row holds 43 controllers, so any change among them took the keyboard's focus. It now changes
elements in place, matched by a key. That also keeps a selected command and an open fold. A framework would do the same, but the page has no
build step, and this takes 45 lines.

## A test that the plant outran

To see the alert for a lost controller, the Prometheus test first stopped its primary and then its
standby. The alert never came: the controller lived on, on the two other hosts. Finding the second process
had evidently taken long enough for a new standby to be paired. The test now kills every host and starts one.

## Killing a host from the page

A button that kills a host shows a takeover better than any text. It exists only with `--demo`, since on a real plant one wrong click would spend a standby.
