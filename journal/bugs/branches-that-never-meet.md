# Branches that had unlisted each other never met

Status: fixed

Found by a model, in simulated time, while it followed a lead about relays that turn an epoch on a second ledger.

**How it showed.** Five of seven relays were cut off, and the founders recovered with two. After two epochs the five had
expired the two. The partition ended, and both ledgers served on for good.

**Cause.** Relays talk only to those on their roster, and neither roster had the other side.

**Fix.** The survivors keep the addresses of the seats that the recovery unlists. For a week each shows its block to one of
them at every heartbeat, and the old branch stops.

The lead itself was half true. Such a relay can't rejoin by deleting `state/`, since its `floor` is on the other branch, and
that is meant. But it gave up the true chain again and again, which each time reset the wait before its status names `--join`.
It now says so after 30 s.

**What went wrong.** The first version left a relay that came back marked as unreachable, since a link that was dialled while it was
unlisted never counted as open. `tests/relay/test_returning_outcasts.py` shows that.

**Test.** `test_branches_that_have_unlisted_each_other_meet_and_the_old_one_rejoins_with_a_link` in
`tests/ledger/test_longer_branch.py`. On real processes, with epochs of 10 s, all five stopped.

**Cost.** One dial in about 5 s from each survivor, for a week or until those relays have joined again.
