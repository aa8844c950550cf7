# If one of two networks drops full packets, commands never change over

- **Ids.** core 3
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** Network a drops packets of over 1,400 bytes, as a switch or tunnel with a wrong MTU does. Network b is sound, and no scan is late. With eight controllers every `vplc status` shows all hosts `unknown` and says "The plant is stopped, or this machine cannot reach it". A deploy exits with 3. With three controllers, a drain was refused "with c down or draining", and a clean `vplc shutdown` exited with 1, since "k0 had no primary". Stops and writes, which are small, pass. No host has an alarm, and all paths count as up, so the plant has in effect one network and nobody is told. The control drops everything on network a: all commands pass, and the alarm names that network.
- **Cause.** The network that connects first is chosen (`client/fetch.cpp:283`), and only a request that ends with an error flips `twin_goes_first` (`:296`). The answer is what is lost, so the client's `TCP_USER_TIMEOUT` has nothing to time. The status gives up after 600 ms, and the next command is a new process that begins with network a again. The path tests (`net/path_probe.hpp`) are tiny.
- **Fix.** A GET or a request to etcd whose answer has not begun after 150 ms goes by the other network too, and the one that answers goes first from then on. Any request whose handshake has not ended by then tries the other as well. It costs a second request for each such one that is slow, so [a call to a controller gets a period more](repeated-reads-crowd-each-other-out.md). From level 0.9 the hosts test their paths with full packets, so the alarm names the network.
- **Test.** `tests/open/cases/one_network_that_drops_full_packets_blinds_commands.py`.
