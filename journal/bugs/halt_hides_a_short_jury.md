# A halt hid a short jury

Status: fixed

Script: `halt_hides_a_short_jury`. Found by an independent tester, a model, whose part was audits and membership.

**How it showed.** Three of six hosts died in a halt. When it ended, queries were served for 12 s with two jurors, where three must agree.

**Cause.** After a halt the ledger waited only until two fifths of usual had answered its calls. Under eight hosts that is fewer than a jury.

**Fix.** The ledger asks the same `shortage` as gateways do, and publishes who has yet to answer, so that [one rule](../one-rule-for-serving.md) draws
each jury without them. Raising the one number, as the tester suggested, would have let one operator's four hosts answer for their own jury.

**Test.** `test_after_a_halt_a_small_network_waits_until_a_jury_has_answered`, and the test after it.

**Cost.** A few bytes on the ledger for each juror with an open call.
