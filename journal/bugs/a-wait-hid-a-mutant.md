# A new wait hid a broken rule from the simulator

Status: fixed

It has no script. An independent tester, a model, found it by reading.

**How it shows.** The mutant `lost-disks-vouch` breaks the rule that lost stores vouch for nothing. After [a wait of 10 s](old-copies-of-a-former-committee.md) was added for committees without a whole disk, the simulator no longer noticed it. We had the mutant turn off that wait too, which showed nothing about the rule alone.

**Cause.** The one relay that knows of the last block started after 12 s at the latest, before the others had gone on without it.

**Fix.** The mutant breaks only its rule again. In the stories `restores` and `ruins` that relay may now also start after 22 s. Seed 92 then forks.

**Test.** `test_a_broken_safety_rule_is_noticed`.
