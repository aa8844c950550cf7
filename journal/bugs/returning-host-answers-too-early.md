# A returning host vouched for its old state in its first moments

- **Found by** `TwoReturningHostsTest`, which failed once in a full run of the tests, and then once in 60 runs on a busy machine.
- **How it showed.** Two hosts returned with old folders, and the third had lost its disk. One of the two started the old run, unasked.
- **Cause,** by reading. A host's lanes answer surveys before the installer has offered them the revision, which says when the host joined. Its own starts were held until then, but another host counted that early answer.
- **Fix.** A seat is made with that number (`Spec::joined`).
- **Test.** The same. It meets the race only by chance.
- **Cost.** None.
