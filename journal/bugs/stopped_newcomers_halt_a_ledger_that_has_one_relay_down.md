# Stopped newcomers halted a ledger that had one relay down

Status: partly fixed

**Script:** `stopped_newcomers_halt_a_ledger_that_has_one_relay_down`. Found by an independent tester, a model, and by a seeded test of ours.

**How it showed.** Two new relays were tried and stopped, and one of six founders' relays stopped too. The next draw seated both, and five of eight are no quorum.

**Cause and fix.** Untried relays could take the whole margin, also the part that was spent. They now get [only seats that don't raise the quorum](../drawing-blind.md#untried-relays).

**Newcomers that stopped after they had renewed** still got seats, since the draw can't tell them from relays that run. The seats can, by heartbeats. So a block may now expire a newcomer that awaits its seat,
once its voters have heard nothing from it for 33 s, or longer among over 25 relays. If it comes back, it is new again.

**Newcomers that froze in those last 33 s** still halted the ledger, since their links seemed to be up (K56, T13). In an epoch's last 16 s, a newcomer that awaits its seat now sends a heartbeat every second.
In the last four blocks, 2.5 s of silence expire it, or more on slow links. The price is 16 small messages to each seat, and that a newcomer which pauses just then must begin again.

That has the limits of any expiry. One that stops in the last 3 to 5 s is like a seat that stops. Having the new committee sign before the hand-over would only move that instant, since its seats can stop just after signing.
So T13's old test, whose newcomers stop at the turn itself, can't pass while a committee may grow by over half. And the list never shrinks below its safe length, so a network that grows severalfold and loses all its newcomers halts, as on a night when only colluders stay.

**What failed.** We let a committee grow only while its sitting relays are a quorum. That mended the case. But a committee of one or two could never grow, six needed seven epochs to become sixty, and where
most relays left just after growth, the 15% who stayed had 3 of 5, 6 of 11 and 7 of 11 seats.

We also let a block make silent newcomers untried again, with no limit on their number. Where all but the colluders went to sleep just after growth, those then had 9 of 10 seats. Expiry has the limit that this lacked.

**Tests.** In `tests/ledger/test_draws.py`, `test_no_draw_halts_a_running_ledger_but_one_that_a_founder_runs`, `test_newcomers_that_stop_just_after_they_have_renewed_halt_no_ledger`,
`test_newcomers_that_run_get_their_seats_despite_trouble_before_the_turn`
and `test_seats_notice_newcomers_that_stop_after_they_have_renewed_and_seat_them_once_they_are_back`.
`test_newcomers_that_stop_just_before_their_seats_halt_no_ledger` now passes for a freeze 5 s before the turn, and is expected to fail at 1 s.
