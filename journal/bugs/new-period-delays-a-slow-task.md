# A new period delays a slow task

- **Ids.** live 1
- **State.** Open.
- **Found by** a model tester of changes of period.
- **How it showed.** The only slow task had an interval of 600 ms. From a period of 200 ms to 40 ms it waited 1,080 ms, with no warning.
  With three slow tasks, from 100 ms to 10 ms, the deploy named one and "65 periods". That one waited 950 ms, and another 1,140 ms.
- **Cause.** `src/st/image/scan_count.cpp` compares rhythms in scans, and takes the scans of both programs to be equally long.
- **Fix.** Not tried. The plan needs both periods, and a layout has none. The count could then be carried by time, which would also spare most such deploys their `--accept-loss`.
- **Test.** None. The plan takes no periods that a test could give it.
