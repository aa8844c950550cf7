# A backup's description named places outside it

- **Found by** a model tester of the operator's tools: `rebuild_ignores_saved_revisions`, and a lead on absolute paths.
- **How it showed.** With `revisions` outside the description's folder, the rebuilt plant ran from files, with no rollback. A program with an absolute path inside the folder was looked for in the old place.
- **Cause.** Only programs outside the folder were redirected, by a search for quoted text.
- **Fix.** `plant::relocate` sets `program` and, without etcd, `revisions`, at the positions that the parser gives. The rest of the text stays.
- **Test.** `test_revisions_from_outside_the_folder_are_found`, `test_an_absolute_path_leads_to_the_copy`.
- **Cost.** Machines that shared a `revisions` folder must be given one again after a rebuild, before the next deploy ([which checks it](copies-pass-for-a-shared-folder.md)).
