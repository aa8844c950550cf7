# A storm costs each host more history in a larger plant

- **Ids.** H40
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** A storm costs each host more history in a larger plant, so writes grow with the square of the hosts.
- **What is known.** This expected failure has no entry in the known issues. It feeds K34. See [one-machines-hosts.md](../one-machines-hosts.md).
- **Test.** `KnownBugHistory.AStormCostsAHostNoMoreInALargerPlant`, as an expected failure.
