# A value that is read through two pointers passes for an address

- **Ids.** sense 4
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** A program added `pp^^` to a retained total. After a deploy had added a variable, a restore refused that total as a possible address. Release 0.8.0 restored it.
- **Cause.** [The search for copied addresses](address-in-a-copied-structure-is-not-seen.md) took `pp^` to lead where `pp` does, and so saw a pointer being read as an integer.
- **Fix.** An address that is read through a pointer has no known target. The search still errs towards an address if one function copies both structures with pointers and others, or one pointer serves for both.
- **Tests.** `OnlineChange.TakesNoValueForAnAddressBecauseTwoPointersLeadToIt`.
