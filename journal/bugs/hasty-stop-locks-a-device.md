# Hosts that are stopped with no pause can lock a `stay_safe` device

- **State.** Open.
- **Found by** a model tester of the release.
- **How it showed.** `vplc stop` was followed by SIGTERM to one host after another, with no pause, at a period of 200 ms. After the next start, an EtherNet/IP adapter was locked in 8 tries of 21, and a PROFINET station in 2 of 35. A build of 5aba1302 locked the adapter in 15 of 28. With `vplc shutdown`, no device was locked.
- **Cause.** Not traced. The stop had said that the adapter's outputs might still be on, so the hosts may end before they have proof of its safe values.
- **Tried.** A script stopped such a line with a station and an adapter, and then its three hosts in every order: at once, 0.3 s apart, and each as the last had exited. None of 24 stops locked anything, though in 18 the stop had said that outputs might be on. Release 0.8.0 locked nothing in six. It did lock devices in three stops of six when `vplc start` came before they were back in service, since a program that waits for inputs locks them on purpose. That may be what the tester saw, but is not proven.
- **Fix.** None yet.
- **Test.** None: it depends on a race, and was found too late to make one that is steady.
