# In a plant's first run, a panel's older start undoes another client's stop

- **Ids.** wires 1
- **State.** Fixed.
- **Found by** a model tester of the clients and connectors, on real processes.
- **How it showed.** A panel's start waited behind its own press. A stop by HTTP was confirmed, and the start was then made, in 5 tries of 5. After one restart of the plant it was refused.
- **Cause.** The rule for a new run left out the first, and the rule for other clients' stops had been put under the same condition.
- **Fix.** Both rules hold in every run.
- **Tests.** `test_a_panels_start_undoes_no_other_clients_stop_in_a_plants_first_run`.
