# With 250,000 tags, the MQTT node has no memory to spare

- **State.** Open.
- **Found by** a model tester, whose four hosts took 310 to 560 MB.
- **How it shows.** With 250,000 exposed tags of 45 characters, each of four hosts with little else to do now takes up to 165 MB, and the MQTT node up to 253 MB. A stream of all those tags takes about 100 MB more of the host that serves it. The reference load comes on top too, and a deploy that changes the exposed tags has both lists for a while.
- **Cause.** A subscription keeps 184 bytes for each tag, of which 96 are three strings that are mostly the same or empty. A host that samples a tag keeps about 400.
- **No expected-failure test.** `bench/plant_clients.py mqtt --tags 250000 --hosts 4 --deploys 3` prints the peaks.
- **To try next.** Share a reading's type between tags, and keep its `problem` apart.
