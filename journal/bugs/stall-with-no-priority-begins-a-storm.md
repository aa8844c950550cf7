# With no real-time priority, a stall begins a storm

- **Ids.** overload 11
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** Twelve hosts of the reference plant used 77% of two CPUs. After one stall they had about 1,500 trips a second, for as long as they were watched. At 55% they recovered.
- **Cause, traced.** Datagrams tripled, and the largest part was for witnesses. Late couplers draw probes of all seats, and put a witness into the roster, which then gets frames and answers them. Only the probes are rationed. See [storms.md](../storms.md#lanes-with-no-real-time-priority).
- **Fix to try.** Take in no witness while the lane recovers and hears the field.
- **Test.** `tests/open/cases/stall_with_no_priority_begins_a_storm.py`, as an expected failure.
