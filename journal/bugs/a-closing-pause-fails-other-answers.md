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

This is K74. We have built no second attempt. Either the volunteers wait, as above, or an answer completes in a closed network, which promise 5 forbids.
