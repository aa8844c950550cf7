# A pause in reading lost latched pulses, and nothing told

- **State.** Fixed.
- **Ids.** stock 8, takeover 2
- **Found by** a model tester.
- **How it showed.** A cut of 0.2 s under a `watchdog` of 0.6 s lost 2 pulses of 12. The death of a standby or tie-breaker lost 3 of 16. Neither set status bit 4.
- **Cause.** Only the pause of a handover was judged.
- **Fix.** Every pause is, by the same rule: two missing packets, or two `poll` times. So is a takeover while the program waits for inputs. The pulses of a standby's death [are now kept](standbys-death-loses-pulses.md).
- **Tests.** `LateEdges.NoPulseIsLostUntoldWhenAnyHostDiesOrStalls`, `EnipDriver.TellsOfMoreThanOneMissingPacket`.
