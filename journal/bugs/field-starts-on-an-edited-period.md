# A field that starts on an edited period trips when that is deployed

- **Ids.** live 3
- **State.** Fixed.
- **Found by** a model tester of changes of period.
- **How it showed.** A plant with no revision ran at 50 ms. The file was changed to 400 ms, and the field was restarted. The deploy of that edit then succeeded, and the coupler tripped, in both tries.
  The field's log said that the revision "rebuilds line". Six deploys after restarts on an unedited file had no trip.
- **Cause.** With no revision the field goes by the file, and took the edited period for the run's first.
- **Fix.** With its first revision, a field keeps the couplers that a primary drives if their identities are those of the revision, and takes the revision's first settings for theirs.
- **Test.** `test_a_field_that_started_on_the_edit_keeps_its_couplers`.
