# A drill counts a regroup that has waited for its turn as unprovoked

- **Ids.** None in the index.
- **State.** Fixed.
- **Found by** a model that compared drills with release 0.8.0's.
- **How it showed.** Six kills at full size gave 250 to 328 "takeovers with no fault", where 0.8.0 had 16 to 104. Two kills among 120 slow controllers gave 75, where it had none.
- **Cause.** Since [repairs take turns](../crowding.md#repairs-take-turns), a dead standby may be voted out seconds later. The checker looked for a fault only in the last 20 periods.
- **Fix.** A regroup is provoked if a standby of the epoch that it ends fell silent as a fault struck its host.
- **Tests.** `ThreeCopies.ARegroupThatHasWaitedForItsTurnIsProvokedAllTheSame`.
