# A FOR left its counter's subrange

- **Found by** a model tester of the language: `language/for_counter_leaves_its_subrange`.
- **How it showed.** The body ran with 20 in an `INT(1..9)`, and a sound loop left 10, which a restore refused.
- **Cause.** The loop went by the base type.
- **Fix.** A round outside the range faults, and the counter ends at its limit.
- **Test.** `ForLoop.KeepsItsCounterInItsSubrange`.
- **Cost.** A stored revision keeps the old meaning until the next deploy ([why](../language-rules.md#the-third-rules)).
