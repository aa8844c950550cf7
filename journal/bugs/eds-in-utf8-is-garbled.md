# An EDS file in UTF-8 has garbled names

- **Ids.** engineer 20
- **State.** Fixed.
- **Found by** a model tester of real projects.
- **How it showed.** A parameter with an umlaut could not be named.
- **Cause.** Each byte was read as a character of Latin-1.
- **Fix.** Bytes that are valid UTF-8 are read as that. The stored copy is unchanged.
- **Tests.** `Enip.AnEdsFileMayBeInUtf8OrInLatin1`.
