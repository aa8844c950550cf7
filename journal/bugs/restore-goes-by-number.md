# A restore went by number where a deploy goes by name

- **Ids.** operator5 5, operator5 6, operator5 7
- **State.** Fixed.
- **Found by** a model tester of the operator's tools.
- **How it showed.** A restored reference led to another recipe, or to a global of its variable's name. Recipes shifted when their enumeration was renamed and extended. A global that had become an enumeration took its old number.
- **Cause.** A reference was saved with a plain name and numbered indexes. The legend was looked up by the type's present name. A backup with no heading of a PROGRAM was taken for one of 0.4.0.
- **Fix.** A reference is saved with its PROGRAM and the names of its indexes. A renamed enumeration is known by its values' names. Every backup has a heading, and any heading counts.
- **Test.** `Restore.ReferencesAndElementsFollowTheirNames` and `Restore.TakesNoNumberForAnEnumerationInAnyKindOfVariable`.
