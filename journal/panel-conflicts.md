# One rule for panels that write the same value

## The problem

Release 0.7.0 had two rules for a delayed setpoint: one for the same address through another host, and one for other addresses. The second exempted a write that repeated a value, kept a beat or followed three prompt requests. Each exemption let a delayed write through, and so did two connections of one panel to one host. A test showed the last as an expected failure.

## Options

`spec/panels/setpoints.pml` has three connections, four requests and takeovers. It checks that no write overwrites a later one, and that a repeat is made unless the value has changed again.

| Rule: refuse a change if, since this connection's last answer, | Result |
|---|---|
| another address has written the value | Overwrites a later write of the same panel |
| another connection has changed the value | Overwrites a later write that found its value in place. An operator who confirms 80 is then undone by an old 50 |
| another connection has written the value | A panel that writes in a cycle keeps out every repeat |
| another connection has written it, or for a repeat, has changed it | Both promises hold. Chosen |

The second was the first proposal. An existing test ruled it out before the model did: it writes the same later value twenty times.

One test had to give way: it demanded that two connections of one panel may write a value in turn with no exception. To a host that is the very same as the delayed write of the expected failure, so each must now repeat once, or poll.

What stays is a repeat that is itself held up, while another panel writes the value that is already there. No rule can refuse that and also let anybody past a cyclic panel.

## Where the state lies

The ledger has one place for each address, and no room for a connection. Giving its fields new meanings would have needed a gate. Instead only the primary keeps the table, and a new primary takes the time of the last panel's write for a change of everything. That costs one needless refusal after a takeover, on a connection that has had no answer since. It also closed two holes: a fresh copy had known only each address's last write, and the 33rd place pushed out the first. Now the two oldest entries merge.

The limit of 10 s went too, since the rule for one address had none.

## Mixed releases

The ledger's fields are filled as before, for a successor of 0.7.0. A new host sends 0 for both of the old flags, and a new primary ignores them. Either way more is refused than in 0.7.0, and nothing more is made. A stop is never judged.
