# Circles

In part replaced: [readers are fixed when they are drawn](lineups.md), and [a sampled step waits for its juror](bugs/a-sampled-forgery-was-released.md).

## The problem

A conversation [kept its jurors](readers-by-secret.md), but its host was drawn apart from them. So a move meant a new reader who read it all. On 2 to 10% of steps a fresh juror did the same, while the user
waited: 24 s for 60,000 tokens. A silent juror was waited for 4 s and four readings. And with 30% slow hosts, 88% of calls had a slow juror (computed).

## The rule

- The gateway's secret and the conversation's salt put the pool in order. The first seven are the circle. With tools, the usual lots choose the writer among them, while any is left to try.
  A prompt that may get a text listed still goes to the host that counts it.
- No step waits for a fresh juror. A released step enters the ordinary lottery.
- By day, up to a seventh of the pool go to the end of the order for being slow.

## Seven evenly, or eight by speed

Weights would need odds of their own. Moving some slow jurors to the end leaves an even draw among the rest, so the exact odds still apply, with all those moved taken to be honest.
Their number is what is present beyond six sevenths of the peak, so it falls to none before night raises the lead.

`experiments/audits/circles.py` ran 48 simulated whole hosts on `peak-ram`, aged, with a fifth of conversations calling tools. A run has 300 to 400 calls, so p99 is rough. "Eight" forces a large network's lead of seven.
The colluders' share is computed from each conversation's count of readers, which includes samples, replacements and hosts that declined.

| Seed | Draw | Wait: median / p90 / p99, s | Readers | Colluders read |
|---|---|---|---|---|
| **Before jurors kept texts and read early, with a sixth spared** | | | | |
| 1 | Seven | 1.28 / 7.7 / 18.9 | 8.5 | 73.6% |
| 1 | Eight | 1.45 / 5.8 / 15.9 | 8.5 | 81.4% |
| 1 | Eight, 15% silent | 2.46 / 8.6 / 27.9, and 17 plain queries refused | 9.8 | |
| 2 | Seven | 0.81 / 5.5 / 15.0 | 8.2 | 72.7% |
| 2 | Eight | 0.89 / 4.2 / 10.0 | 8.6 | 81.5% |
| **After, with a seventh spared, and two readings allowed to a late juror** | | | | |
| 3 | Seven | 0.49 / 3.4 / 14.1 | 8.6 | 74.0% |
| 3 | Eight | 0.52 / 2.1 / 8.1 | 8.8 | 81.2% |
| 3 | Eight, 15% silent | 0.86 / 4.3 / 14.6 | 10.3 | |
| **With three readings allowed, as now** | | | | |
| 3 | Eight | 0.42 / 2.2 / 8.2 | 8.7 | 80.7% |
| 4 | Seven | 0.33 / 1.9 / 8.4 | 7.8 | 71.3% |
| 4 | Eight | 0.38 / 1.5 / 5.1 | 8.6 | 80.6% |
| 4 | Eight, 15% silent | 0.94 / 4.8 / 17.5 | 10.6 | |

No other run refused a query. Routing also changed between the groups. With silent jurors, the slowest calls were queued at slow replacements.

We chose eight. Up to about 200 hosts the lead stays six, so there the circle has seven.

**A wrong guess.** We first spared no one where all sit on every jury. But the router passes over slow writers, which leaves a circle's slow members to check. Among 20 hosts at 0.3 of their summed speed, single calls of
3,000 tokens took 6.8 s on average before circles, 7.8 s with them, and 6.2 s with two hosts spared (three seeds each).

## Late jurors

Each juror that isn't counted on brings in two who must read everything, so haste feeds an overload. A juror is late once it has taken twice as long as half of the others, plus what replacing it costs.
While most are slow, none is late for three whole waits. In a circle, lesser delays add up to the same limit, or a member could hold up every step by just less.

A dead or mute juror is found sooner, by a ping after 0.7 s. A colluder can answer pings, and then gets the longer wait, once in ten minutes of a conversation. None of this changes the order or the lead.
At first its replacements still waited for the case's first finding, which made a reading of 10 s take 21. The silent runs above are from before that was mended.

Earlier tries at asking sooner [cost plain queries](bugs/a-tool-call-waits-out-its-deadline.md). So four gateways sent such calls to 20 simulated hosts for a minute, with a deadline of 30 s, beside one plain query a second.

| Load, of the hosts' summed speed | Calls lost before | With this rule | And two spared | Plain queries lost |
|---|---|---|---|---|
| 0.8: 126 calls | 42, 38 | 29, 37 | 9, 14 | None |
| 2: 314 calls | 261, 246 | 258, 243 | Not run | None |

The rule alone cost 5 to 20% more hearings.

## The odds

These are exact, with colluders at 15% of the peak, all claiming speed, and no honest juror heard. Each is one in so many.

| Present, of the peak | Lead | A forgery passes | A conversation is theirs, if any of its circle may write | They are its whole circle |
|---|---|---|---|---|
| 80 of 80 | 6 | 147,000 | 784,000 | 1,360,000 |
| 200 of 200 | 6 | 27,700 | 138,000 | 384,000 |
| 86 of 200 | 11 | 37,100 | 84,200 | 1,770,000 |
| 3,000 of 3,000 | 7 | 55,900 | 265,000 | 1,200,000 |
| 1,800 of 3,000 | 10 | 69,600 | 210,000 | 4,600,000 |
| 1,200 of 3,000 | 19 | 38,900 | 68,400 | 433,000,000 |

Colluders who are a whole circle know it from the first step. The fresh juror never changed that chance: it stopped 2 to 10% of their forgeries, and the first is enough to do harm. A sample now convicts for 2.5%, afterwards.
The order changes as members come and go, so a conversation of many hours gets a few draws. Each release keeps its own odds.

On real processes, 4 of 27 stand-in hosts forged, boasted of speed and passed each other, while 50 agents took five steps each. All 250 calls completed, none from a cheat, and three cheats were dropped.
With a trusted juror the same 250 calls came back, for 273 hearings in place of 1,656.

## What it costs

- **A writer's death still holds up one step.** Its heir finds 60,864 of 62,117 tokens cached. But the lead needs a new juror, and two more until the ledger withdraws the dead one. That step takes [one reading](#when-the-writer-dies),
  and the others about 2 s. A member that leaves, or a newcomer who ranks among the seven, costs one reading too. Warm spares would be further readers. Not counting the dead would help whoever can silence a juror.
- **A first turn with tools doesn't go to its text's slots,** even if its answer turns out to be plain.
- **A context that outgrows the device is restored at each step.** At 68,000 tokens all members declined it for that, again and again, until a stranger read it all in 57 s. So they are allowed time to restore.

## When the writer dies

That step took 29 to 47 s at 60,000 tokens. We traced it among 20 simulated hosts. The heir has written its call after 2 to 3 s, and the five other members pass it a second later. The rest is the new juror's reading:
24 s at mid speed. With the peak's mix, six seeds gave 15, 27, 27, 28, 29 and 63 s, by that juror's speed. Two further causes are now gone.

| Cause | Change | Before | After |
|---|---|---|---|
| The new juror was reading a sample of an earlier step, which kept two thirds of its time | Between audits' turns, one that a user waits for goes first | 46.7 s | 34.2 s |
| With one host fewer, one fewer was spared. That slow host then entered the circle, and the *next* step waited for it | A conversation keeps its count while that is within two of the day's. The mark allows for the count that it uses | 67 s in four seeds of six | 7 s in all, as before the death |

**The kept count first broke the limit of 81%.** With two of 20 gone and two still spared, the lot was among 16, so colluders were in 85% of running circles (computed). Now a count is kept only while the exact share
is within the limit. Of peaks from 14 to 259, that takes all the slack at 14, 15 and 20, and half of it at 16, 21, 22 and 27. There a departure can again cost a slow host's reading, as in the table's second row.
Never keeping a higher count would have cost that at every size. The limit holds for each circle as it stands: a conversation whose members change has had more readers.

The reading itself stays. These are computed, for 80, 200 and 3,000 hosts.

| Option | Why not |
|---|---|
| Let the members who are left pass it | Forgeries would pass 1 time in 12,900, 4,300 and 11,600 |
| One warm spare | Colluders would read 80%, 79% and 82% of conversations, for a seventh more of jurors' time and memory. The step would still wait about 10 s for the ledger to withdraw the dead |
| Two warm spares, who outweigh the dead | They would read 84%, 83% and 85% |
| Take the fastest of the next few | Colluders claim any speed |

## One kind of check

A case had seven timing fields, and has two: when its clock began, and how long it has been idle. A closure restarts the clock. The planner, the fresh juror and the second notion of lateness are gone.

We hoped to delete more. These stay, by argument unless linked:

| Candidate | Why it stays |
|---|---|
| `Case.bars_host` | Probation in its place would answer slow jurors with six hearings for every answer |
| `Plan.foreseen` | [Home links need it](readers-by-secret.md#options) |
| `lead_for`, and the rule for two readers | Young keys and marked answers need a lead of two, and five people with one away have two readers |
| The case's tick | Nothing announces that a lease has lapsed |
