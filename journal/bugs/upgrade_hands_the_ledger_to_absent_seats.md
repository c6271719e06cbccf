# An upgrade handed the ledger to absent seats

Status: fixed

**Script:** `upgrade_hands_the_ledger_to_absent_seats`. Found by an independent tester, a model, who reviewed [the limit on one founder's seats](one_founders_quota_is_a_committee_quorum.md), with which it came.

**How it showed.** Under 0.3.0 one founder had invited six of twelve seats. Nine relays upgraded, and service returned. The next draw unseated five running guests and kept the three absent founders, so the ledger halted.

`one_new_relay_hands_the_ledger_to_absent_seats` showed the same with no upgrade.

**Cause.** The limit could shrink a committee, and the ledger can't see which relays are down.

**Fix.** At first the limit only kept relays from gaining a seat, and [a founder then kept a third for good](guests_keep_a_third_after_a_relay_returns.md). Now one sitting relay goes in an epoch,
[if the rest survive as many losses](one_unseated_guest_halts_a_running_ledger.md).

**Test.** `tests/ledger/test_epochs.py::test_taking_a_founders_excess_seats_halts_no_committee_that_has_a_bare_quorum`.
