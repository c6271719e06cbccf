# A snapshot with an unused waiver skipped the witnesses for ever

Status: partly fixed

Known as K2, from the threat model of 0.5.0. It has no script.

**How it showed.** Relays that were restored from snapshots with a waiver resumed without asking any host, however old those were.

**Cause.** A waiver had no date.

**Fix.** It lapses after a week, and can be repeated. An earlier release's has no date, and so has lapsed.

Snapshots from the middle of a recovery had the same fault. They now wait for witnesses unless the recovery is [fresh](../fresh-recoveries.md).

**What was left in 0.6.0.** A snapshot that was restored within its recovery's minute, or its waiver's week, asked no host. We thought that a first start with that disk must need none. It now [needs at least one](../counted-witnesses.md).

**What is left.** A snapshot with memory and clock can't be told from a relay that ran on. A witness that is heard before the vote [stops it](recovery_drops_a_ban_that_witnesses_have_shown.md), and a later one stops the ledger.

**Tests.** In `tests/ledger/test_witness_limits.py`, `test_a_snapshot_with_an_old_waiver_waits_for_witnesses` and `test_snapshots_from_a_recovery_wait_for_witnesses`.
`test_a_late_witness_stops_snapshots_from_a_recovery` plays a restore that a long-absent host confirms.
