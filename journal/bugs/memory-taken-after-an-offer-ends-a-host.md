# Memory that is taken between an offer and its change can end a host

- **Ids.** sizes 2
- **State.** Open.
- **Found by** a model that fixed the rest of it.
- **How it showed.** It was found by reading, after the fix for deploys that ended hosts which were short of memory.
- **Cause.** The lane and the store take their larger buffers after the change. The check before it is no reservation.
- **Fix to try.** Take the buffers with the offer.
- **Test.** None. The memory must go in the moment between a host's check and the change, and no command holds a deploy there.
