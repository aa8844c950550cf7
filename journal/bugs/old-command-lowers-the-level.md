# A command of the earlier release took a committed plant back to the old rules

- **Ids.** leads 19, operator 15, operator 16
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** While the hosts were off, its stop, deploy or rollback recorded a revision. Outputs changed at the next start, or a controller that had moved never started.
- **Cause.** It wrote the revision without the keys that it did not know, and hosts took that up.
- **Fix.** Of a revision that lowers the level, hosts take only the holds, and fields take nothing. The next deploy builds on the last one before it.
- **Tests.** `OldCommands` in tests/released/upgrade_revisions.py, and `InForce` in tests/deploy/recovery_test.cpp.
