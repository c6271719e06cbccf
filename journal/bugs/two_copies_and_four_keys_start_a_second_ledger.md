# Two copies and four keys started a second ledger

Status: fixed

**Script:** `two_copies_and_four_keys_start_a_second_ledger`. Found by an independent tester, a model, who reviewed [the rule on copied folders](old_disks_overwrite_a_saved_verdict.md).

**How it showed.** Two founders had backed up their folders just after `card`, and four only their keys. All lost their disks and restored what they had. The ledger began again at the genesis, without its ban.

**Cause.** When every seat answers, a copy counts as a witness of its newest block. These two had none, and two witnesses of six are enough.

**Fix.** If any seat says that it has lost blocks, a copy with no block is no witness. Never counting one would have kept founders who copy their card's folder to a server from founding.

**Test.** `tests/node/test_marks.py::test_copies_from_before_the_first_block_found_a_ledger_but_do_not_outvote_restored_keys`.
