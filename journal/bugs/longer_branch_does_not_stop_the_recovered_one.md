# A longer branch does not stop the recovered one

Status: open

**Script:** `longer_branch_does_not_stop_the_recovered_one`. Found by a tester of this release's fixes, a model.

**How it showed.** The founders recovered a ledger whose old committee was only cut off, and had run on for minutes. When the
two met, the old branch stopped, and the recovered one served on and reported no fork.

**Cause.** [The fix for one returning relay](one_returning_relay_stops_a_recovered_ledger.md) ignores a given-up block unless
it is dated after the draft. The two branches are compared at a height where the old one's block is older than that.

**Why it is open.** No fix has been tried. Only one branch serves afterwards, but verdicts of the other are given up without
a word on the one that stays.

**Test.** `tests/ledger/test_longer_branch.py` is expected to fail for the longer lead.
