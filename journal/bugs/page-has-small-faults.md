# Seven smaller faults of the page

- **Ids.** page 7
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** The tags do not follow a deploy that only adds a variable, until the page is opened again. With all hosts frozen, the program view stays "delayed", where the manual says "old". After a clean `vplc shutdown`, the page says that the lines may still be running. A controller that a resume brought back stopped is said to have been stopped by somebody. The states of a stopped controller with locked couplers, and of a lost one with a stock device, lack the words "stopped" and "lost". "Last changes" says that the newest come first, but puts BOOLs that always change last. After signing in, nothing has the keyboard's focus. The plot's × is 14 by 20 pixels on a tablet. A tag cannot be taken off the watch list.
- **Test.** `tests/web/test_open_page.py`, as an expected failure.
