# A packing pragma was ignored in all places but one

- **Found by** a model tester of the language.
- **How it showed.** `pack_mode` did nothing, and said nothing, before `STRUCT`, for the second type of one `TYPE`, for a structure with no name, and before a FUNCTION_BLOCK.
  Nor did one with other quotes, or one in a PLCopen XML file.
- **Cause.** The parser gave it to the next declaration's outermost type.
- **Fix.** It holds for every `STRUCT` in what follows it. Another spelling is refused. One that meets no `STRUCT` draws a warning:
  an instance's layout is the runtime's own, and refusing would shut out libraries that run correctly.
- **Test.** `Pragmas.PackEveryStructureInWhatFollows`, `Pragmas.APackingThatHasNoEffectIsNamed` and `VendorFiles.AnExportedStructureKeepsItsPacking`.
  The XML has the form that attributes of methods have. No real export of a packed structure was at hand.
- **Cost.** As for [KB13](kb13-packing-is-ignored.md).
