# Stopped newcomers halted a ledger that had one relay down

Status: partly fixed

**Script:** `stopped_newcomers_halt_a_ledger_that_has_one_relay_down`. Found by an independent tester, a model, and by a seeded test of ours.

**How it showed.** Two new relays were tried and stopped, and one of six founders' relays stopped too. The next draw seated both, and five of eight are no quorum.

**Cause and fix.** Untried relays could take the whole margin, also the part that was spent. They now get [only seats that don't raise the quorum](../drawing-blind.md#untried-relays).

**What is left.** Newcomers that renew in their second epoch, and stop before its end, get seats. If they are a third of the new committee, it halts until some return. The draw can't tell them from relays that run, and stopping
a minute later, with seats, would halt it as well.

**What failed.** We let a committee grow only while its sitting relays are a quorum. That mended the case. But a committee of one or two could never grow, six needed seven epochs to become sixty, and where
most relays left just after growth, the 15% who stayed had 3 of 5, 6 of 11 and 7 of 11 seats.

**Tests.** In `tests/ledger/test_draws.py`, `test_no_draw_halts_a_running_ledger_but_one_that_a_founder_runs`. `test_newcomers_that_stop_just_after_they_have_renewed_halt_no_ledger` is expected to fail.
