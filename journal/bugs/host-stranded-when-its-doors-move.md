# Relays that move together close the network for half a minute

Status: partly fixed

It has no script. A tester, who was a model, had left it as a lead: a host whose five doors all die may be stranded. The
new scenario `moves` showed it on its second seed.

**How it showed.** Twelve of thirteen relays moved, and were down for 2 s. The ledger ran again 5 s later, and listed
their new addresses. But six of the seven hosts had no door left at an old address, and heard nothing. Their doors called
them, the ledger withdrew them, and the network was closed until 35 s after the move.

Once hosts were mended, seed 118 showed the same in a gateway. All twelve of its entries and spares had moved, and it refused queries for 35 s.

**Cause.** A follower looked for other relays only once its lease had run out, and a leased one looked at its lease
only every 30 s. That is up to 54 s, and a called host has 6.

**Fix.** A host that has had no door for 4 s looks, whatever its lease says. It keeps up to three of the relays that it finds until its own
are back, and dials no others meanwhile. The first run now serves within 15 s.

**Cost.** In an outage of relays, or of its own connection, a host may begin its rounds of dials 20 to 50 s sooner. They
still thin out. A host that reaches other relays, but none of its doors, now answers calls
at once. It used to be withdrawn, and to return with its next scout.

**Again, with witnesses.** Seats that restart now wait for those hosts, which name themselves to a scout's relay only after a request has gone unanswered. A tester, a model, traced a return of 16.6 s. The scouts linked at 2.1 s, and five hosts named themselves only at 9.0 s,
since a follower with a fresh head pauses for 5 s. A host with no door now takes every block as it comes, so they speak at 4.2 s, and service returns in 11.6 s. Of seeds 1 to 24, 23 take 5.6 to 12.9 s. Seed 21 takes 35.8 s before and after, for the gateway's reason below.

**Undone for gateways.** A gateway with no entry did the same once it was asked something, and seed 118 then served within 15 s. But
[a drop of 12 s showed its address to every relay](short_drop_shows_the_gateway_to_all_relays.md), which is worse. So a gateway whose twelve entries
and spares all move at once still refuses queries for up to 54 s.

**What else it broke.** `test_long_held_answers_that_an_outage_held_up_leave_a_home_link_to_new_queries` then took 38 s where it allows 30. The rounds of dials had only
shifted, so that hosts returned a block later: without the fix, five seeds took 23 to 35 s. But the cause was real. A gateway waits 3 s for the
rest of a jury, and didn't ask the ledger meanwhile. Jurors that it heard of afterwards got their uploads behind all other cases', and the first choices
were wasted. It now asks. Six seeds take 26 to 32 s, and 96 to 98 hearings where 96 are needed, against 98 to 105. Waiting 5 s was 2 s
slower, and sending to the slowest jurors first gained nothing.

**Test.** In `tests/overlay/test_scouts.py`, `test_a_host_whose_doors_have_all_moved_finds_them_before_it_is_withdrawn` fails without the fix at each of
its four moments. `test_a_gateway_whose_entries_have_all_moved_finds_them_within_15_s` is expected to fail.
`tests/lab/test_changes.py::test_relays_move_alone_and_together` is the run that found it.

What stays open is K90 of the list for 0.5.0. We tried looking sooner again, now that scouts keep a secret order: a query that finds no entry linked urges them.
K90's test then passed, and `test_a_short_drop_of_a_busy_gateways_connection_shows_it_to_no_new_relay` failed. The order limits which relays see the address, but they are still new ones. So it was not kept.

Twelve silent addresses look the same to a gateway whether they have moved or its connection has dropped. Any rule that finds moved entries within 15 s therefore shows the address in every drop that lasts nearly as long.
