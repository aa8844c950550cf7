# AND, OR and XOR wrapped their operands

- **Found by** a model tester of clients, with `bit_operator_wraps_early`.
- **How it showed.** `w := (Hi * 16) OR Lo` was 129 for the bytes 200 and 1, and 3201 with `+`.
- **Cause.** The operands were cast to their common type, as in [SEL](choice-wraps-early.md).
- **Fix.** They are kept wide if one of them is worked out so. `NOT` still wraps, since it needs a width.
- **Test.** `BitOperators.WrapOnlyWhenTheResultIsStored`.
- **Cost.** A stored revision keeps the old meaning until the next deploy ([why](../language-rules.md#the-third-rules)).
