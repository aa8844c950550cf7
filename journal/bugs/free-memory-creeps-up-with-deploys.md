# Free memory creeps up over hundreds of deploys

- **State.** Open.
- **Found by** the model that measured [a host's memory](../where-a-hosts-memory-is.md).
- **How it shows.** Six hosts with 120 controllers had 139 to 148 MB after 30 deploys of all programs, and 151 to 169 after 120. That is 0.1 to 0.25 MB for each, and it had not levelled off. At that rate, a host of the reference plant would pass 256 MB after some hundreds.
- **Cause.** Not a leak: by `heaptrack`, what is in use grew by 1.2 MB from the 12th to the 60th deploy of a smaller plant, and what is resident by 14. The growth is in the heaps of short-lived threads and of the API's, and at first in the recorder's. Most likely it is holes that nobody gives back, so it should end, but that was not seen.
- **Over 1,000 deploys.** Three hosts with 12 small controllers had 38 to 42 MB after 10 deploys of all programs, 53 to 57 after 30, 59 to 64 after 100, 69 to 73 after 500, and 73 to 77 after 1,000. So it slows to 0.7 MB for each hundred, but had not ended. `heaptrack` found 15 MB in use, and only the history's index had a block for each deploy.
- **Tried.** With `MALLOC_ARENA_MAX=1` they grew by 2 MB from the 30th to the 200th deploy, against 8 to 10. So most of it is the many heaps, each of which comes to keep a deploy's peak. That setting is no fix, since the lanes would then wait for every other thread's allocations.
- **To try.** Do all of a deploy's work on one thread that stays.
- **Test.** None. It takes over a hundred deploys, and many minutes, to show.
