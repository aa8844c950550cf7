# The program runs on while an adapter or station gets no outputs (partly open)

- **Ids.** A10
- **State.** Open until the device has timed out, and for a `watchdog` under half a second.
- **Found by** a model that read the journal and the manual.
- **How it showed.** The program ran on until the adapter had timed out, then for `watchdog` more, and then for 10 s on a new connection if the adapter's status could not tell.
- **Cause.** Nothing acknowledges outputs. Inputs that stop looked like a pulled cable, which must be ridden through.
- **Fix.** An adapter that has been silent for three intervals and 60 ms is sent its Forward_Open again. It must refuse that while the connection is open. If it grants one instead, it trips at once, and stays out of service until its outputs are proven. With a `watchdog` of 1 s and a status that always says "run", 68 scans run blind, where it was 10 s and more.
- **Cost.** One TCP session for each third of `watchdog` of silence. An adapter that ends its connection for another reason within its `watchdog`, and whose status cannot tell, stays out for 12.5 s.
- **Why the rest stays.** Until its timeout, a device that gets no outputs sends just what one sends that gets them, unless an input echoes an output. A program can check such an echo. With a short `watchdog` the question would come too late to gain much, and each stall of a large plant would open a session to every adapter. Stations were not changed.
- **Test.** `tests/open/cases/program_runs_on_beside_a_deaf_adapter.py`.
- **Expected failure.** `tests/open/cases/program_runs_on_beside_a_deaf_adapter_with_a_short_watchdog.py`.
