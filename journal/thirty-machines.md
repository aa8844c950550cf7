# The reference plant on 30 machines

## The question

With one host to a machine, what is the shortest period that the reference plant holds through 20 silent deaths, a partition, a loss of power and a rolling upgrade from 0.7.0?
And how far is that from the network's own floor? One machine cannot tell. There all hosts share a kernel, a clock and a disk, a datagram takes microseconds, and a killed process keeps its unsynced writes.
The [last such runs](performance-to-0.5.0.md#30-hosts-on-30-machines) were of 0.4.0, which held 30 ms through seven deaths, and nothing under 40 ms through more.

The smallest plant of machines that answers it has 30 for the hosts, six for the fields, whose simulation needs the CPU, and one for the clients and etcd.
