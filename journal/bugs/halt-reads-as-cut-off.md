# A halt reads as a lost connection

Status: fixed

This is P1. An independent tester, a model, found it in a browser on a default `devnet`.

**How it showed.** With a gateway's entries dead, or nine relays of ten, its page and a host's said "Cut off: it reaches no relay. Check the
connection" for minutes, while a relay answered.

**Cause.** Only entries and doors counted as links, and not the scouts that look for the ledger. Counting those is not enough, since each round of
scouts closed the last round's links.

**Fix.** A node is linked while its follower has any link. A node without entries or doors keeps one scout that answered from round to round. That one
doesn't count when the next round's size is chosen, so a relay that answers and gives nothing can't slow the search. Refusals go by the same rule, and
say `no_committee_majority`.

**Tests.** `tests/gateway/test_halts.py`, which looks every second for two minutes.

**Limit.** Scouts begin once the lease has run out, and a round may miss the live relay. Until one answers, which can take a minute, the node says
that its connection is down or the relays that it has tried are. That is all it knows.
