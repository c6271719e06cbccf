# A damaged format number stopped a node

Status: fixed

Found by an independent tester, a model, with the script `damaged_format_number_stops_a_node`. 0.5.0 has it.

**How it showed.** After one flipped bit in its store, a node exited, and asked for an upgrade.

**Cause.** Any higher number passed for a newer release's. The test of random damage skipped that case.

**Fix.** SQLite's `application_id` holds a second copy of the format, and a store whose first is higher than that is damaged. So every later format must raise both. The script holds.

**Tests.** `test_a_damaged_format_does_not_pass_for_a_newer_one`, and `test_damage_anywhere_leaves_the_store_whole_or_empty` without its exception. Both failed before.
