# An adapter's count of latched edges was off by two for a moment

- **Ids.** H9
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** An adapter's count of latched edges was off by two for a moment, three times; one case was never looked at.
- **What is known.** It came back in the two that were looked at. One start of OpENer also set the bit for lost edges with no cause (journal/stock-plant.md). See [outside-check-0.8.0.md](../outside-check-0.8.0.md).
- **Test.** None. It was seen only in records of long random runs, and no trigger is known, so a test could only repeat those and would pass.
- **Read again.** The checker of an earlier release compares the count with the device's clock in every scan, and allows a difference of one. If this one did the same, it would report edges that wait in the queue, which shows one in each scan. A lost or doubled pulse would not have come right again. That fits the two cases that were looked at, but the records are gone, and it says nothing of the third.
