# A takeover resends a whole table, and its receivers halt

- **Ids.** takeover 8, takeover 14
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** It takes one death. A table of 248 KB goes to 8 receivers at 20 ms over 100 Mbit/s, and 16 words that are spread over it change in each scan. `vplc check` puts the links at 5%. Expected no halt. Got 7 of 8 receivers with their outputs safe. With the 16 words side by side, none.
- **Cause, read.** After a takeover the sender compares only sixteen digests (src/replica/exchange/delivery.cpp:154). One changed word costs a sixteenth, so a counter in each recipe costs all.
- **Takeover 14: how it showed.** It takes one death, at any time after a deploy has changed the receiver's program. The table of 248 KB never changes, and goes to 8 receivers at 20 ms over 100 Mbit/s. Expected no halt. Got 7 of 8 receivers with their outputs safe. With no deploy before, none.
- **Takeover 14: cause, read.** A standby's `Inflow` stays at the edition that it was made with. The new primary's first poll uses up the epoch's one guess (src/replica/exchange/inflow.cpp:133), which returns at once since the editions differ (line 111). So the fix for links in a takeover works only until the first deploy.
- **Fix.** The receiver names the sender's cycle that it holds. The sender sends the blocks that its image has changed since, with a digest of the whole, which the receiver checks. And a new primary follows the image's edition before it guesses its bundles. [The decision](../links-through-changes.md).
- **Test.** `LargeLinks.ATakeoverAtEitherEnd*`, `LargeLinks.AreNotSentAgainAtATakeoverThatFollowsADeploy` and `LargeLinks.AWrongGuessAtWhatIsHeldGivesNoValue`. On real processes, `takeover_resends_a_table_with_scattered_changes.py` and `receivers_takeover_after_a_deploy_resends_its_table.py` in `tests/open/cases`.
