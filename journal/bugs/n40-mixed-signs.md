# Mixed signs did not go by value

- **Found by** a model tester of the language: `language/sel_turns_negative_into_unsigned`, `language/mixed_signs_do_not_go_by_value`.
- **How it showed.** `SEL(g, -1, aUint)` was 65535, and a negative difference of two UINTs was large beside a UDINT.
- **Cause.** Choices were cast to the unsigned type, and a value's sign was judged by its narrow type.
- **Fix.** Choices use the working type, a carried value knows whether it can be negative, and MIN and MAX with a ULINT clamp first. A choice that no type holds is refused.
- **Test.** `MixedSigns.*`, which compares every pair of integer types with whole numbers.
- **Cost.** A stored revision keeps the old meaning until the next deploy ([why](../language-rules.md#the-third-rules)).
- **What a tester of the fix found.** `LIMIT` lost the sign between its two steps. Each step of it, and of `ADD` and its like, now notes the sign.
