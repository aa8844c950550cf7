# A restore takes a number for a variable that is none now

- **Ids.** disks 10
- **State.** Fixed.
- **Found by** a model tester of the disks.
- **How it showed.** 30 seconds in a `DINT` became `T#30ms`.
- **Cause.** It used the lenient parser of clients' writes.
- **Fix.** A plain number does not fit a time, a string or an enumeration, nor a list an array of more dimensions.
- **Test.** `Restore.TakesNoNumberForAVariableThatIsNoneNow`.
- **Later.** [A backup now states its types](restore-puts-a-ton-into-a-tof.md).
