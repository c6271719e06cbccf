# After an upgrade, spent invitations were reported as there

Status: fixed

Script: `upgraded_founder_is_told_of_spent_invitations`. Found by an independent tester, a model, whose part was the operator's tools.

**How it showed.** A founder had spent its three invitations under 0.2.0. After the upgrade `invite` said that it had three, and wrote a file that
listed no one.

**Cause.** Quotas reached the roster only where the upgrade cut them, and a founder with none shown is taken to have its first.

**Fix.** The first block under this release publishes every quota that differs from that, also in networks that 0.3.0 has upgraded.

**Test.** `test_an_upgrade_publishes_the_quota_of_a_founder_that_has_spent_it`.
