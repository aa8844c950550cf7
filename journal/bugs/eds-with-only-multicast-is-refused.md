# An EDS file with only multicast inputs was refused

- **State.** Fixed.
- **Ids.** outside 9
- **Found by** a model tester.
- **How it showed.** With `multicast = true`, the refusal asked for a unicast connection.
- **Cause.** Unicast was demanded both ways.
- **Fix.** With that key, multicast inputs will do for a connection that is named, or if the file has no other.
- **Tests.** `Enip.AConnectionWithOnlyMulticastInputsIsTakenIfThoseAreAskedFor`.
