# An upgrade handed the ledger to absent seats

Status: fixed

**Script:** `upgrade_hands_the_ledger_to_absent_seats`. Found by an independent tester, a model, who reviewed [the limit on one founder's seats](one_founders_quota_is_a_committee_quorum.md), with which it came.

**How it showed.** Under 0.3.0 one founder had invited six of twelve seats. Nine relays upgraded, and service returned. The next draw unseated five running guests and kept the three absent founders, so the ledger halted.

`one_new_relay_hands_the_ledger_to_absent_seats` showed the same with no upgrade.

**Cause.** The limit could shrink a committee, and the ledger can't see which relays are down.

**Fix.** At first the limit only kept relays from gaining a seat, and [a founder then kept a third for good](guests_keep_a_third_after_a_relay_returns.md). Now one sitting relay goes in an epoch,
if those who are left have renewed and are a quorum. Renewal alone would not do, since the absent had renewed just before the stop.

**Test.** `tests/ledger/test_epochs.py::test_a_founders_excess_seats_go_one_an_epoch_while_the_rest_are_a_live_quorum`.

**Cost.** A committee that is one loss from a halt, by relays that died after they renewed, can still be halted by the one seat that goes.
