# A longer branch does not stop the recovered one

Status: open

**Script:** `longer_branch_does_not_stop_the_recovered_one`. Found by a tester of this release's fixes, a model. It came with
[the fix for one returning relay](one_returning_relay_stops_a_recovered_ledger.md).

**How it showed.** The founders recovered a ledger whose old committee was only cut off, and had run on. When the two met,
the old branch stopped, and the recovered one served on and reported no fork, in 2 of 2 runs. In the simulator it stops too,
but only after about as long as the founders had taken to draft: 379 s, where it took 5 s before that fix.

**Cause.** `branches.contradicts` refuses a head above our own height before it asks `_outlives_recovery`, and the old
branch's blocks from after the draft are all higher.

**Why it is open.** Asking `_outlives_recovery` first makes the test pass, and `tests/ledger/test_branches.py` still does. It
was not kept. A committee's digest is of its keys alone, so if the same relays sit again after a recovery, our own later
blocks would look like rivals to a relay that is behind (read, not run). The fix must tell those apart. The old fault, in
which one returning relay stopped everyone, was worse, so its fix stays.

**Test.** `tests/ledger/test_longer_branch.py` is expected to fail for the longer lead.
