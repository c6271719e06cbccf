# A short drop showed a gateway's address to every relay

Status: fixed

Script: `short_drop_shows_the_gateway_to_all_relays`. Found by an independent tester, a model, who was asked to break the gateway's latest fixes.

**How it showed.** A gateway's connection dropped for 12 s while its user asked once a second. Its lease held, yet it dialled 24 random relays,
and those dials completed when the connection returned.

**Cause.** [An earlier fix](host-stranded-when-its-doors-move.md), never released, had a gateway that is asked, and has no entry, look for the ledger after 4 s.
It was meant for entries that have all moved. A drop looks just the same, and is far more common.

**Fix.** That is undone for gateways, which again wait until their lease has run out. In the script 12 relays of 24 see the address: the entries and spares.

**Cost.** A gateway whose twelve entries and spares all move at once refuses queries for up to 54 s, as in 0.3.0. A drop that outlasts the lease
[still shows its address](branches-and-scouts-show-a-gateway.md).

**Not built.** Looking early only if the entries' old addresses refuse a dial, which shows that the connection works. An address that was given up is often silent, as it is in the lab.

**Test.** `tests/overlay/test_scouts.py::test_a_short_drop_of_a_busy_gateways_connection_shows_it_to_no_new_relay`.
