# EN and ENO were wrong in three ways

- **Found by** model testers: `language/eno_is_set_before_inputs_are_read`, `leads/disabled_method_runs`, `leads/eno_through_base_reference_is_true`.
- **How it showed.** A timer saw its own ENO as its input, a disabled method ran, and an extension's failure was reported as success.
- **Cause.** ENO was stored before the call. Methods were left out of the rules for a declared EN. A base with no ENO stood for its extensions.
- **Fix.** ENO is stored last, methods follow the same rules, and asking a base for an ENO that only an extension has is refused, with what to declare.
- **Test.** `Enable.*`.
- **Cost.** A stored revision keeps the old meaning until the next deploy ([why](../language-rules.md#the-third-rules)).
