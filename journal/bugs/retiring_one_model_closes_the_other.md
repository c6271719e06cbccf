# Retiring one model closed the other

Status: fixed

Script: `retiring_one_model_closes_the_other`. Found by an independent tester, a model, whose part was suspected wrong answers and leaks.

**How it showed.** Founders retired the model of 8 of 13 hosts. Three epochs later the other model was refused, with all 13 running.

**Cause.** The ledger took no renewal from a host of a retired model, so it was withdrawn as a juror too.

**Fix.** Such a member [keeps its seat](../movers-keep-their-seats.md): it may renew, and join again after a call, and gets no queries. Uninvited
hosts of a retired model still expire.

**Test.** `test_members_whose_model_is_retired_go_on_judging_the_other`.
