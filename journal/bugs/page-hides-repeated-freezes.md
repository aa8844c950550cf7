# The page hides repeated freezes

- **Ids.** page 5
- **State.** Fixed.
- **Found by** a model tester of the page.
- **How it showed.** If all hosts freeze again and again for about 2 s, the page shows values of up to 6 s ago as live.
- **Cause.** The page goes by the last answer alone, and not by its scan's age.
- **Test.** `test_values_are_not_live_while_all_hosts_are_frozen`.
- **Fix.** The program view says `delayed` once a request has waited for a second, and for 3 s after such an answer. It goes by the browser's steady clock, since a scan's time is that of another machine's calendar. The overview already names hosts that keep freezing.
