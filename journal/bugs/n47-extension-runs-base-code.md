# An extension ran its base's code

- **Found by** a model tester of the language: `language/extension_runs_code_of_its_base`.
- **How it showed.** A private method that was called through a pointer, and any method after an output into a reference, were the base's.
- **Cause.** Private calls were never dispatched, and an output overwrote the class mark.
- **Fix.** Such a call runs the class's own copy of that method, and an output keeps the mark.
- **Test.** `Extension.RunsItsOwnMethodsHoweverItIsReached`.
- **Cost.** A stored revision keeps the old meaning until the next deploy ([why](../language-rules.md#the-third-rules)).
