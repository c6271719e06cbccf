# Late voters granted twice

Status: fixed

Script: `late_voters_grant_twice`. Found by an independent tester, a model, whose part was the operator's tools.

**How it showed.** Twelve founders ran one agreed `grant-quota`. The last five opened a second vote, which two more could carry.

**Cause.** Every other decree is pointless once it has carried. A grant adds, so it always applied.

**Fix.** A member's record keeps the sizes of its last eight grants for four weeks, which is as long as a vote stays open. A vote for one of those has
no effect, and the command says that it has carried. Numbering the rounds would not do, since a late voter would name the new round.

**Test.** `test_late_votes_for_a_grant_begin_no_second_one`.

**Cost.** A second grant to one member within four weeks must be of another size.
