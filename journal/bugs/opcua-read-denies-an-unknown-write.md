# An OPC UA read denied a write whose outcome was unknown

- **Ids.** clients5 8
- **State.** Fixed.
- **Found by** a model tester of the clients and connectors.
- **How it showed.** On the last of two hosts, each write got BadTimeout and was made. The next read was Good, with the old value.
- **Cause.** Only a confirmed write made later reads wait.
- **Fix.** After an unknown outcome, reads wait until the server has caught up with the controller.
- **Test.** `test_a_read_shows_a_write_that_one_disk_has`.
