# A fault's resume tore a client's write

- **Found by** a model tester of the core: `resume_of_fault_tears_a_write`. Release 0.4.0 has it too.
- **How it showed.** A panel wrote 200 or 1300 to a variable that is not retained, and after a resume the program ran on 1280.
- **Cause.** The resume read the state, and patched only the bytes that differed from their initial values. A write in between changed others.
- **Fix.** The patches set every bit that is not retained, and no retained bit that shares a byte with one.
- **Test.** `WarmRestart.LeavesNoPartOfAWriteThatCameSinceTheImageWasRead`, `WarmRestart.UndoesNoWriteToWhatIsRetained`.
- **Not chosen.** Refusing the patches if anything had been written since: a busy panel would starve the resume.
- **Cost.** The resume's scan handles all of the program's memory, and a recording holds it. Standbys still get only what changed.
