# A resting gateway was stranded when relays moved

Status: fixed

Script `resting_gateway_is_stranded_when_relays_move`. Found by an independent tester, a model. The script now holds, and so does its control.

**How it showed.** Four relays moved, one at a time, while gateways rested. Up to 7 of 12 then refused every query for good.

**Cause.** A resting gateway woke only for a new model's name, or when its last link fell. By then it knew no address that worked.

**Fix.** `Outlook` has a digest of the models' descriptions, and one of the relays' addresses. A gateway wakes when either differs from its roster's. Among hundreds of relays some address has always changed, so there a rest lasts at least 100 s for each relay past twelve. That wait ends once a link has fallen, which covers named entries.
A relay with an old roster sends no digests, so it wakes no one.

**Cost.** Each waking fetches a snapshot. With 300 relays that is one in eight hours, and one more whenever an entry restarts or leaves (computed).

**Test.** `tests/gateway/test_rest.py::test_it_keeps_up_with_relays_that_move_one_by_one`.
