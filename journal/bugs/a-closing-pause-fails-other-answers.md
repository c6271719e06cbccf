# A pause that closes the network fails other hosts' answers

Status: open

A tester, a model, found it. It is what was left of [a pause that cut off its own host's answer](a-pause-cuts-off-an-answer.md).

**How it shows.** One of eight hosts is writing a long answer. If four others pause, it completes. If five do, it fails as `no_jury`. So do held answers that jurors are still reading.

**Cause.** A host that pauses waits only for its own answers, and knows of no others. Once it has left, too few jurors are present, and promise 5 forbids going on. A pause is never refused, as `leave` is.

**The attempt.** In `experiments/notice_of_a_pause.patch`, a pausing juror first gives notice on the ledger. New queries then don't count on it, and answers under way still do.
If another host can't be judged without those who have given notice, they go on judging for `drain_seconds`. One simulated run each, of eight hosts:

| Hosts that pause | The other's answer | It ends | The volunteers wait, s |
|---|---|---|---|
| Four | 1,300 tokens | Complete | 0.7 |
| Five | 1,300 tokens | Complete, where today it fails | 61 |
| Five | 3,000 tokens | `no_jury` | 61 |
| Five | None | | 61 |

**What limits it.** No host knows another's answers, so the wait can only be a fixed one. It is too short for a long answer, and on an idle network it keeps a volunteer from their machine for a minute, for nothing.
It doesn't cover a pause that leaves too few readers of held answers, and it takes a new transaction and a new register. So it was not kept. Writers could ask leavers to stay, but then any member could hold them.

**Test.** `tests/gateway/test_closing_pause.py::test_an_answer_outlives_the_pauses_of_other_hosts` passes with four, and is expected to fail with five.
It takes a pause's steps on simulated hosts, and covers only a plain answer.

**A second attempt.** This is K74. We had argued that either the volunteers wait, or an answer completes in a closed network. That missed a third way: the answer can wait.
A closure doesn't stop its stream. It is written whole, and fails only when its 10 s of grace are over. So we let a whole answer wait for a jury until its deadline.
One simulated run each, with five of eight hosts paused, 1,300 tokens and a deadline of 150 s:

| The pauses last | As it is | Waiting |
|---|---|---|
| 20 s | Complete after 33 s | The same |
| 60 s | `no_jury` after 42 s | Complete after 66 s |
| Past the deadline | `no_jury` after 42 s | `deadline_exceeded` after 150 s |

It was not kept. It saves an answer only if a pause is short, and a gateway can't know that. Otherwise a quick, true refusal becomes a hang, of over ten minutes under this answer's default deadline.
It also fails `test_a_held_answer_that_ends_in_a_closed_network_is_refused_within_the_grace`.

**No rule saves every answer.** Take one that is still being written when the volunteers' wait ends, and pauses that outlast its deadline. From then on no jury could convict its host, so promise 5 forbids completing it.
Only a wait as long as other people's answers avoids that, and then any user could keep volunteers from their machines.
