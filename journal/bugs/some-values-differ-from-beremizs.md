# Some values differ from Beremiz's

- **Ids.** J11
- **State.** Open.
- **Found by** a model tester of programs.
- **How it showed.** `LIMIT` with its minimum above its maximum differs. So do 4 of 3,160 random diagrams, for brackets that Beremiz omits, and 53 of 200 charts under the newest matiec. None of 2,050 differs under OpenPLC 3's.
- **Cause.** A `plc.xml` does not say which matiec it is for, and `LIMIT` has one rule for all tools.
- **Fix.** In part. `LIMIT` of numbers and times follows matiec. `vplc check` names each connector at which branches meet, and each step with rival branches. The missing brackets are a mistake that contradicts the drawing, and the newest matiec ignores several qualifiers, so neither is copied.
- **Test.** None for what is left, since vplc is not meant to give those values. `OpenPlc3.LimitsToAMinimumThatIsAboveItsMaximum` and `OpenPlc3.LimitsConstantsToAMinimumThatIsAboveItsMaximum` hold the rest.
