# A keys folder that hung blocked every request

- **Found by** a model, from reading the code.
- **How it showed.** With the hosts' looks at their token files held up, `vplc stop` got no answer.
- **Cause.** Once a second a request read those files, under the lock that every request takes.
- **Fix.** A thread of its own reads them twice a second, and no file is read under that lock.
- **Test.** `test_a_line_is_stopped_while_the_keys_folder_hangs`.
- **Cost.** One more thread in a host, for which its exit waits.
- **Open.** The first request after a host has taken up a changed description still reads the token files, and all requests wait while those hang. `test_so_it_is_after_a_deploy` is an expected failure.
  No fix was tried. Next: hand the new term the old one's tokens, and leave the files to the thread.
