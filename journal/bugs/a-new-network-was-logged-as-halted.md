# A new network's first seconds were logged as a halt

Status: fixed

Found on 0.7.0, when a model followed the founder guide.

**How it showed.** Until enough founders had started, nodes said that the ledger had halted, and advised a recovery.

**Cause.** A node with links and no lease had one text, whether or not there had ever been a block.

**Fix.** Without a block, it says that relays have sent none, and what a new ledger needs. [At first](lost_ledger_is_said_not_to_have_begun.md) it said that the ledger had yet to begin. The cause is still `halted`, for monitors.

**Test.** `test_a_ledger_that_has_yet_to_begin_is_not_said_to_need_a_recovery` in `tests/node/test_condition.py`.
