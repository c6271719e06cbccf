# A recovery that had lapsed forked a running ledger

Status: fixed

Script `lapsed_recovery_forks_a_running_ledger`. Found by a tester, a model. Release 0.5.0 has it too.

**How it showed.** Three relays of four died, and the last applied a recovery while stopped. The three returned and saved a ban. The fourth then started, and committed the recovery alone if no block reached it at once.
Every relay stopped as `forked`. Links of 0.6 s were enough (`--far`). A backup from just after `apply` could also commit a recovery twice (`--old-disk`).

**Cause.** Caretakers asked no other relay, and heeded a later block only if it held a verdict or decree.

**Fix.** Once a quorum of caretakers has answered its roll call, a caretaker asks up to 16 other relays, and gives them 8 s. It doesn't resume while it lacks a certified block that is dated after the draft, whether a relay or a host showed it.
Silence holds it up no longer than that if the recovery is [fresh](../fresh-recoveries.md), so a recovery still needs no host. A caretaker that starts over a minute after `apply` needs witnesses.

**What went wrong.**

- The wait alone made a new fork: relays that returned during it answered, and then resumed beside the caretaker. Without the wait, that happened if they started within a second of it. Now the recovery goes before the roll call's questions and answers, so they stop voting.
- We first waited 10 s, as other seats do, which broke two tests' limits on a recovery's time. With 8 s the `partings` story still broke its own. A caretaker sat out up to 4 s in a view that it had already given up, and now repeats that vote after 0.3 s.

**What was left in 0.6.0.** A caretaker that started within that minute, and reached no relay and no host for 8 s, still committed. So did caretakers that ran on behind a partition.
We held that no fix was possible, since they get the same messages as if all others had died. But they need not commit then: [both now wait for a witness](../counted-witnesses.md).

**Tests.** `tests/ledger/test_lapsed_recoveries.py`, of which six cases failed before the wait. `test_a_caretaker_that_starts_out_of_everyones_reach_commits_no_lapsed_recovery` failed until recoveries went stale.
Its caretaker starts just after the minute. `test_a_caretaker_that_starts_at_once_and_out_of_reach_commits_no_lapsed_recovery` failed until 0.7.0.

**Cost.** A recovery that needs a restarted caretaker takes up to 8 s longer. In simulation, one survivor of seven served after 10 s instead of 2, and two after 11 s instead of 6.25.
