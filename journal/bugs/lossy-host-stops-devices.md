# A host that loses packets can trip stock devices

- **Ids.** J59
- **State.** Open.
- **Found by** [the audit](../audit.md#what-it-found). [Six rules](../lossy-host.md) have made it rare at 30 to 80% of loss, and that entry has the rates.
- **Cause of the rest.** A host that hears almost nothing can still fence the others, since its claims get out. It then gets no lease, and they wait for it. A loss of a few percent [is mended](../lost-answers.md), except behind a field.
- **To try next.** Let a voter promise only to a candidate that has shown that it hears. That changes every election, so it needs the model first.
- **Test.** `KnownBugLease.NoHostThatLosesPacketsStopsTheLine` is an expected failure.
