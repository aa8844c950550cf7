# COP reads inputs that nothing wires, or members in no known order

- **Ids.** engineer 4, engineer 5
- **State.** Fixed.
- **Found by** a model tester of real projects.
- **How it showed.** A copy of four words needed an address only for the first. In a partial export, a copy that joined two stated members gave another value in a plant than in `vplc run`.
- **Cause.** Only the operand's first element was noted as used, and only its own type was tested for a known layout.
- **Fix.** `COP`, `CPS`, `FLL` and messages note all that they cover. Stated members lie in the order of their addresses, and a copy that could run into a gap between them is refused.
- **Tests.** `LogixParts.ACopyUsesEveryInputThatItCovers` and `LogixParts.ACopyFindsStatedMembersAsTheirAddressesLie`.
