# Seven smaller faults of the page

- **Ids.** page 7
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** The tags do not follow a deploy that only adds a variable, until the page is opened again. With all hosts frozen, the program view stays "delayed", where the manual says "old". After a clean `vplc shutdown`, the page says that the lines may still be running. A controller that a resume brought back stopped is said to have been stopped by somebody. The states of a stopped controller with locked couplers, and of a lost one with a stock device, lack the words "stopped" and "lost". "Last changes" says that the newest come first, but puts BOOLs that always change last. After signing in, nothing has the keyboard's focus. The plot's × is 14 by 20 pixels on a tablet. A tag cannot be taken off the watch list.
- **Cause.** Each had its own, in the page.
- **Fix.** The overview names the program's edition, and the tags are listed again when that changes. The program view is `old` once no host answers. A state names the halt before a trouble of the I/O. The texts of a stop and of the last changes say what is so. The headline takes the focus, the × is 32 pixels wide on a tablet, and an added tag has a × too.
  The page still does not learn of a shutdown, which can begin and end between two of its requests, and a browser does not tell a refused connection from a cut. So it now says that it cannot tell which it was.
- **Test.** `tests/web/test_claims.py`, `test_freezes.py` and `test_leftovers.py`. The note on the last changes has none.
