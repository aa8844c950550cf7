# A field that starts on an edited period trips when that is deployed

- **Ids.** live 3
- **State.** Open.
- **Found by** a model tester of changes of period.
- **How it showed.** A plant with no revision ran at 50 ms. The file was changed to 400 ms, and the field was restarted. The deploy of that edit then succeeded, and the coupler tripped, in both tries.
  The field's log said that the revision "rebuilds line". Six deploys after restarts on an unedited file had no trip.
- **Cause.** Not traced. With no revision the field goes by the file, so it probably takes the edited settings for the run's first.
- **Fix.** Not tried.
- **Test.** None. The trip has been seen only with default watchdogs, which a busy machine trips too.
