# An upgrade handed the ledger to absent seats

Status: fixed

**Script:** `upgrade_hands_the_ledger_to_absent_seats`. Found by an independent tester, a model, who reviewed [the limit on one founder's seats](one_founders_quota_is_a_committee_quorum.md), with which it came.

**How it showed.** Under 0.3.0 one founder had invited six of twelve seats. Nine relays upgraded, and service returned. The next draw unseated five running guests and kept the three absent founders, so the ledger halted.

`one_new_relay_hands_the_ledger_to_absent_seats` showed the same with no upgrade. The first script now stops at waiting for a smaller committee, which no longer comes.

**Cause.** The limit could shrink a committee, and the ledger can't see which relays are down.

**Fix.** It only keeps relays from gaining a seat. Sparing them only when the rest had renewed this epoch would not do, since the absent had renewed just before the stop.

**Test.** `tests/ledger/test_epochs.py::test_a_founders_guests_who_sat_under_an_earlier_release_are_not_unseated`.

**Cost.** A founder who already has a third of the seats keeps them for as long as each is drawn again, as in 0.3.0. So does one whose share grows because others leave.
