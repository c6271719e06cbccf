# Relays that move together close the network for half a minute

Status: fixed

It has no script. A tester, who was a model, had left it as a lead: a host whose five doors all die may be stranded. The
new scenario `moves` showed it on its second seed.

**How it showed.** Twelve of thirteen relays moved, and were down for 2 s. The ledger ran again 5 s later, and listed
their new addresses. But six of the seven hosts had no door left at an old address, and heard nothing. Their doors called
them, the ledger withdrew them, and the network was closed until 35 s after the move.

**Cause.** A follower looked for other relays only once its lease had run out, and a leased one looked at its lease
only every 30 s. That is up to 54 s, and a called host has 6.

**Fix.** A host looks as soon as it has had no door for 4 s, whatever its lease says, and the loss of its last door
starts that clock. It keeps those links until it has a door again. In the same run no query is refused later than 15 s
after the move.

**Cost.** In an outage of relays, or of its own connection, a host begins its rounds of dials 20 to 50 s sooner. They
still thin out. A host that reaches other relays, but none of its doors, now answers calls at once. It used to be withdrawn, and
to return with its next scout. Gateways are as before: they have entries to spare, and a scout shows their address to one
more relay.

**Test.** `tests/overlay/test_scouts.py::test_a_host_whose_doors_have_all_moved_finds_them_before_it_is_withdrawn` fails without the fix at each of
its four moments. `tests/lab/test_changes.py::test_relays_move_alone_and_together` is the run that found it.
