# A check dates an operator's bar from a suspension

Status: fixed

It has no script, and is a mistake of the lab. Seed 710372 of `hearthnet lab run random` broke `bans_hold`.

**How it showed.** A cheat was suspended at 33 s, and came back under a new key of the same operator, which served from 59 s. At 75 s it was dropped, and the new key with it.
The check called the new key's answers from 63 s on a breach.

**Cause.** A drop that follows a suspension is dated from the suspension, which is right for that host. But only the drop bars its operator's other hosts.

**Fix.** Those have 30 s from the drop. We didn't make a suspension bar them, since a cheat can take a new operator's key as easily.

**Test.** `tests/lab/test_checks.py` has a new key's answer before the drop, which the old check blamed, and one 31 s after it, which is still noticed.

**A slip in that fix.** A later reader, a model, showed with a made-up history that a second drop of the same host moved the bar later too. The ledger gives no such verdict, but the check should not rely on that.
The first drop now counts: `test_a_drop_that_is_repeated_excuses_no_answer_under_a_new_key`.
