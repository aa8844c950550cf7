# Hosts that are stopped with no pause can lock a `stay_safe` device

- **State.** Open.
- **Found by** a model tester of the release.
- **How it showed.** `vplc stop` was followed by SIGTERM to one host after another, with no pause, at a period of 200 ms. After the next start, an EtherNet/IP adapter was locked in 8 tries of 21, and a PROFINET station in 2 of 35. A build of 5aba1302 locked the adapter in 15 of 28. With `vplc shutdown`, no device was locked.
- **Cause.** Not traced. The stop had said that the adapter's outputs might still be on, so the hosts may end before they have proof of its safe values.
- **Fix.** None yet.
- **Test.** None: it depends on a race, and was found too late to make one that is steady.
