# One request with no token took a host's memory without bound

- **Found by** a model tester of the API: `api/request_without_token_takes_unbounded_memory`.
- **How it showed.** `Content-Length: 5` with an empty `Transfer-Encoding:` header, and then data. The host grew by 570 MB in 1.2 s.
- **Cause.** `Exchange` took the empty header for none, and so awaited a small body before any token was checked. libmicrohttpd takes any such header
  to mean that the body ends with the connection, and `Exchange::add_to_body` kept whatever it was handed.
- **Fix.** The header counts if it is there at all. Apart from that, `add_to_body` keeps no byte that is not awaited, and the connection is then closed,
  so the bound no longer depends on the two reading a head alike.
- **Test.** `ListenerTest.NoHeaderMakesItKeepMoreOfABodyThanWasStated`.
- **Cost.** None.
