# A silent device that a deploy removes can stay on

- **Ids.** H7
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** A silent device that a deploy removes is tried for only 10 s, and can stay on.
- **What is known.** Under "Not done". Hosts ignore its `own_watchdog`. A field's alarm for such a device is only in its log. See [safe-values-are-owed.md](../safe-values-are-owed.md).
- **Test.** `tests/open/cases/removed_silent_device_stays_on.py`, as an expected failure.
