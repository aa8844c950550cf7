# The manual contradicts itself in 34 places

- **Ids.** CX1 to CX34
- **State.** Fixed.
- **Found by** a model that listed the manual's promises.
- **How it showed.** Two or more pages gave different promises, limits or figures for one thing.
- **Cause.** Each page was edited with its own feature, and the pages that repeat it were not.
- **Fix.** We checked each against the code or its test, and rewrote the side that was false.

  | Which side was true | Ids |
  |---|---|
  | The safer promise | CX3: a shutdown locks `stay_safe` I/O behind a field too. CX8: backups keep references. CX13: a panel's stop has the share of stops. CX17: a deploy is unchecked only where it can undo nothing |
  | The limit, which the promise now names | CX1, CX2, CX4, CX5, CX6, CX9, CX10, CX11, CX15, CX16, CX18, CX19, CX20, CX29 and CX32. **For these a page promises less than it did,** since the product never did more. CX11 and CX19 are open bugs |
  | Both, of different cases, which the pages now tell apart | CX21, CX22, CX23, CX24, CX26, CX30, CX31 and CX33 |
  | The newer figure or list | CX7, CX14, CX25, CX27, CX28 and CX34 |
  | Both: an assumption that a fix could narrow is also a known issue | CX12 |
- **Second reading.** A model tester that wrote none of the fix looked up all 34 in the manual again. It compared the pages with each other, and checked only the page's limit of events against the code. Thirty were settled, and it mended four:
  - CX5: the changelog still let any missing server of five hold up no resume.
  - CX16: the table of changes named the exception, but not the stop that it needs.
  - CX19: the promise left out a disk that is put back with `trust_disks`.
  - CX22: the new sentence gave a second standby to a controller with no I/O, whose third host breaks ties.
- **Tests.** `test_it_does_not_come_back_on_after_a_shutdown` in tests/e2e/devices/test_safe_outputs.py, for CX3. The product needed no change for it.
