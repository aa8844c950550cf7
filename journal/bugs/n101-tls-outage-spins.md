# A TLS broker's outage spun every host

Found by a model tester of SCADA: `scada/tls_broker_outage_spins_every_host`.

- **Showed:** 80% of a core on each host, and births 5 s late.
- **Cause:** libmosquitto takes a refused connection for a handshake under way, and the loop ignored the hang-up.
- **Fix:** a hang-up ends the attempt, and a handshake is paced.
- **Test:** `NoTlsBrokerTest`.
- **Cost:** none.
