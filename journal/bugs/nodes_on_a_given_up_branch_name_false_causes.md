# Nodes on a given-up branch named false causes

Status: fixed

Script `nodes_on_a_given_up_branch_name_false_causes`. Found by an independent tester, a model.

**How it showed.** The founders recovered a ledger with `--forfeit 1`, while hosts and a gateway kept running. Those need a new link. But the hosts said that the ledger had halted, and the gateway that no relay could be reached,
for which it advised `start-afresh`. All seven still listed the forfeited ban.

**Cause.** A follower checked a rival block only against its own newest committee. The lost blocks had changed that, so it ignored the recovery, and hung up on relays whose later blocks it could not check.

**Fix.** A recovery needs no committee to be checked: the founders' signatures name its caretakers. If over half of a follower's own founders signed one, from below its head and since that was made, it reports `forked`, whose remedy is a new link.
It then lists only as many verdicts as the recovery kept.

**Cost.** A founder who wants the list of forfeited bans must read it before the recovery commits. `recover sign` prints those that its machine knows.

**Test.** `test_a_running_host_whose_blocks_are_given_up_says_so_and_lists_no_forfeited_verdict` in `tests/ledger/test_lost_decrees.py`.
