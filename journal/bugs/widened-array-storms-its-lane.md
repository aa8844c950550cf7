# A deploy that widens a large array starts a storm of takeovers

- **Ids.** sizes 1
- **State.** Fixed.
- **Found by** a model tester of sizes.
- **How it showed.** 700,000 `INT`s became `DINT`s at 20 ms. The change never took effect, and another controller had 170 takeovers and 24 trips.
- **Cause.** Each element went through a general value and a `long double`, and the standbys were not told that the primary was still at work.
- **Fix.** Each pair of number types has code of its own. A primary asks its standbys to wait during a change, as it does in a long scan.
- **Tests.** `ChangedNumber.ALargeArrayIsConvertedNearlyAsQuicklyAsItsElementsCanBeVisited`. The request to wait has no test, since the simulator charges nothing for a conversion.
- **Left.** The hosts' tries do not back off, and no plan is refused for its length.
