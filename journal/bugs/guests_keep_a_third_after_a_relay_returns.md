# A founder's guests kept a third after a relay returned

Status: fixed

**Script:** `guests_keep_a_third_after_a_relay_returns`. Found by an independent tester, a model, who reviewed [the fix that unseated no one](upgrade_hands_the_ledger_to_absent_seats.md), with which it came.

**How it showed.** While one of six founders' relays was away, another founder's waiting guest got a seat. It kept it after the return, so that founder had three seats of eight and could halt the ledger.

**Cause.** The limit is looser beside under five other seats, and no seat was ever taken back. We had written that down as a cost, and not seen that one passing absence brings it about.

**Fix.** Seats over the limit go one an epoch, while the rest have renewed and are a quorum.

**Test.** `tests/ledger/test_epochs.py::test_a_founders_excess_seats_go_one_an_epoch_while_the_rest_are_a_live_quorum`.
