# Written text ignores `strings = "windows-1252"`

- **State.** Open.
- **Found by** a model tester of the language.
- **How it showed.** A program compared `Recipe = 'Käse'`. That was TRUE in 0.7.0. After the deploy that set `strings = "windows-1252"` it was FALSE, for the value that was carried over and also after `vplc write` of `'Käse'`. A write of `'K$E4se'` made it TRUE. The tables of `vplc run --inputs` and `--expect` differ in the same way.
- **Cause.** Only the program's literals follow `strings`. `write_text` in `st/image/tags.cpp` has only a tag, which does not know the setting, so it stores UTF-8.
- **Fix.** None yet. A tag could carry the setting, and `write_text` convert what is not an escape. MQTT and OPC UA would have to ask the tag too, where they now go by the present value.
- **Test.** `KnownBugCodesysText.ThatIsWrittenEqualsTheSameLiteral`.
