# Hosts that reach a limit on memory while they plan a change abort

- **Ids.** keeper 2
- **State.** Open.
- **Found by** a model tester of the operator's tools.
- **How it shows.** Under `ulimit -d`, with 20 to 90 MB to spare, a deploy of 20,000 variables aborted 13 of 45 hosts, and at times all three of a plant. The others refused it with a bare `std::bad_alloc`. Release 0.8.0 aborts too.
- **Cause.** A host checks only that it has room for the images. Compiling and planning take about 3 KB more for each variable. When that fails in `CarryPlan::between`, the destructor of a JSON tree allocates, and so ends the process. The log line of `api::contain` could do so too, and is now left out if there is no memory for it.
- **Fix to try.** Read layouts into flat records, [which also lowers the peak](planning-a-large-change-passes-256-mb.md). A check of the spare memory before each plan was not made, since a limit counts the free parts of heaps as used, so it would refuse deploys that fit.
- **Test.** `test_hosts_that_cannot_plan_a_change_stay_up`, as an expected failure.
