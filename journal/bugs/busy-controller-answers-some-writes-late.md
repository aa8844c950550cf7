# A busy controller still answers some writes with 504

- **Ids.** H24
- **State.** Open for a write that is under way when its 5 s end. The common cause is fixed.
- **Found by** a model that read the journal and the manual.
- **How it showed.** With 750 writers and no fault, 86 of 4,409 writes got 504. With three such plants and other tests on three CPUs, it showed in 14 runs of 18.
- **Cause.** Past 256 waiting connections the primary closed the oldest in silence. Those that a relay had just opened, or had only asked for an id on, were not among its kept ones. A write that met the close was in doubt, so it was repeated with its id, which had by then grown too old.
- **Fix.** Such a connection is told 429 before it is closed, so the relay knows that nothing was made, and draws a new id. In nine runs no relay then met a silent close. `ListenerTest.AConnectionThatAChangeMayBeAboutToUseIsToldWhyItEnds` shows it.
- **What stays.** Two runs of 18 still had 504s. In the one that was looked at, the primary had not answered within 5 s. With TLS, a connection that has yet to send a request is still closed in silence.
- **No expected-failure test.** What stays needs starved CPUs, and came in one run of nine even then.
