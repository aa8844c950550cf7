# A FOR left its counter's subrange

- **Found by** a model tester of the language: `language/for_counter_leaves_its_subrange`.
- **How it showed.** The body ran with 20 in an `INT(1..9)`, and a sound loop left 10, which a restore refused.
- **Cause.** The loop went by the base type.
- **Fix.** A round outside the range faults, and a backup marks a counter that was left past it as `INT#10`, which a restore takes back.
- **Test.** `ForLoop.FaultsAtARoundOutsideItsSubrange`.
- **Cost.** A stored revision keeps the old meaning until the next deploy ([why](../language-rules.md#the-third-rules)).
- **What a tester of the fix found.** The first fix also held the counter at its limit afterwards. That broke a search which tests `IF i <= 5` after its loop, and is undone.
