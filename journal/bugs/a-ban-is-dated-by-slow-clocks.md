# A check dated a ban by clocks that were set back

Status: fixed

It has no script, and is a mistake of the lab. Seed 710739 of `hearthnet lab run random` broke `bans_hold`, and so seemed to break promise 4.

**How it showed.** Six of seven relays had their clocks set back by an hour. Two cheats got queries 42 to 56 s "after" their bans, which were dated 85 and 91 s.

**Cause.** While clocks are behind, [the ledger's time runs at half pace](../../docs/ledger.md#leases). The check took a verdict's own time for that of its commit. In truth no relay had the first ban at 136 s,
when the ledger was at block 72 and advancing, and all had it at 138 s. Neither host got a query more than a moment later.

**Fix.** In a run in which a relay's clock has been set back, a ban counts from the last moment at which every seat had yet to reach some block that lacks it. It can't have been committed before then.
Here that is 133.5 and 145.5 s. Other runs are judged as before. Counting from when a node first listed the ban was rejected: that is after the commit, and so would excuse a late query.
The first form counted all relays. A second reader, a model, showed that relays without seats that lag could then date a ban after its commit. The second counted most seats, which a tester, a model, showed to be too few:
a recovery can commit with one survivor that nobody watches. It now takes every seat, each only until it first reaches that block, and only until any node holds the verdict.

**Cost.** If a seat is down or unwatched while clocks are behind, the ban counts from when that seat was last seen, or from the verdict's own time as in 0.3.0. The check may then blame a query that was in time.

**Tests.** In `tests/lab/test_checks.py`, an answer 29.5 s after that moment passes, which the old check blamed. One a second later is still noticed, and so is a ban that is merely listed late.
`tests/lab/test_slow_clocks.py` has three histories that the second form passed.

The verdict's own `time` is still the ledger's, and so is off by as much in `/verdicts`.
