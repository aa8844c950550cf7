# A PROGRAM that is added to a receiver puts a held link back to `initial`

- **Ids.** scada 25
- **State.** Fixed.
- **Found by** a model tester of SCADA's interfaces.
- **How it showed.** The output went from 42 to 7 while the sender was stopped.
- **Cause.** Links were matched by the tag's name, which had gained its PROGRAM's.
- **Fix.** They are matched by the variable that the change carries.
- **Tests.** `ChangedLink.KeepsItsStateWhenASecondProgramQualifiesTheNameOfItsVariable`.
