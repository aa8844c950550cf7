# PID left its limits

- **Found by** a model tester of the language: `language/pid_ignores_bad_limit`.
- **How it showed.** With a limit that was not a number, Y ran to 1020 of 100.
- **Cause.** A comparison with such a value is false, which turned the limit off.
- **Fix.** Such a limit, TN or FILTER keeps Y and sets OVERFLOW.
- **Test.** `Pid.KeepsItsOutputIfALimitOrATimeIsNoNumber`.
- **Cost.** A stored revision keeps the old meaning until the next deploy ([why](../language-rules.md#the-third-rules)).
