# An MQTT command went on after its first write was refused

- **Found by** a model tester of clients, from the code.
- **How it showed.** A `DCMD` with a bad setpoint, `Go` false and `Go` true is two writes. The first would be refused, and the second set `Go`.
- **Cause.** A command's writes waited as if each were a command.
- **Fix.** A refusal ends its command. An unknown outcome does not, since a pulse that may have begun must end.
- **Test.** `Errands.ARefusedWriteEndsItsCommandAndNoOther`.
- **Cost.** None.
