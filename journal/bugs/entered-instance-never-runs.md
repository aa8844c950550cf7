# A new instance that its owner's `FB_init` enters in a list never runs

- **Ids.** values 22
- **State.** Fixed.
- **Found by** a model tester of values across changes.
- **How it showed.** A deploy added a valve, was not refused, and the valve was never called.
- **Cause.** Writes to an instance's own members were passed over.
- **Fix.** The plan asks if a carried reference's initial value leads to a new instance.
- **Tests.** `OnlineChange.AsksBeforeAnInstanceMissesANewOneThatItsSetUpEnters`.
