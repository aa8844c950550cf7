# A resume is needed though little or nothing was lost

- **Found by** the simulator: `reshape` 71002309. KB19.
- **Cause.** A new controller's start is on a majority's disks before it has a standby, so after its host's death nobody can show that it released nothing. And a lone owner whose couplers all reboot before it has sealed cannot rule out an heir that has lost its copy.
- **Open.** The second case now needs the reboot within 500 ms and three periods of the heir's silence ([N83](n83-field-restart-beside-dead-host.md)). The first was not attempted.
- **To try next.** Have a first run store a mark before its first release. With no mark on the starter's disk, start again.
- **Test.** `KnownBugTakeover.ANewControllerOutlivesItsFirstHost`, `KnownBugTakeover.ALoneOwnerOutlivesARebootJustAfterItsStandbysDeath`.
