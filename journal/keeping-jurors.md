# A conversation keeps its jurors

In part replaced: they now [outlast hosts and epochs](readers-by-secret.md), and [no step waits for a fresh juror](circles.md).

*The scripts named here ran last at commit `7632f51`.*

**The problem.** Each tool call had two jurors drawn afresh, and both read the whole prompt. A later step over 6,000 tokens took 2.8 s more than a direct call, and jurors read 11
times what hosts did.

**What we built.** The order of jurors comes from a secret of the gateway's, the conversation's salt, the host and the epoch. So nothing is stored, and the same three come
first at every step. `python experiments/audits/held_checks.py agents` runs six loops of 12 steps among 46 whole hosts, in simulated time with link delays. There,
a later step adds 0.49 s to a direct call on mid hosts, and jurors read 3.7 times what hosts do. On the peak's hardware it adds 0.75 s, because a slow juror needs 0.45 s for the step alone. On real processes
over loopback, with steps of 150 tokens, it adds 0.11 s and the ratio is 3.2.

**What it costs in safety.** A host learns from its friends when all three are colluders, and can then forge every step until a fresh juror is drawn. `python experiments/audits/forged_calls.py`
is a model of an hour at the peak: 72,000 loops of 20 steps, 15% of members colluding, and 1,800 free keys. A victim is a conversation with a forged call.

| Design | Jurors' reading, to the host's | By free keys: calls, victims | By members: calls, victims | Members dropped for it |
|---|---|---|---|---|
| Two fresh | 29.9 | 41, 41 | 0, 0 | 0 |
| Two kept, a tenth fresh | 3.6 | 1,817, 202 | 1,919, 219 | 178 |
| Three kept | 3.2 | 583, 30 | 623, 33 | 0 |
| Three kept, a tenth fresh | 4.6 | 273, 30 | 288, 33 | 27 |
| Four kept, a tenth fresh | 5.7 | 41, 5 | 43, 5 | 4 |
| **Three, four for the uninvited, fresh by what is new** | 3.7 | 60, 5 | 425, 33 | 16 |

If honest jurors are also silent, the last row is 116 and 700 calls, and the first 58. The old rule then let 12 to 21% through, or 245 to 480 calls by free keys.

**So forging did get cheaper for members.** About as many conversations are hit as before (38 against 41), but each more often. Only four kept jurors come near the old count of calls, and they
miss the budget of 4.5. Half of the members that try are dropped, and can't be had again for nothing, which the hourly figure leaves out. Free keys can, so uninvited hosts get the fourth juror: they
have a tenth of the traffic.

**A fixed tenth of fresh jurors breaks the rule that it serves.** It costs a tenth of the whole context at each step: 25 times what is new at 100,000 tokens, with a 40 s wait every tenth step.
So the chance is the new part's share of the prompt, which costs one more reading of what is new at any length. It stays over 2%, the rate of ordinary audits. That buys 0.9 of reading for half as many
forged calls again.

**Hiding the number of jurors doesn't help.** We hoped that a secret count would keep colluders unsure. But keys are free, so they try anyway, and the first success tells them.

**Two at the first step** would save a third of the reading of a tool call that has no sequel, but make every second step wait for a cold juror. A held answer with neither tools nor history does take two.

**A silent kept juror is not replaced,** or absence would hand its seat to colluders. It counts against each step, and two more are asked. The gateway remembers not to wait for it, so only one step pays the 4 s.
