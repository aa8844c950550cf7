# Free memory creeps up over hundreds of deploys

- **State.** Open.
- **Found by** the model that measured [a host's memory](../where-a-hosts-memory-is.md).
- **How it shows.** Six hosts with 120 controllers had 139 to 148 MB after 30 deploys of all programs, and 151 to 169 after 120. That is 0.1 to 0.25 MB for each, and it had not levelled off. At that rate, a host of the reference plant would pass 256 MB after some hundreds.
- **Cause.** Not a leak: by `heaptrack`, what is in use grew by 1.2 MB from the 12th to the 60th deploy of a smaller plant, and what is resident by 14. The growth is in the heaps of short-lived threads and of the API's, and at first in the recorder's. Most likely it is holes that nobody gives back, so it should end, but that was not seen.
- **To try.** Do all of a deploy's work on one thread that stays.
- **Test.** None. It takes over a hundred deploys, and many minutes, to show.
