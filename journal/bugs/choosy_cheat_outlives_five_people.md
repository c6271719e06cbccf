# A choosy cheat outlived its audits among five people

Status: fixed

Script: `choosy_cheat_outlives_five_people`. Found by an independent tester, a model, whose part was suspected wrong answers and leaks.

**How it showed.** Five people each ran a relay and a host. A cheat that spares probes was failed by two jurors, again and again, and never got a
verdict.

**Cause.** Two of its four jurors carried the user's query, and may not read it. Three fails were needed.

**Fix.** Where jurors' own relays can leave a jury without a quorum of readers, the fails of those who are left suspend the host. They must still be
[more than colluders are assumed to be](choosy_cheat_outlives_six_people_with_one_away.md). A drop takes what it took. Adding fails up across epochs would not have
helped, since a gateway keeps its entries.

**Test.** `test_where_five_people_run_everything_the_jurors_who_may_hear_an_answer_suspend`.

**Cost.** Among five people, two who collude can now have an honest host suspended, where it took three. The cheat is suspended for doubling terms,
and dropped only if a third juror hears it. Among six such people, a query over three entries can still leave only two readers, which is too few.
