# A retired model's cases barred every host

Status: fixed

Script: `retired_model_blocks_hosts`. Found by an independent tester, a model, whose part was audits and membership.

**How it showed.** After `retire-model` under load, a gateway refused 60 of 60 queries for the new model.

**Cause.** Jurors hear a host only under its own model, so cases about the old one could never end, and barred their
hosts.

**Fix.** Such a case now closes at once, and [any other that jurors leave alone](../every-case-ends.md) after 30 s. The
tester proposed closing it with nothing against the host. A cheat could then shed a case by changing its model, so it
goes on probation. The script now uses 6 of 6 hosts, and has 0 of 60 refused.

**Test.** `test_a_case_ends_as_soon_as_its_model_is_retired`.

**Cost.** One answer of each such host waits for jurors.
