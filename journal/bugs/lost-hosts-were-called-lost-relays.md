# Lost hosts were called lost relays

Status: fixed

An independent tester, a model, saw it in a fault run of 42 minutes, and left it as a lead. It breaks promise M2, and has no script.

**How it showed.** While all 18 hosts were killed or cut off, and one relay of ten was also mute or deaf, 6 of 630 queries
were refused as `no_relays`. Nine relays worked. In simulated time, with that network and both pairs of faults on ten seeds,
18 of 20 runs showed it, in 76 of 2,727 refusals. With all relays well, none did.

**Cause.** [The fix for the opposite mistake](lost_relays_were_called_lost_hosts.md) counts the exchanges in a row that fail
among the relays, and blames the relays from the second. An exchange needs two doors to call its host absent. When the link to
the silent entry was given up, all exchanges that had a path on it ended at once, with the word of only one door. Each counted
as lost among the relays, although its other path had crossed them both ways.

**Fix.** An exchange in which any path brought word of the host's absence resets that count. What becomes of the host is
unchanged, so one door's word still blames no host. The same 20 runs now have no `no_relays`.

**Cost.** A lying entry that calls a host absent, while the other paths are lost, can turn a `no_relays` into a
`no_verified_host`. It already could while they were silent. Both are a 503 that says to try again.

**Test.** `test_lost_hosts_are_not_called_lost_relays_because_one_relay_is_mute`. Two of its three seeds failed before.
