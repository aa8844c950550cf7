# Checks of word order, overlap and wiring missed variables

- **Found by** model testers of devices and of earlier leads: `devices/word_order_unchecked_in_function_block`, `devices/var_config_bit_corrupts_word_output`, `leads/overlap_in_methods_is_not_refused`, `devices/unwired_instance_gets_no_warning`, `devices/bit_past_block_gets_no_warning`.
- **How it showed.** A lamp's bit corrupted a speed, and a forgotten switch read FALSE for ever, after a clean `vplc check`.
- **Cause.** Each check had its own idea of which variables exist. One wired instance stood for all, and bits were compared by the byte.
- **Fix.** Blocks' located variables are tags. Overlaps include blocks of methods and wired members. Wiring is judged for each instance, and for each bit.
- **Test.** `Overlaps.*`, `OpenAddress.*`, `Unwired.*`.
