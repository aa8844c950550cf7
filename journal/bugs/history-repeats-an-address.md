# The history repeats an address

- **Ids.** page 17
- **State.** Fixed.
- **Found by** a model tester of the page.
- **How it showed.** The history gives two addresses, or the same one twice, for a command that a host has passed on.
- **Cause.** Each host adds its caller.
- **Test.** `HttpTest.ThePrimaryLogsWhoChangedWhat` and `HttpTest.AnAddressIsLoggedOnce`.
- **Fix.** One function names a caller. It adds a relaying host's address only where that differs, after `via`. It cannot be left out, since a client could then pose as a host and hide its own.
