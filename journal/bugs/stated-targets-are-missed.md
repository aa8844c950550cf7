# Four stated targets are missed

- **Ids.** H41
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** Stated targets are missed: scan overhead, calm CPU, a 2 s deploy, and 3 s for the MQTT node's takeover.
- **What is known.** 0.89 to 0.96 for 0.8; 0.78 for 0.6; 3.0 to 3.3 s; and 3.0 to 3.1 s in two runs of three (journal/figures-0.8.0.md, journal/many-tags.md). See [three-hundred-hosts.md](../three-hundred-hosts.md).
- **Test.** None. It takes a whole machine of 32 quiet CPUs for minutes.
