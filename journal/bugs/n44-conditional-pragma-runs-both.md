# Both branches of a conditional pragma ran

- **Found by** a model tester of the language: `language/conditional_compilation_runs_both_branches`.
- **How it showed.** `{IF(defined(X))}` was passed over.
- **Cause.** Only the four characters `{IF ` were looked for.
- **Fix.** `{ELSE}` and `{END_IF}` are refused too, however they are spaced, and every condition has one.
- **Test.** `Pragmas.RefuseConditionsHoweverTheyAreSpaced`.
- **Cost.** A stored revision keeps the old meaning until the next deploy ([why](../language-rules.md#the-third-rules)).
