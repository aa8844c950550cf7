# The fault page promised more than the known issues allow

- **Ids.** H38
- **State.** Fixed.
- **Found by** a model that read the manual.
- **How it showed.** docs/faults.md gave three periods as the longest pause of a stock device, "Go on" for a dead server, and "never a wrong value", with no word of the open bugs that break each. It also called dead units behind a gateway undecidable, which the known issues list as a bug.
- **Cause.** The two pages were kept apart.
- **Fix.** Each of those promises links to the bugs that break it, and the gateway is only a known issue. The promises are unchanged, and those bugs stay open.
- **Test.** None, since only wording changed.
