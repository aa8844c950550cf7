# The program misses an MQTT pulse that is no declared stop, or is a number

- **Ids.** H6
- **State.** Open.
- **Found by** a model that read the journal. Release 0.8.0 had closed the first of these by asking for less.
- **How it shows.** A pulse of a Stop button with no `stop_value` is refused while the program waits for a coupler, and waits up to 7 s behind presses. A command word that is sent as 2 and 0 gets only the 0. Each raises an alarm, but the machine runs on.
- **Cause.** With no `stop_value`, the pulse of a Stop is the very same as that of a Jog. A press has room for one bit.
- **Fix.** Only for a number whose earlier value is its `stop_value`. That is now a write of its own, since a node that dies after it only leaves the machine stopped. `CommandWordTest` shows it. For the rest there is none. To keep every pulse through a wait would start a jog late and unasked, which is worse, and nothing in the command tells the two apart. A number could be pressed only by holding its bytes in the list of presses and in each view, which was not tried. To write it twice instead would leave the command on if the node died in between.
- **Tests.** `tests/mqtt/test_open_pulses.py`, as expected failures.
