# A repeat with the tag in another letter case counted twice

- **Found by** a model tester of clients: `repeat_in_other_letter_case_counts_twice`.
- **How it showed.** `Deposit`, and then `deposit`, with one id.
- **Cause.** The id was hashed with the name as it was typed.
- **Fix.** A name that is typed otherwise than it is declared is hashed in capitals. A repeat looks for that, for the declared spelling and for the typed one. The first try, which hashed the declared one, caused [another bug](repeat-across-a-respelling-deploy.md).
- **Test.** `OnceTest.ARepeatMaySpellItsTagInAnotherWay`.
- **Cost.** A 0.4.0 primary does not know a repeat of what an upgraded one has entered, if the tag was typed otherwise than it is declared.
