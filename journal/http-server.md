# The HTTP server's library

cpp-httplib's own loop gives each connection a thread, and reads heads and bodies of any size before a token is checked.
So release 0.3.0 used only its parser, by deriving from its server and feeding it a stream of ours. Sockets, TLS and
bodies were ours. It also had to watch the bytes for a long `Range` header, which overflowed the library's stack.
A connection carried one request, and an answer had to be whole before it was sent. Subscriptions need neither limit.

| Option | Verdict |
|---|---|
| cpp-httplib as it is meant | A thread for each idle connection and each stream. [That has kept operators out](status-and-capacity.md#room) |
| Add keep-alive and chunks to our loop | More of an HTTP server of our own, under a library that then does next to nothing |
| Boost.Beast | Not tried. The loop, the timers and the limits would still be ours, and Boost would be a new dependency |
| libmicrohttpd with its own threads | Its timeout counts from the last byte, so a trickle holds a connection for ever, and at its limit it refuses the newest client |
| **libmicrohttpd in its external mode** | Chosen. One thread of ours calls it, and adds the deadlines and the rule that the oldest gives way |

A connection is suspended while a handler works on another thread, and while a stream has nothing to say.

Six things in the library had to be allowed for:

- An answer to the first call for a request ends the connection. So a request with no body, or a small one, is read whole first. A large
  body is still read only when the handler asks, after the token.
- It maps a connection's memory if that is over 32 KB, and unmapping interrupts every CPU of the process. The size stays at 32 KB.
- It does not watch a suspended connection, so a second epoll set notices a stream's client that has gone.
- With epoll it never waits during a TLS handshake, but tries to read again at once. A client that connected and said nothing took a whole CPU: 500 ms in 0.5 s.
  So until its first request, a connection with nothing to read is suspended.
- It sends the head of its refusal twice for a bad `Content-Length` or too many cookies. Its log is the only hook before that, so we answer from there and end the sending side.
- Its orderly close would leave a TIME_WAIT timer for every call. `ClosingSocket` takes over a copy of the descriptor.

What was lost: a request that is not HTTP, or whose head is over about 32 KB, gets the library's own page and not our JSON.

## Cost

CPU time of a host's API threads for one `GET /v1/host` over TLS, from 1,000 calls of a Python client, three times each on a busy machine:

| | A connection for each call | One connection for all |
|---|---|---|
| Release 0.3.0, which closes each | 1,003 to 1,068 µs | 885 to 1,032 µs |
| libmicrohttpd | 1,322 to 1,588 µs | 190 to 209 µs |

So a client that keeps its connection costs a fifth, and one that does not costs 30 to 50% more. Those figures include the spinning in a handshake,
which a profile found later. Without it, a call with its own X25519 handshake fell from 1,240 and 1,253 µs to 646 and 680 µs, in two runs of 500 calls each. The commands and the relay still open a connection for each call.
