# Deploys around moves of seats were refused or overlong

- **Ids.** H25
- **State.** Open.
- **Found by** a model that read the journal and the manual.
- **How it showed.** Deploys around seat moves are refused or overlong for no traced reason.
- **What is known.** One was refused because a drained host was "in service". One said "no primary that answers" of a running controller, which [is now fixed](healing-fails-a-deploy.md). Two did not end in 60 and 80 s (outside check, seeds 11700085 and 12869915). The manual's 20 s became "or somewhat longer". See [members.md](../members.md).
- **Test.** None. It was seen only in records of long random runs, and no trigger is known, so a test could only repeat those and would pass.
