# A cheat returns under new keys

Status: no fix is possible

This is K13, known from [the project's own journal](../free-keys.md).

**How it shows.** A cheat gives some dozens of wrong answers before one is audited, is dropped, and joins again with a new node key and a new operator
key.

**Why it stands.** Anyone may host, and the ledger sees nothing of a host but keys that cost nothing. The returning cheat sends exactly what an honest
stranger sends, so a rule that refuses one refuses both. That rule exists: founders can `restrict`, and a user can set `members_only`. The wrong
answers before the first audit follow from sampling, and `audit_always` ends them at the cost of checking every answer.

**Test.** `test_a_dropped_cheat_does_not_serve_again_under_new_keys`, which is expected to fail.
