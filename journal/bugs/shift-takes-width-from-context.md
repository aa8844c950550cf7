# A shift took its width from its context

- **Found by** a model tester of clients, with `shift_takes_width_from_its_context`.
- **How it showed.** `b < SHL(1, 8)` was FALSE for a `BYTE`, and `b := SHR(TRUNC(r), 8)` was 0.
- **Cause.** The type that the context wanted became that of the shifted value.
- **Fix.** `SHL` and `SHR` of a value with no type of its own work in at least 32 bits, and wrap when stored. Rotations are as before.
- **Test.** `Shifts.OfAValueWithNoTypeLoseNoBitsToTheirContext`.
- **Cost.** A stored revision keeps the old meaning until the next deploy ([why](../language-rules.md#the-third-rules)).
