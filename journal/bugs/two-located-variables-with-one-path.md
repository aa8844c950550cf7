# A located variable that GET and SET both declare is lost at each restart and deploy

- **Ids.** values 25, values 26
- **State.** Fixed.
- **Found by** a model tester of values across changes.
- **How it showed.** A confirmed write of 180 became 0, and any deploy turned an output off.
- **Cause.** Both had one path, and the matcher joined none that share a key.
- **Fix.** Such variables are matched by path and address, and then in their order. One at another address gets the tag `Name_2`, so that a backup tells them apart.
- **Tests.** `OnlineChange.KeepsLocatedVariablesThatHaveOneName`.
