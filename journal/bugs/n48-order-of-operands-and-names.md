# Operands ran right to left, and names resolved to the wrong thing

- **Found by** model testers: `leads/named_operands_run_right_to_left`, `leads/enumerator_beats_variable_in_mux`, `language/instance_named_min_breaks_timers`.
- **How it showed.** Calls in named operands ran in the order of the parameters. An enumerator hid the selector of a MUX. A timer called Min broke all timers.
- **Cause.** Operands were put in order before they were evaluated, the selector had the result's type as its hint, and the library saw the program's globals.
- **Fix.** Operands with calls are evaluated first, as written. The selector has no such hint. The library's calls pass over globals.
- **Test.** `Operands.*`, `Names.*`.
- **Cost.** A stored revision keeps the old meaning until the next deploy ([why](../language-rules.md#the-third-rules)).
