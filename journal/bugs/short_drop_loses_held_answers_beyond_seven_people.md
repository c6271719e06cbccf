# A short drop lost held answers among eight people too

Status: fixed

Script: `short_drop_loses_held_answers_beyond_seven_people`. Found by an independent tester, a model, in its record of requests.

**How it showed.** Eight people each ran a relay and a host. The gateway's connections were reset one by one, for 3 s. In 3 of about 16 drops, audited answers that had text ended as `no_jury`. The README then named only six or seven people.

**Cause.** That of [the drop among seven](short_drop_of_the_users_connection_uses_up_a_querys_jurors.md). Links that die one by one lead a query through more entries than links that all fall silent.

**Fix.** The same rule. With it the script lost none of 400 answers in 20 drops. What that page has left, a request with tools whose answer is plain so far, happens among eight too: once in 39 answers of a later record.

**Test.** It has none of its own. Those of that page show the rule.
