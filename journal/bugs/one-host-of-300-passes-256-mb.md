# One host of 300 passed 256 MB

- **State.** Open.
- **Found by** `bench/scale.py 300`, in one of [three runs](../three-hundred-hosts.md#for-the-release).
- **How it showed.** The largest host had 238 MB after the start, where the median had 92, and the largest of the other runs 133 and 167. It took 20 MB more in a calm spell in which the plant opened about 570 connections, and 20 more at a rack's death, as all did. Nothing tripped.
- **Cause.** It was not traced. The connections suggest that it asked all hosts for their status, for which it unpacks the whole plant. That does not explain the first 100 MB.
- **No expected-failure test.** It needs 32 cores, and showed once.
