# A copy from before the upgrade starts a second ledger

Status: open

**Script:** `copy_from_before_the_upgrade_starts_a_second_ledger`. Found by an independent tester, a model, who reviewed [the rule on copied folders](old_disks_overwrite_a_saved_verdict.md).

**How it shows.** A network of 0.3.0 is backed up, upgraded, and saves a ban. Five of six relays go back to the backups while the sixth is off, and start a ledger without the ban.

**Cause.** Earlier releases wrote no `floor`, so such a copy looks like a folder that is being upgraded for the first time.

**Why it is open.** No fix has been built. Every upgrade could wait for every seat, but then one dead relay makes it need the founders, where today that takes a stop in mid-block. The store's own times would show
`cp -a`, but not a plain `cp`, and would also halt upgrades that move folders to new machines.

**Test.** `tests/node/test_marks.py::test_a_copy_from_before_the_upgrade_vouches_for_no_votes` is expected to fail.
