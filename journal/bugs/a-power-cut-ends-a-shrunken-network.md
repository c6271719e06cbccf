# A power cut ends a network that has lost most of its people

Status: fixed

It has no script. A tester, a model, found it by reading, and showed it in simulation.

**How it shows.** Eight of ten hosts go for good, with eight of the fourteen founders. All four relays restart. Five weeks later the ledger still waits for five hosts, and a recovery still takes eight signatures.

**Cause.** The peak and founders' absences move only with blocks. Under 0.4.0 the ledger resumed with no host, so after four weeks those who were left could vote for `shrink`.

With enough founders it is only a chore. On real processes, with three of eight hosts left, a recovery took about a minute, and the next cut waited again. After a vote for `shrink`, it ended by itself.

**What we tried.** Relays resume after four weeks of running, and leave a lost verdict to a late witness (`experiments/giving_up_on_witnesses.patch`). It works, but
[gives up the promise](../witnesses.md#what-is-left) about a verdict that three fifths have seen. A restart also begins the wait again. It can't outlast restarts without trusting the clock of a machine that was just rolled back,
which is what [undid the hour's exception](a-nights-snapshot-resumed-on-its-hosts.md).

**Fix.** After four weeks, the relays' operators may [waive the witnesses](../witnesses.md#when-too-few-are-left).

Not built: the ledger runs on without witnesses, so that absent founders lose their say, but serves no one until enough hosts or the founders have vouched for it.

**Test.** `test_those_who_are_left_can_restart_a_ledger_whose_other_hosts_and_founders_have_gone` in `tests/ledger/test_witness_limits.py`.
