# Initial values were wrong

- **Found by** model testers: `language/initial_value_depends_on_declaration_order`, `language/twincat_enum_starts_at_wrong_value`, `leads/instance_constant_reads_other_than_used`.
- **How it showed.** A value that named a later one was worked out from 0. A TwinCAT enumeration started at -1. Clients read another constant than the code used.
- **Cause.** Such values were set in order of declaration. The standard's first value was used for all files. Code folds a constant from its block's declaration.
- **Fix.** They are set after what they read. A TwinCAT file starts at 0 if that has a name. Setting a constant for an instance is refused.
- **Test.** `InitialValues.*`.
- **Cost.** A stored revision keeps the old meaning until the next deploy ([why](../language-rules.md#the-third-rules)).
- **What failed.** Beckhoff's manual has two editions. The earlier states the exception for 0, as Schneider's manual for CODESYS does, and the later says only "the top component". The explicit text was followed. PLCopen XML may come from OpenPLC, so it keeps the standard's rule.
