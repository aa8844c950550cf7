# Open: three failures that were each seen once

- **Found by** earlier trials, as KB25. See [rollout.md](../rollout.md) and [transport.md](../transport.md).
- **How they showed.** A deploy on 300 hosts recorded no revision. An Ethernet drill did not end. A thawed host did not get its primary back.
- **Tried.** The deploy's path was read again: it prints "in effect" only after it has read its revision back, and with no change it rightly records none. The third has a likely cause, which is fixed.
  None was reproduced, and no logs were kept.
- **To try next.** Keep the logs and a stack of each process when one recurs.
- **Test.** None, since nothing is known to make them fail.
