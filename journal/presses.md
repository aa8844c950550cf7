# A pulse is a press that no stored state holds

## The problem

In 0.7.0 the MQTT node made TRUE and FALSE in one command as two writes, and timed the pause between them. Six bugs came from that, and three stayed open: a jog stayed on if the node died in the pause, a program that waited missed the pulse in silence, and pulses in a row merged. Each earlier fix had added a case to the node, which cannot know what the program has seen.

## Options

| Design | Why not |
|---|---|
| The compiler gives each `momentary` tag a hidden counter and a view for each task, as for latched inputs | It changes the program's id, so it cannot serve a revision of 0.7.0. Such a plant's Stop button, sent as TRUE and FALSE, would be dead from the upgrade until a deploy after the commit |
| A queue of presses in the image | It breaks the order of commands. The third of three queued starts comes after a later stop, and of two commands that each load a recipe's number, both presses see the second number |
| The primary holds the press in the request | A takeover amid a press for two slow tasks either repeats it or cuts it short. Recordings need a new field |
| The tag is TRUE in the image until a later scan resets it | A restart keeps a retained tag, as do a backup and a successor of 0.7.0. Each would need its own reset |
| The tag has the value only while the program's code runs. Chosen | |

`Program::scan` sets the tag before the code, and puts it back after. So the reference run and the replay agree with no code of their own, except one call for a scan that does not run. The state is 18 spare bytes of the image's first line, which has no name in any layout, and which no start or deploy carries. That is room for three buttons. A scan with no press costs a test of two bytes.

There is no queue. A press that finds another waits outside the scan with all of its write, and the answer waits for its last scan. A client that waits for answers therefore keeps its order.

## What it costs

- Nothing that reads a state sees a press. The flight recorder's three readers put it back in, and reads and subscriptions do not.
- Three promises conflict: every press is seen, commands keep their order, and a later stop is prompt. They can all be kept only by knowing what a stop is, so `stop_value` now serves MQTT too. An undeclared stop waits behind presses, for 7 s and one more press at most.
- Only a BOOL can be pressed. A number would need its own bytes, and a rule for a program that changes half of it. So a command word that is sent as 2 and 0 gets only the 0, with an alarm.

## What a model tester corrected

- A whole command was one write at first, so a start and a stop in it came together. The node now cuts a command after each pulse.
- A press that was cut short was refused, though a task could have seen it. A stop that waited for the program was confirmed, though a deploy could lose it. Both are now `unknown`. The flag `unseen` keeps a caller from repeating them.
- Presses of separate writes that waited for the same scan were made together, and so for one length. A count in a fast task went up by 10 for one press, beside a press for a task of 500 ms. Only stops now join another write's press. Joining those of equal length would have kept more presses a second, but a sliced task can prolong one.
- A deploy waited for a press, but not for the rest after it, which the new image lacks. Beside deploys, a task of 500 ms counted 9 to 11 of 15 presses in a row. The deploy now waits for the rest, or in a halt gives the new image a whole one.
- That alone starved deploys beside two sliced tasks, 2 of 3 against none of 17, and presses still merged: a change that waits keeps long runs from beginning, also those that a press waits for. So presses and changes take turns. A rest is now prolonged as a hold is, since a run can take longer with the button up. The rest that a change leaves is twice as long, and at first doubled again with each deploy in a halt.
- An MQTT command went on after its first write's outcome was unknown, since any later press might be a stop that nobody had declared. So `Start` could be pressed without the `Reset` and the recipe before it. Now only declared stops follow. A command that starts a machine and then stops it needs its `stop_value`.

## Repeats

A repeat of a press that a halt, a stop, a deploy or a restart had dropped was answered `done`. Each way to drop one would have needed its own note, so the rule is the reverse: an id enters the ring marked as unseen, and only the scan that completes the press clears that.

| Design | Why not |
|---|---|
| Every repeat of a press is `unknown` | Each takeover during a press would show at the panel |
| The waiting call notes the failure | It dies with its primary |
| A repeated stop presses again | An id would no longer act at most once |
| The mark flips bits of the id. Tried first | A scan cannot find such entries without knowing their ids |
| The top two bits of every entry are the mark. Chosen | The check that a repeat has the same content shrinks from 20 bits to 18 |

Release 0.7.0 compares all 64 bits, so there are no marks before the commit. Until then only the MQTT node presses, and it repeats nothing that was answered `unknown`.

## Mixed releases

The command travels as the first part of a pulse did in 0.7.0, with its last values marked. A new primary takes that for a press, whichever release the node has. An old primary writes the first values, so until the commit a new node follows with the last. That one function can go in the next release. A successor of 0.7.0 ignores a press in progress, which ends it. The count of scans that is kept with it stops a later primary from taking it up again.
