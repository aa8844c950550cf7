# A write or resume was refused, and took effect

- **Found by** model testers of the API and of clients' histories: `api/write_made_but_answered_400`, `api/write_made_but_answered_denied`, `api/write_made_but_denied_at_revocation`, `history/write_answered_403_takes_effect`, `history/refused_resume_restarts_controller`.
- **How it showed.** 400, 403 or 409, and the program counted the write or the controller restarted.
- **Cause.** A second host's refusal ended the search while the primary was still at work. A standby judged names by its own program.
- **Fix.** Only the primary gets a change or judges a name. A refusal is final only while no attempt is open or in doubt. See [calls.md](../calls.md).
- **Test.** `OnceTest.AnotherHostsRefusalDoesNotHideAWriteThatIsUnderWay`, `.ARefusalAfterAnUnconfirmedAttemptIsUnknown`, `.OnlyThePrimaryJudgesAName`.
- **Cost.** A wrong name on a lost controller is answered "lost", and not 400.
