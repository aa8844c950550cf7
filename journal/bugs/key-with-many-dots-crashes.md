# A key with very many dots ends `vplc check` with SIGSEGV

- **State.** Fixed.
- **Ids.** sizes 7.
- **Found by** a model tester.
- **How it showed.** A table's name of 200,000 parts overflowed the stack.
- **Cause.** The TOML parser limits nested braces, but not the parts of a key.
- **Fix.** A key of over 32 parts is refused before parsing, with its line.
- **Tests.** `TomlText.AKeyOfVeryManyPartsIsRefusedButDotsElsewhereAreNot`.
