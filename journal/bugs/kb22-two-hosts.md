# Three limits of a plant of two hosts

- **Found by** design, and the simulator: KB22.
- **Cause.** A controller with no couplers has its only witness beside its primary. A cut between the hosts can leave each with one end of a link. A start needs a majority of the seats, which is both.
- **Open.** Nothing was changed. With no third party, a death and a cut look alike, so the first and third would allow two owners.
- **To try next.** A witness in the field. For links, let both ends fail over to the same host. For a resume, an operator's word that a host is gone.
- **Test.** The suite `KnownBugTwoHosts`.
