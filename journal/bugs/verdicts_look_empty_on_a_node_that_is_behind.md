# A node that was behind said that there were no verdicts

Status: fixed

**Script:** `verdicts_look_empty_on_a_node_that_is_behind`. Found by an independent tester, a model, whose part was the
ledger and its disks.

**How it showed.** A gateway, a host and a relay that had each served a verdict were restarted while the other relays were
down. All answered `200 []`.

**Cause.** The empty page was given whenever the reader was at the end of the node's own roster, which after a start can be
an hour old.

**Fix.** Only a node with a lease gives the empty page. Without one the reader waits up to 10 s, and then gets 503. Pages
with verdicts are served as before.

**Test.** `test_a_node_that_has_not_caught_up_does_not_say_that_there_are_no_verdicts` in
`tests/ledger/test_verdict_lists.py`.

**Cost.** While the ledger is halted, a listing ends in 503 on every node, also on those that have everything. Excusing a
node that once had a lease would spare that, but it can't tell a halt from being cut off.
