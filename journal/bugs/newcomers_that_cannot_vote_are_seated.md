# Newcomers that could not vote were seated

Status: fixed

Script `newcomers_that_cannot_vote_are_seated`. Found by an independent tester, a model.

**How it showed.** A club of four relays invited two more, whose disks were full, or whose clocks were 6 s fast. Both got seats, and the ledger halted with every node running.

**Cause.** A newcomer's trial asked only whether its heartbeats came, and not what they said. And a relay without a seat gets no heartbeats, so it can't tell that its own clock is wrong.

**Fix.** Seats take a newcomer for silent while its heartbeat says that it can't vote, or its clock is over 4.4 s from theirs. It is unlisted before its seat, joins again, and has a new trial two epochs later. The switch of release asks the same of the next committee.

**Cost.** A newcomer that is briefly unable at the end of its trial waits two more epochs. Its status doesn't name a wrong clock until it has a seat. An older relay without a seat is still drawn whatever its state, as an absent one is.

**Test.** `test_newcomers_that_cannot_vote_get_no_seats_until_they_can` in `tests/ledger/test_draws.py`.
