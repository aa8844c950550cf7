# A repeat with the tag in another letter case counted twice

- **Found by** a model tester of clients: `repeat_in_other_letter_case_counts_twice`.
- **How it showed.** `Deposit`, and then `deposit`, with one id.
- **Cause.** The id was hashed with the name as it was typed.
- **Fix.** It is hashed with the program's spelling. The typed one is looked for too, since a deploy may change the program's between two attempts, and since 0.4.0 entered that.
- **Test.** `OnceTest.ARepeatMaySpellItsTagInAnotherWay`.
- **Cost.** A 0.4.0 primary does not know a repeat of what an upgraded one has entered, if the tag was typed otherwise than it is declared.
