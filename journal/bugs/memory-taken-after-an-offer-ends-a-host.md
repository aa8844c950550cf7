# Memory that is taken between an offer and its change can end a host

- **Ids.** sizes 2
- **State.** Fixed.
- **Found by** a model that fixed the rest of it.
- **How it showed.** It was found by reading, after the fix for deploys that ended hosts which were short of memory.
- **Cause.** The lane and the store took their larger buffers after the host's check, and a failure there was fatal.
- **Fix.** The copy's and the slot's buffers are taken with the offer, which is refused if that fails. What must come later ends no host: a store with no memory counts as a full disk and catches up, a spare stays a spare, and a start waits. In 100 deploys in which one kind of thread got no block of 200 KB from some point on, no host ended. Small blocks were not tried, and the kernel can still end a host whose control group is full.
- **Tests.** tests/e2e/hosts/test_failed_allocations.py.
