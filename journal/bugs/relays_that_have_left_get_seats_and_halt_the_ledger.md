# Relays left unforced, got seats, and halted the ledger

Status: fixed

**Script:** `relays_that_have_left_get_seats_and_halt_the_ledger`. Found by an independent tester, a model. It came with [the limit on one founder's seats](one_founders_quota_is_a_committee_quorum.md), since in 0.3.0 all these relays had seats.

**How it showed.** Nine of thirteen relays ran `leave`, and none needed `--force`. Three stayed listed, got seats at the next draw, and four of seven are no quorum.

**Cause.** The list has a least length, so that the ledger halts and does not pass to a few. `leave` looked only at today's seats.

**What failed.** We first kept absent relays from gaining seats. But those seats are what keeps a third from colluders who stay, and all three cases of
`test_relays_that_leave_just_after_growth_do_not_hand_the_rest_a_third_of_the_committee` failed.

**Fix.** `leave` also needs `--force` if the relays that stay would be no quorum of the list. It looks before leaving, and again after, since others may leave at once.

**Test.** `tests/ledger/test_draws.py::test_a_relay_without_a_seat_is_told_if_its_leaving_would_halt_the_next_committee`.
