# A renumbered enumeration shifts an array that it indexes as a number

- **Ids.** values 5, values 7
- **State.** Fixed.
- **Found by** a model tester of values across changes.
- **How it showed.** With `Volume[TO_INT(Which)]`, Water got Juice's volume after a deploy and after a restore.
- **Cause.** A deploy looked only while it carried a variable of that type, and a backup did not have the numbers.
- **Fix.** The layout and the backup have the values of each such enumeration, and one function compares them.
- **Tests.** `OnePlan.ARestoreAndAStartAskBeforeAnIndexThatIsWorkedOutShifts`.
