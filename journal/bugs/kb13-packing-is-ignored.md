# Packing pragmas were ignored (KB13)

- **Found by** a model reader of the manual.
- **How it showed.** A structure with `pack_mode` had gaps, so its bytes were not the device's.
- **Cause.** All pragmas were passed over.
- **Fix.** `pack_mode` before a structure's type limits its members' alignment.
- **Test.** `Pragmas.PackAStructure`, with the sizes that Beckhoff's manual gives.
- **Cost.** A stored revision keeps the old meaning until the next deploy ([why](../language-rules.md#the-third-rules)). A located packed structure then has other bytes.
- **What a tester of the fix found.** An extension with another packing than its base moved the base's members, and a `VAR_IN_OUT` of the base overwrote its neighbours. The base now keeps its layout (`Pragmas.LeaveTheBaseOfAStructureAsItIs`).
