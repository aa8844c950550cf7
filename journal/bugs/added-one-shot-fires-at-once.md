# An OSRI or CTUD that a deploy adds fires at once

- **Ids.** engineer 11
- **State.** Open for a tag that is reached by a subscript that varies, or by an InOut parameter.
- **Found by** a model tester of real projects.
- **How it showed.** Both fired on an input that had been TRUE all along.
- **Cause.** Only the prescan primed them, and a deploy has none.
- **Fix.** Their tags begin primed, as page 151 of 1756-RM003N says of the first run of `CTUD`. A new tag that is reached only by a subscript that varies, or by an InOut parameter, does not.
- **Tests.** `LogixSheets.ABlockThatADeployAddsSeesNoEdgeInItsFirstRun`, and the expected failure `KnownBugOfAddedBlocks`.
