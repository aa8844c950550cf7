# A new period for a controller with no couplers cuts off every field of 0.7.0

- **Ids.** operator 26
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It takes. Plain use, after the commit. Expected: a refusal, a warning, or a field that follows. Got: exit status 0 with no word. The field calls that and each later revision damaged. A coupler that is added later never answers, and its deploy exits with 1.
- **Cause.** Traced. Such a controller gets a map with no couplers, which only 0.8.0 takes, in src/deploy/revision/io_map_json.cpp:202. src/deploy/plan/new_runs.cpp:28 looks only at a controller's own field.
- **Fix to try.** Refuse or warn while any field may be of 0.7.0.
- **Test.** None. It needs release 0.7.0, which the tests no longer build.
