# What the court counts

*In part replaced: a jury is now [drawn from those who are present](two-fifths-of-usual.md).*

*The code, scripts and commands named here are those of commit `707f28b`.*

**How many passes unseat a juror who failed an answer.** Over 40% was proposed, since that already makes a conviction
impossible. But an attacker needs only one lucky jury anywhere: its own cheat gives a wrong answer there, the honest
jurors fail it, and the colluders' passes unseat them all. With 450 of 3,000 colluding
(`python -m experiments.book_figures odds`):

| Passes needed, of 45 | Chance for one jury | Such juries a month |
|---|---|---|
| 19 (over 40%) | 8.4e-6 | 110 |
| 23 (over half) | 1.1e-8 | 0.14 |
| 27 (60%) | 3.5e-12 | 0.000045 |

With 8 hosts of which 3 frame, 60% would never let the four honest jurors unseat them, so we took over half everywhere,
and thought the harm small: a contradicted juror falls to 0.5 and keeps serving. That was wrong. In the audit simulator at
25% collusion, three juries in six hours had 23 colluders. They unseated 65 honest jurors, and an honest host was then
dropped. Now a drawn jury needs 27, and a jury of everyone, where there is no luck to wait for, needs over half.

**How many doubts make a suspect.** At first one did. Nothing can contradict a doubt, and colluders who each sowed one an
epoch took scoring calls from 3.6% to 8.4% of queries in the audit simulator. Now it takes five jurors, and each spends its
one allowance of the epoch.

**A fail on a small jury calls for probes.** Where every founder runs a relay and a host, the operators on a query's paths
may not judge it, and the rest are fewer than a quorum. With 6, 8, 10 and 12 such founders a `swap` host was never dropped.
With the rule it was dropped in all four, on the jurors' own probes.

**Hosts that leave stay listed.** If a leave removed the record at once, a cheat could answer, leave and come back after the
epoch had closed, and jurors could not even work out its jury. Keeping copies of departed hosts in every juror was the
alternative. Instead a leave erases the sealing key, and the record goes when no open epoch can name it. With 10% leaving
an hour, about 6% of the roster is such records (computed).

**Absent jurors keep their seats.** Otherwise cutting honest jurors off would lower the quorum for the colluders who remain.
The price is that a small network which loses half its hosts can't convict until the next epoch.

**Pools are frozen a whole epoch early.** A reveal is the same all epoch, so the seed is nearly known well before the end.
Removing the hosts that had left since the freeze looked harmless, but it reshuffles every jury: k colluders could pick the
best of 2^k draws by leaving or not. So the pool is exactly the frozen one. The committee skips departed relays after the
shuffle, where a departure moves no other seat.

**Which model a member judges** is a lot drawn once, and not each epoch, because a juror has to fetch those weights. It is
drawn after the invitation is spent. The host's public position would have been simpler, but then free keys could be
sorted first and only the well-placed ones invited.

**Terms are counted in epochs.** Block time jumps after a halt, and a presence measured in seconds would expire every relay in
the first block afterwards.

**Seats of relays that leave are vacated, not redrawn.** A seat first lasted until the epoch ended, so 2 of 4 relays leaving in
good order halted the ledger for good. Ending the epoch early was proposed. But colluders often hold a sixth of the seats, and could
then end it at whichever block gave them the best seed. Going on with fewer seats involves no lot.
