# Written text ignores `strings = "windows-1252"`

- **State.** Fixed.
- **Found by** a model tester of the language.
- **How it showed.** A program compared `Recipe = 'Käse'`. That was TRUE in 0.7.0. After the deploy that set `strings = "windows-1252"` it was FALSE, for the value that was carried over and also after `vplc write` of `'Käse'`. A write of `'K$E4se'` made it TRUE. The tables of `vplc run --inputs` and `--expect` differ in the same way.
- **Cause.** Only the program's literals followed `strings`. `write_text` in `st/image/tags.cpp` had only a tag, which did not know the setting, so it stored UTF-8. MQTT and OPC UA guessed the encoding from the present value.
- **Fix.** A tag carries the setting, and `write_text` converts what is not an escape, with `iconv`. MQTT and OPC UA pass characters on as themselves, and streams decode by the tag. Since one program has one encoding, `"windows-1252"` now covers the literals of all its files. A value that is carried over keeps its bytes, as the deploy's plan says: a `STRING` may hold data that is no text.
- **Test.** `CodesysText.ThatIsWrittenEqualsTheSameLiteral`, `Restore.TextInWindows1252ComesBackFromABackupAndFromScada`.
