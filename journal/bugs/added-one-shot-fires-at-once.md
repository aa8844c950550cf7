# An OSRI or CTUD that a deploy adds fires at once

- **Ids.** engineer 11
- **State.** Fixed.
- **Found by** a model tester of real projects.
- **How it showed.** Both fired on an input that had been TRUE all along.
- **Cause.** Only the prescan primed them, and a deploy has none. Page 151 of 1756-RM003N has the first run of `CTUD` do so too.
- **Fix.** Each tag of these types begins with `EnableOut` FALSE, whatever was saved. A block that finds it so first does what its prescan does. A tag that has run has it TRUE, so the deploy that brings this rule loses no edge.
- **What failed.** The first fix gave the tags other initial bits. It missed each tag that is reached by a subscript that varies, or by an InOut parameter.
- **Tests.** `LogixSheets.ABlockThatADeployAddsSeesNoEdgeInItsFirstRun` and `NorDoesOneWhoseTagHasASubscriptOrWasSavedWhileItRan`.
