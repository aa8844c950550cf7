# Plants of thousands of stock devices outlive deaths with no trip only in some runs

- **Ids.** H31
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** No plant of thousands of stock devices has outlived 20 kills without trips.
- **What is known.** Read: "The musts are missed." The brief's 9,000 are shown only with vplc's own protocol, which no coupler on sale speaks. A gap of 12.5 s was mended by reading, and not run at full size. See [stock-plant.md](../stock-plant.md).
- **What has been done.** [Ending the storm](../stock-storm.md#the-result) took 3,000 adapters through 20 deaths with no trip once, and through 8 in two quiet runs of three.
- **Test.** None. It takes a whole machine of 32 quiet CPUs for minutes, and shows in some runs only. `vplc drill` at that size shows it.
