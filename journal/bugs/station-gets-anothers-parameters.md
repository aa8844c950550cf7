# A station gets another's connection and parameters

- **Ids.** stock 12
- **State.** Open.
- **Found by** a model tester.
- **How it showed.** It takes a station that still has an address which now belongs to another, and which that one has too. Expected each its own address and parameters. Got station 1's record in station 0, three times in 25 s, and neither in service. Station 0 is never free to take its own address. No alarm says that two have one address. No outputs were crossed.
- **Cause (read).** A station that has its address is not checked by ARP (device/profinet/search.cpp, `found_->ip == ip_`). `read_grant` ignores the MAC address in the answer (blocks.cpp).
- **Fix to try.** Compare that address with the one found by name, before any record is written.
- **Test.** `tests/open/cases/station_gets_anothers_parameters.py`, as an expected failure.
