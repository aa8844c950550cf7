# `vplc check` invented keys, and `vplc generate` replaced a user's program

- **Found by** a model tester of the operator's tools: `operator/check_on_a_deployers_machine_invents_keys`, `operator/generate_overwrites_own_programs`.
- **How it showed.** A machine with only `api.crt` got a host key that matched nothing. A program was lost.
- **Cause.** Only a field's machine, and only `plant.toml`, were guarded.
- **Fix.** No keys are made beside a certificate that has no key. `generate` replaces only programs that equal its own.
- **Test.** `OwnFiles.AClientsMachineGetsNoKeys`, `OwnFiles.GenerateReplacesOnlyItsOwnPrograms`.
- **Cost.** A folder that a release with other programs generated is refused too.
