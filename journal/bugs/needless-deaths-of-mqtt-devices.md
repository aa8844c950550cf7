# MQTT devices get needless deaths in deploys and moves of seats

- **Ids.** H39
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** MQTT devices still get needless DDEATHs in deploys and seat moves.
- **What is known.** In two of 19 runs after the fix for streams, and once under a light load. Not traced. See [outside-check-0.8.0.md](../outside-check-0.8.0.md).
- **Test.** None. It was seen only in records of long random runs, and no trigger is known, so a test could only repeat those and would pass.
