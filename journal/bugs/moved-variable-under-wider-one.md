# A variable that a deploy moved under a wider one got its neighbour's value

- **Found by** a model tester of clients, with `moved_variable_under_overlay_gets_wrong_value`. 0.4.0 has it.
- **How it showed.** Two retained words moved up within a retained array, and 1500 and 80 became 80 and 0, with no warning. A latched output that moved beside a byte that is only read went off, and its old channel stayed on.
- **Cause.** Variables were carried in order of declaration, each with all its old bytes.
- **Fix.** Layouts say where located variables lie. Their steps are ranked: retained ones last, then assigned ones that move, then the narrower. Two retained values that meet need consent.
  An output bit that an assigned variable leaves is cleared, unless code still assigns it.
  [The first version](moved-variable-overwrites-those-it-covers.md) let a move outrank the narrower, which did harm of its own.
- **Test.** `Identity.VariablesThatMoveUnderAWiderOneKeepTheirValues` and `Identity.AnOutputThatMovesLeavesItsOldChannelOff`.
- **Cost.** None in a scan. A layout that 0.4.0 saved does not show a move, so there the narrower wins, and no consent is asked.
- **Not changed.** A new variable or member under a carried one has that one's bytes, and not its initial value. It may be a new name for a value that must stay, which a reset would lose.
