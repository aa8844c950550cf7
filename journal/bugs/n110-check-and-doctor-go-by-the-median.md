# `check` and `doctor` passed what cannot hold

- **Found by** a model tester of the operator's tools: `operator/check_passes_a_scan_longer_than_its_period`, `doctor_passes_a_network_that_loses_a_quarter`.
- **It showed** as "The load fits" for scans of three periods, and "holds" with a quarter of the packets lost.
- **Cause.** Both kept only the median.
- **Fix.** `check` takes the mean for the load and the longest for the period. It times a scan by the lesser of wall time and the thread's CPU time, so a busy machine fails no program. `doctor` fails on a lost handshake, and allows no period below the longest one.
- **Test.** `test_verdicts.py` and `Doctor.TellsAListeningHostFromASilentOne`.
- **Cost.** A slow branch that none of the 32 trial scans takes is still not seen.
