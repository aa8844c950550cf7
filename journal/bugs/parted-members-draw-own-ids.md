# Members of etcd that are set up apart make no cluster

- **Ids.** fixes11 7
- **State.** Open.
- **Found by** a model tester of the fixes.
- **How it showed.** After all of etcd's data was lost, `setup --new` was repeated on members that could not reach each other. Each exited with 0, but etcd did not serve, and a repeat mended nothing.
- **Cause.** Each drew [a token of its own](empty-folder-passes-for-new.md). The loss of a deploy that those tokens prevent was worse, so they stay.
- **Fix.** Not tried. Only the first member should ever draw one.
- **Test.** None: it was found too late to write one.
