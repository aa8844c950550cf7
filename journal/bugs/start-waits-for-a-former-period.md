# Every start waits for a former period

- **Ids.** takeover 16
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** It takes plain use: a period that a deploy has shortened, and any later start of the plant, also after `vplc shutdown`. Expected outputs after 0.3 s, as with no such deploy. Got 1.4 old periods more at each start, so 84 s for a period of a minute, by the code. A death just after such a start froze the device twice for 4.2 s, as in takeover 15.
- **Cause, read.** A run begins with the longest period of any edition that its seat has (src/replica/roles/pace.cpp:43). It seems that a host loads the earlier revision's too.
- **Fix.** A start leaves the former period out if the stored state has the newest edition and no former period, and either ended its run or has seen the newest revision. No later scan can then have had a longer lease.
- **Test.** `NewPeriod.StockDevicesWaitForNoFormerOneAtALaterStart`, and `tests/open/cases/every_start_waits_for_a_former_period.py`.
