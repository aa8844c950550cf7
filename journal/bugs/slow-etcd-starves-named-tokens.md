# A slow etcd kept a host from ever taking named tokens

- **Found by** a model tester of the fix that asks etcd for lost revocations: `slow_etcd_starves_named_token_on_non_registrar`.
- **How it showed.** Eight hosts, and etcd took 0.6 s for each answer. A call every 4 s to the host that was no registrar got 503 each time.
- **Cause.** A caller waits 400 ms for etcd. Such a host compares lists only for callers, so nobody used the later answer, and it was too old for the next call.
- **Fix.** The host then compares once more in the background, where it waits for etcd.
- **Test.** `test_a_host_that_is_no_registrar_catches_up_between_rare_calls`.
- **Cost.** The first call still gets 503.
- **Not chosen.** Taking a slow etcd for one that is down. The host could take a token whose revocation etcd was about to tell it.
