# Abstainers left a cheat no jury

Status: fixed

Script: `abstainers_leave_a_cheat_no_jury`. Found by an independent tester, a model, whose part was suspected wrong answers and leaks.

**How it showed.** Three of eight jurors lacked a model's weights. A cheat was failed six times by each of the four others, and got no verdict.

**Cause.** The count of able jurors included the accused: five of eight is a quorum, but its own jury had four of seven.

**Fix.** [One rule](../one-rule-for-serving.md) counts the voters of the host's own jury.

**Test.** `test_the_accused_is_not_counted_among_the_jurors_who_can_judge_it`.

**Cost.** Such a model is refused with one abstainer fewer than before.
