# MQTT devices get needless deaths in deploys and moves of seats

- **Ids.** H39
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** MQTT devices still get needless DDEATHs in deploys and seat moves.
- **What is known.** In two of 19 runs after the fix for streams, and once under a light load. Not traced. See [outside-check-0.8.0.md](../outside-check-0.8.0.md).
- **Tried.** Eight hosts ran 24 controllers on three busy CPUs, with a stream of all at two hosts. In 4 minutes of deaths, healing, returns and deploys, no stream had a gap of 0.6 s. Nor did a disk that took 2.5 s for each sync, at a stream's host, bring one in four such rounds. That tested a guess: a host gives its streams the new seats only after it has taken its own.
- **Test.** None. It was seen only in records of long random runs, and no trigger is known, so a test could only repeat those and would pass.
