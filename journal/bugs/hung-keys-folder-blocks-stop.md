# A keys folder that hung blocked every request

- **Found by** a model, from reading the code.
- **How it showed.** With the hosts' looks at their token files held up, `vplc stop` got no answer.
- **Cause.** Once a second a request read those files, under the lock that every request takes.
- **Fix.** A thread of its own reads them twice a second, and no file is read under that lock.
- **Test.** `test_a_line_is_stopped_while_the_keys_folder_hangs`.
- **Cost.** One more thread in a host, for which its exit waits.
- **Limit.** The first request after a host has taken up a new revision still reads the token files. Requests wait if the folder begins to hang just then.
