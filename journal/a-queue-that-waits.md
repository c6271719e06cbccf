# A queue that waits

## Problem

[Shedding in rounds](shedding-in-rounds.md) refused a growing queue after 5 s, and used three phases and 15 constants to find out whether it had hit a batch job. Its refusals hid the answer:
a worker that is refused sleeps, and its return is growth. Three kinds of batch lost 56 to 81% of their queries for good.

The only reason to refuse early was that service must return within 15 s of an overload's end. That can be seen to at the end.

## The rule

Every query may wait for half of its deadline, oldest first. When a queue shrinks, new queries go first. Once they have for 1.5 s, the backlog that joined while the queue was slow and growing is refused.
A pool of workers doesn't shrink while it works, and a burst came while the queue was new. So a mistake now costs a batch one backlog, once, and can't feed itself.

Light users can't see an overload end. So a queue that grows by eight while hosts, jurors or relays give it under four streams still waits only 5 s, until it gets them.

It is still a judgement from arrivals, with nine constants in `gateway/trend.py`. We found no rule without one that passed the tests of overload.

## Options

The tests of overload run six simulated hosts at two and five times their capacity. From 15 s after the end, the median answer may take 0.5 s longer than in calm.

| Option | Result |
|---|---|
| Three turns in four to the newest | Batches lose under 1%, but answers take 1 to 5 s longer after an overload |
| Adaptive LIFO: newest first whenever the queue stands | Not built. A worker's next query takes the stream that it has just left, so the other workers starve |
| CoDel: short waits whenever the queue stands | Not built. A batch's queue always stands |
| Newest first while the queue shrinks, and the backlog two tiers lower at hosts, with its own window | No judgement, and nothing is dropped. But answers took 1.1 to 1.2 s longer where reading is scarce, and 1.3 to 6.6 s where jurors are. Some missed their deadlines |
| **New queries first while it shrinks, and the grown backlog refused** | All six pass |

Order at the gateway is not enough. A backlog that takes the rest keeps hosts' and jurors' own queues full, and a new query waits there.

## What went wrong

- **Workers that think for random times swing like a small overload.** With any new peak counted as growth, 8 pools of 12 lost queries. Growth must now outpace service by an eighth, and what service is ahead is kept, up to half the flow's size.
- **Newcomers starved the backlog** when half of a pool's workers stopped. They now pass only while they have no queue of their own.
- **A drop in mid-overload emptied the queue,** and its next 5 s passed for a burst. A queue that refusals have emptied now keeps its age.
- **On a home link, a long queue was let in together.** Hearings are uploaded only when answers end, so the uplink shut 8 s too late, and checks took 56 s where they had taken 40. Waiting half of the spare time didn't cure it.
  A growing queue now keeps twice the time that its answers have lately taken. Counting the hearings to come would be the better cure.
- **We first let light users wait too,** and every test passed. The old script of a tester, a model, then overloaded 30 real gateways for a minute, and calls took 44 s afterwards. Each had a backlog of 25, and too few arrivals to drop it.
  On 20 simulated gateways, the median answer 15 to 30 s after the end took 9.7 s, or 33 s with tools. With the rule for them it takes 4.3 and 7.8 s, and under 0.4.0 4.9 and 3.4 s.
- **A batch that began at once lost its backlog if its workers ran out of jobs within 15 s.** Its start counted as growth, and its end as an overload's. Of seeds 1500001 to 1500233 of `hearthnet lab run random`,
  1500188 lost 62 queries so, and 1500228 lost 29. Growth now counts only once the queue is slow, and both pass.
- **We deleted the separate flow for what piles up in a pause.** Three calls of 45 were then refused, so it is back.

## Cost

In the model of `tests/gateway/test_queue.py`, random overloads of 30 to 100 s are followed by half load. These are the seconds until at most two queries wait, as the median and the worst of twelve seeds.
We looked at those seeds while we designed it.

| Queries served a second | Times capacity | 0.4.0 | Now |
|---|---|---|---|
| 10 | 1.5, 2, 5 | 9 and 12, 9 and 12, 8 and 12 | 4 and 8, 6 and 8, 5 and 9 |
| 3 | 1.5, 2, 5 | 8 and 14, 10 and 17, 10 and 19 | 8 and 15, 11 and 19, 10 and 15 |
| 1 | 1.5, 2, 5 | 6 and 17, 5 and 10, 7 and 12 | **27 and over 60, 19 and 24, 20 and 26** |

- **A slow network recovers later than before.** Its queue needs that long to show that it shrinks. That is a known issue.
- **That tester's script still fails, and by more than under 0.4.0.** Of 18 calls sent 15 to 30 s after the end, 14 were refused. Under 0.4.0 one was, and the median took 16 s. Each is one run on a busy machine.
  Jurors and hosts have changed too, and we haven't traced it.
- **During an overload, a program's queries wait for up to half of their deadline,** and hold their memory, where they were served or refused within 5 s. At first that [shut other programs out](bugs/a-long-queue-shut-others-out.md).
- Of 36 pools whose workers start over 30 s and think for a random 6 s, nine lost one backlog in their first 70 s. None lost a query in the nine minutes after.
- A slow-starting batch whose workers sleep is [refused at first](bugs/a-batch-with-few-streams-is-refused.md) if the network gives it under four streams.
- A worker that joins a slow, steady batch no longer goes first.

## A second try without a guess

`experiments/backlog-earns-turns.patch` deletes `Trend`, and is 134 lines smaller. A query that has waited under 5 s goes first, and each earns the older ones part of a turn.
They get no other turn while new queries keep coming, even if hosts are idle. The earlier trials gave a backlog all that was left, so we hoped that this slack would cure their slow return.

| Turns that a new query earns the backlog | 1/4 | 1/2 | 1 | **With `Trend`** |
|---|---|---|---|---|
| Tries refused, of 16 pools' in five minutes | 6.6% | 3.6% | 1.9% | 0 |
| ... of the worst pool's | 30% | 26% | 19% | 0 |
| Added to the median after twice the capacity, where reading is scarce | 0 | 0 | 3.8 s | 0 |
| ... where jurors are | 0.7 s | 3.2 s | 6.8 s | 0.1 s |
| The median after an overload by 20 light users | 9.7 s | 14.9 s | 14.7 s | 2.7 s |

The pools ran in the queue's model, and the rest on six simulated hosts, once each. With half a turn, 70 of the model's 133 tests fail.

The slack works for one heavy user, but pools pay for it: their backlog is served too slowly for its deadline. And no share helps with light users, since each gateway keeps one old query at the hosts.
Twenty gateways with a backlog look just like twenty small batches until they send their next queries. So we think that any queue which meets both goals must judge from arrivals, or be told by its client.
