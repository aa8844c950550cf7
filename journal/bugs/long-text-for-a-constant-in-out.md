# A long literal is refused for a constant in-out string

- **Ids.** engineer 17
- **State.** Fixed.
- **Found by** a model tester of real projects.
- **How it showed.** A literal of 100 characters blocked a public TwinCAT library.
- **Cause.** The parameter had room for 80, and a reference carries no length.
- **Fix.** The parameter of a function or method gets room for the longest text that any call gives it, and the program is checked again. That changes only programs that were refused.
- **Tests.** `ConstantInOut.TakesATextOfAnyLength`.
