# An input that the program assigns was scaled again

- **Found by** a model tester of the core (`assigned_input_is_scaled_again`).
- **How it showed.** With `Level := Level * 10` on an input of 7, one late answer made a coupler apply 700. With a silent coupler the value grew in every scan.
- **Cause.** The image was the only copy of the last inputs, and a scan with no sample left it as the program had.
- **Fix.** A program that may write to `%I` gets a second area, with each wired input XOR what its coupler gave (`src/st/input_differences.hpp`).
  Each scan first puts the inputs back from it, on whichever copy, and so does an online change. Status bytes are included. The checker does the same.
- **Not chosen.** Putting inputs back after each scan needs no room, but panels, links and `vplc run` show the assigned value today, and would have changed to the raw one.
- **Test.** `AssignedInput.*`, `AssignedInputs.AreCarriedToAnotherProgramAsTheCouplerGaveThem` and `Inputs.OnlyAProgramThatMayAssignOneKeepsItsDifferences`.
- **Cost.** Such a program's `%I` counts twice, and each scan passes over it three times. Taking an input's address counts as assigning it. Others keep their ids.
  A stored revision keeps the bug until the next deploy ([why](../language-rules.md#the-third-rules)).
  Following any pointer counts too, since one can be moved there from another variable.
