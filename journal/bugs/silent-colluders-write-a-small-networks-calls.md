# Silent colluders write a small network's tool calls at night

Status: fixed

A tester, a model, found this on real processes, before 0.5.0.

**How it showed.** Of twenty hosts nine were left. Three colluded, answered truly, and were silent as jurors. They wrote all 56 of the 60 tool calls that
completed. In simulation, 10 and 14 of the next 40 plain queries failed too, and colluders wrote most of the rest. In 0.4.0 nothing failed.

**Cause.** Absence doesn't lower the passes that a held answer needs, so it took six. An honest host had five honest readers, and a colluder had six. Each
undecided case then put an honest host on probation, where its plain answers needed six too.

**Two first fixes** helped only plain answers. One imposed no probation where most readers had passed, which let an undecided host go on unchecked. The other added a short probation, with a lead of two.

**Fix.** Of `r` readers, `c` may collude. Any number over `r - c` gives them a veto, and any under `c` lets them forge. So the number falls to `r - c`, though never under most of the readers, or to `c`.
Where `r` is at most `2c`, held answers are refused at once, for every host alike. Fewer readers than the daytime number are still refused. Three quick doubts were a veto too, so
doubts now end a held answer's case only if they are more than the colluders, or as many as would pass it. The short probation is gone.

**Cost.** With readers absent, fewer people can pass a forgery than before, though always over 15% and most of the readers: with the cheat, 3 of 7 people and not 4, 4 of 14 and not 6, and 5 of 18 and not 7.
Twenty hosts need seven readers for a held answer and forty need 13, where six did.

**Not chosen.** Keeping the number, and refusing wherever it is over `r - c`, keeps that margin. But seven people who all run relays would lose tool calls with one away, where six people don't.

**Left.** [A large network's deepest night](../readers-by-secret.md#what-is-left) has this in part. So does an operator whose fleet leaves it few readers but colluders.

**Tests.** All of `tests/audit/test_nights.py`, and `test_in_a_small_network_the_honest_alone_pass_a_held_answer_or_it_is_refused_at_once`.
