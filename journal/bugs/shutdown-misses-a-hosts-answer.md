# A shutdown says that a host which has ended may still be running

- **State.** Fixed.
- **Found by** a model tester, in [the outside check](../outside-check-0.8.0.md), seed 15158407.
- **How it showed.** Under client load, with no fault, `vplc shutdown` exited with 1 after 2.6 s: "b may still be running: b did not answer in time". The history shows that b was shut down by that call after 0.5 s. It exited with 0, and nothing was lost.
- **Cause.** A caller probes a slow host every half second, and gave up on a failed probe without reading an answer that had come during it. In a call to one host, only that or the deadline gives this message, and 2.6 s of the 45 had passed.
- **Fix.** The caller looks for the answer once more after a probe fails. [A first fix](../taking-turns.md) forgave a shutdown one probe, which left the same race in the second.
- **Test.** `ClientTest.AnAnswerThatComesDuringAProbeWhichFailsIsRead`.
