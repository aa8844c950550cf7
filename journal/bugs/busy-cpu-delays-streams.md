# On a busy CPU, streams and SCADA's stops are late

- **Ids.** H23, crowds 3
- **State.** Open.
- **Found by** a model that read the journal and the manual, and a model tester of the fix.
- **How it showed.** It is what stays of [a busy CPU that blocked a stop](busy-cpu-blocks-a-stop.md). Beside 24 busy programs on three hosts' one CPU, nine stops by Modbus were confirmed after 2.5 to 3.6 s. With no busy programs each took about 0.1 s.
- **Cause.** Streams, and the Modbus and MQTT servers, still have nice 10, so each ordinary program gets nine times their share.
- **Fix to try.** Give their stops and keep-alives the priority of the API's stops.
- **Test.** `tests/open/cases/busy_cpu_delays_a_panels_stop.py` is an expected failure for Modbus. Late streams have shown only in long random runs on an overloaded machine. Beside 24 busy programs and 20 clients on the hosts' one CPU, a new subscription had its first value in 0.2 s, three times of three.
