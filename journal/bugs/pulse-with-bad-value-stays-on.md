# A pulse stayed on if its end came with a bad value

- **Ids.** clients3 2
- **State.** Fixed.
- **Found by** a model tester of the clients.
- **How it showed.** One MQTT command had a jog, its release and a speed out of range. The motor stayed on.
- **Cause.** The primary saw one write at a time.
- **Fix.** The first write carries the later values, which the primary only checks. To make the release alone would be wrong where the last part is a start with its recipe.
- **Test.** `test_a_pulse_is_not_made_beside_a_bad_value`.
