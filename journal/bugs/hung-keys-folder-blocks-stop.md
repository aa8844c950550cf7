# A keys folder that hung blocked every request

- **Found by** a model, from reading the code.
- **How it showed.** With the hosts' looks at their token files held up, `vplc stop` got no answer.
- **Cause.** Once a second a request read those files, under the lock that every request takes.
- **Fix.** A thread of its own reads them twice a second, and no file is read under that lock.
- **Test.** `test_a_line_is_stopped_while_the_keys_folder_hangs`.
- **Cost.** One more thread in a host, for which its exit waits.

## After a deploy, and for panels

- **How it showed.** The first request after a host had taken up a changed description still read the token files, and all requests waited while those hung.
  So did each write from a panel or from MQTT, and each new stream, which a model found while it looked for other readers.
- **Fix.** A host reads its two tokens and the certificate's pin as it starts, and all its calls use those (`client::keep_credentials`). Only the thread above reads them again.
  What that has found wrong with the files goes over to the next description, or a replaced `operate.token` would have all its rights back for a moment.
- **A lone host** read `revoked.json` at each deploy too. It now does as it starts or becomes the only host, and in a thread. While that hangs, named tokens get 503.
- **Tests.** `test_so_it_is_after_a_deploy`, `test_a_panel_writes_and_a_stream_begins_while_the_keys_folder_hangs`, `test_only_named_tokens_wait_while_the_revocations_hang`, `OwnTokensTest.*`.
- **Cost.** A panel's write uses a new token up to half a second later. A lone host has one more thread.
- **Not chosen.** Handing only the API's next term the old one's tokens, which would have left the panels and streams.
