# The terminal's chat may dump core

Status: fixed

A tester, a model, noted this while reading the code.

**Cause.** Core dumps were turned off where nodes start. `hearthnet chat` is no node, and holds a whole conversation.

**Fix.** It turns them off too.

**Test.** `test_a_crash_of_the_chat_leaves_no_core_dump`, which watches for the call that sets the limit.
