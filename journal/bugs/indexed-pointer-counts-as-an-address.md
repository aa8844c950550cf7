# What a program reads by `p[i]` is taken for an address

- **Ids.** carry 5
- **State.** Fixed.
- **Found by** a model tester of the fixes to carried values.
- **How it showed.** A program with a checksum needed `--accept-loss` for each new variable, and its backup of release 0.8.0 was refused.
- **Cause.** The search for addresses in integers followed the arithmetic of the index, and so came to the pointer itself.
- **Fix.** A read through a pointer gives only what the pointer may lead to. The search also follows a `MEMCPY` between two variables now.
- **Tests.** `OnlineChange.SeesAnAddressReachAnIntegerByAnyWay`.
