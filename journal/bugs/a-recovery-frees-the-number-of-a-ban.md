# Chats missed a ban that had the number of a forfeited verdict

Status: fixed

A tester, a model, gave this as a lead from reading the code. It has no script.

**How it showed.** A recovery forfeits some verdicts, and the next ones get their numbers. If one of those banned the host of an unchecked answer, the answer stayed
in its conversation. We showed it over a scripted ledger for the terminal, stored responses and the page. The page had seemed safe, since it lowered its count,
but it did so only if it looked between the recovery and the ban. A gateway that has seen forfeited blocks is usually restarted, so it is the chats that last long enough.

**Cause.** An answer was dated by the count of verdicts, which can go back. The reading of bans was also written three times.

**Fix.** An answer is dated by ledger time. `gateway/bans.py` alone reads the verdicts since, and both chats ask it through `/hearthnet/bans`.
It keeps its last reading, and goes on from there only if the new verdicts lead to the roster's digest of them all.

| Option | Why not |
|---|---|
| Lower the count whenever the ledger's is lower | No one may look before new verdicts have filled the gap |
| Move an answer's time forward after each reading | We built it first. It skips bans on the branch that founders choose, if the reading was on the other |

**Tests.** `test_a_ban_counts_though_a_recovery_has_freed_its_number`, for stored responses, the terminal and three browsers. Each failed before.
On real processes, with the fix, a terminal chat outlasted a recovery with `--forfeit 1`, and forgot its answer when the new verdict 1 dropped its host.

**Cost.** Finding the place of a time takes a request to a relay for each doubling of the verdicts since, beyond 16.
