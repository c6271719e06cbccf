# A snapshot with an unused waiver skipped the witnesses for ever

Status: partly fixed

Known as K2, from the threat model of 0.5.0. It has no script.

**How it showed.** Relays that were restored from snapshots with a waiver resumed without asking any host, however old those were.

**Cause.** A waiver had no date.

**Fix.** It lapses after a week, and can be repeated. An earlier release's has no date, and so has lapsed.

**What is left.** A snapshot with memory and clock can't be told from a relay that ran on. One from the middle of a recovery still waits for no witness, since a recovery must work with no host. But a witness that is heard before the vote
[now stops its caretakers](recovery_drops_a_ban_that_witnesses_have_shown.md).

**Tests.** `tests/ledger/test_witness_limits.py::test_a_snapshot_with_an_old_waiver_waits_for_witnesses`. For what is left,
`tests/ledger/test_witness_limits.py::test_snapshots_from_a_recovery_wait_for_witnesses` is expected to fail.
