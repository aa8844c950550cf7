# Deploys keep the compiler's memory

- **Ids.** stress 9
- **State.** Fixed.
- **Found by** a model tester of crashes and growth.
- **How it showed.** Deploys of a program of 600 KB left a host with 260 to 530 MB.
- **Cause.** Only a thread can give back what is free in its own heap. The one that compiled had ended, so each of its heaps kept the 125 MB of its peak. So did each thread of the API that had planned a change. A lane's last call also held on to a program that had been given up.
- **Fix.** The thread that compiles gives back what it has freed. If the program is large, it stays until that has gone, and gives back the rest. A thread of the API gives back after a request that took 16 MB. The call lets go at once. Such a host has 110 to 157 MB after three to six deploys. [More](../where-a-hosts-memory-is.md).
- **Tests.** `test_a_host_gives_back_what_the_compiler_took` and `OwnHeap.GivesBackWhatMakingTookAndThenWhatWasMade`.
