# A link to a wired output member did nothing

- **Found by** a model tester of the wired members: `link_to_output_member_ignored`, `linked_member_blocks_rolling_upgrade`. A fix for links into input members caused both, before any release.
- **How it showed.** The output stayed 0, where 0.4.0 gave it the link's value. A controller with a link to any wired member did not pair with 0.4.0.
- **Cause.** The link wrote the address, and the scan then copied the member over that. The place that a link writes is part of the fingerprint.
- **Fix.** A link writes where the scan takes the value from. A revision of 0.4.0 keeps that release's place until the next deploy.
- **Test.** `LinkedMember.*`.
- **Besides.** A force that 0.4.0 set on a wired member lies on the member, and a release by name now looks at the address: `force_of_040_cannot_be_released`. `--release-all` ends it, and the upgrade steps say so. It was not mended, and has no test.

## Ended in 0.6.0: the force from 0.4.0

Such a force could only come through a rolling upgrade. The upgrade to 0.6.0 needs a stop, and no force outlasts that: `Force.NoneComesBackFromTheDiskAndSoTheRunBeginsStopped`.
