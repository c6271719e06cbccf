# A relay that needed no waiver could not waive after a power cut

Status: fixed

Found by an independent tester, a model, with the script `last_relay_can_never_waive_again`, which now holds.

**How it showed.** Three waivers of four ended a halt of 29 days. After a power cut, with one of those three off, the fourth was told to wait 28 days.

**Cause.** Only a relay's own waiver recorded that it may be repeated.

**Fix.** The ledger's state notes the end of a halt of four weeks, so every relay knows of it, also a new or restored one.

**Cost.** The state couldn't tell whether waivers or returning hosts ended that halt. That [allowed needless waivers](holiday_unlocks_waivers.md).

**Test.** `test_a_relay_that_needed_no_waiver_can_waive_after_the_next_power_cut` fails without the fix.
