# Relays that moved together halted the ledger

Status: fixed

**Script:** `relays_moved_together_halt_the_ledger`. Found by an independent tester, a model, whose part was the operator's
tools.

**How it showed.** Three of six relays were started with a new `--address` at once. All six ran, no block came in 120 s, and
every query was refused.

**Cause.** A relay dialled only the roster's addresses, and only a block changes those. Each mover reached the three that
stayed, but no other mover, and a roll call needs direct answers from five.

**Fix.** `relay/addresses.py`. A relay without a lease states its own address on each link. Every two seconds it asks one
peer, in turn, for the relays that it has failed to dial. The mesh tries each address that it has for a relay, the next
after each failure. A relay that has moved dials all others, where the lower id of a pair used to dial.

The tester suggested passing on the signed `Join`. We passed on bare addresses instead. The handshake already proves who
answers, so a signature would add only an order between claims, and that needs a clock or a stored counter. Asking, and not
flooding, keeps a liar from making work for the whole mesh. A guess never displaces the listed address, and the next peer's
answer replaces it.

**Test.** `test_relays_that_move_together_resume_the_ledger` (3 of 6, 5 of 6, 9 of 13) and
`test_a_peer_that_gives_false_addresses_does_not_keep_movers_apart` in `tests/relay/test_addresses.py`.

**Cost.** A new kind of message, sent only without a lease. One running relay must keep its address: if all move at once,
none knows any place to dial, and one must go back until the rest are listed. The guide says so.
