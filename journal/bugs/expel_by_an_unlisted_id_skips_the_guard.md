# `expel` by an unlisted node's id skipped its guard

Status: fixed

Found by an independent tester, a model, with the script `expel_by_an_unlisted_id_skips_the_guard`, which now holds.

**How it showed.** With one of four relays off, founders named another relay's owner by a host that had left the roster. The vote carried without `--force`, and the ledger halted (K62).

**Cause.** The ledger knows an absent node's operator, and the command didn't.

**Fix.** It asks relays whose node that is, and refuses if none answers.

**Test.** `test_expel_by_an_unlisted_hosts_id_counts_its_operators_relay` fails without the fix.
