# A host that has missed a growth takes a revoked token

- **Ids.** leads 17
- **State.** Fixed.
- **Found by** model testers of release 0.8.0.
- **How it showed.** Ten seconds after a revocation, the token shut down a host that reached only one other.
- **Cause.** It renewed its lease with two of its old three registrars, though the other went by five.
- **Fix.** Each answer names its registrars, and a lease needs enough of every such set. [Two that have both missed the growth](two-hosts-that-missed-a-growth-take-a-revoked-token.md) have an entry of their own.
- **Tests.** `Registrars.ThoseThatAnAnswerGoesByMustSufficeToo`.
