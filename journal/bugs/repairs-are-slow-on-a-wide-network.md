# After a death, slow controllers wait seconds for their second standbys

- **Ids.** None in the index.
- **State.** Open for second standbys. [First ones no longer wait](first-standby-waits-for-turns.md).
- **Found by** a model that compared drills with release 0.8.0's.
- **How it showed.** In a drill of 120 controllers at 100 ms on six hosts, all standbys were back 15.8 s after a kill. Release 0.8.0 took 0.26 s. No controller was degraded, since each had two standbys.
- **Cause.** [Repairs take turns](../crowding.md#repairs-take-turns), and a fill sends 16 fragments a period. That is what keeps a death on a narrow network from tripping lines, and a lane cannot know that its network is wide.
- **Tried.** Both designs failed on simulated cables that pass three times the calm packets. The figures are deaths that tripped a line, of 12, on three hosts with 64 KB states.

  | Design | The drill | One standby | Two standbys |
  |---|--:|--:|--:|
  | As it is | 15.8 s | 0 | 0 |
  | Turns halve every four periods while no answer is late, and a late answer caps that | About 2.6 s | 12 | 5 |
  | The same, every eight periods | Not run | 12 | 1 |
  | One fragment in two round trips of the greeting | 15.5 s | 11 | 8 |

  A lane that probes learns the limit only by passing it. Round trips tell nothing, since a limiter lets the first packets pass at once. A line that trips is worse than a late second standby, so we kept the turns.
- **Fix to try.** Let the description state the packets that a cable passes, as it states the bits.
- **Test.** `KnownBugWideNetwork.SlowControllersHaveAllTheirStandbysSoonAfterADeath`.
