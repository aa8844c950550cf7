# SEL and MUX wrapped a choice before it was stored

- **Found by** a model tester of the language, with random expressions of mixed signs.
- **How it showed.** `d := SEL(TRUE, i, u - i)` wrapped to `INT`, though `d := u - i` did not.
- **Cause.** The choices were kept in 32 bits only if their common type was unsigned and one could be negative.
- **Fix.** They are also kept so if one of them is worked out in more bits than that type has.
- **Test.** `Selections.AChoiceWrapsOnlyWhenItIsStored`.
- **Cost.** A stored revision keeps the old meaning until the next deploy ([why](../language-rules.md#the-third-rules)).
  Under the present rules, a program with such a choice gets another id even if its results are the same, as `bench/st/earlier/shift_report.st` does.
