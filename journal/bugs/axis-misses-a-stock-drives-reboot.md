# An axis on a stock device hears of no reboot

- **Ids.** motion 35
- **State.** Open.
- **Found by** a model that fixed the rest of it.
- **How it showed.** It is what stays of [an axis that was not told of another source](axis-is-not-told-of-another-source.md). It was found by reading.
- **Cause.** The host knows the life of a coupler, but not that of a stock device.
- **Fix to try.** Take each new connection after a trip for a reboot.
- **Test.** None. None has been written yet, for lack of time. It needs a simulated stock drive that reboots.
