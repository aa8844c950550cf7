# A station gets another's connection and parameters

- **Ids.** stock 12
- **State.** Fixed.
- **Found by** a model tester.
- **How it showed.** It takes a station that still has an address which now belongs to another, and which that one has too. Expected each its own address and parameters. Got station 1's record in station 0, three times in 25 s, and neither in service. Station 0 is never free to take its own address. No alarm says that two have one address. No outputs were crossed.
- **Cause.** Calls go by IP address, and nothing checked who had answered them.
- **Fix.** The answer to a request for a connection names the station's MAC address. If that is not the one found by name, the controller ends that connection before any record, and its alarm names the other machine. That frees the station to take its own address. A search also drops an ARP entry that names another machine.
- **Tests.** `tests/open/cases/station_gets_anothers_parameters.py`, which now also asks that both come into service.
