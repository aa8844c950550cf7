# An MQTT pulse stayed on if the standby died amid it

- **Ids.** clients5 3
- **State.** Fixed.
- **Found by** a model tester of the clients and connectors.
- **How it showed.** The release was refused with `has no standby`, and the motor ran on.
- **Cause.** Only stops were made without a standby.
- **Fix.** A last part that names only tags which its command has begun is marked, and is made like a stop. If a later part is refused, those tags are still turned off.
- **Test.** `test_one_ends_though_the_standby_dies`.
- **What failed.** At first they got any last value, which started a motor without its new speed (fixes9 1). `test_a_start_is_not_made_without_the_rest_of_its_part` has that.
