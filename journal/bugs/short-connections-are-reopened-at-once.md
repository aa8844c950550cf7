# An adapter whose connections keep ending is opened again at once

- **State.** Fixed.
- **Found by** the drills of [a plant of stock devices](../stock-storm.md).
- **How it showed.** A host that was short of CPU lost each adapter's connection within a second, and opened the next at once. That work kept it short of CPU.
- **Cause.** The pause before a new connection did not depend on how the last ones had ended.
- **Fix.** After three connections in a row that lasted under a second, the pause is 0.2 s, and doubles up to 1.6 s.
- **Test.** `tests/open/cases/short_connections_are_reopened_at_once.py`. Release 0.8.0 never pauses for over 0.25 s in it.
