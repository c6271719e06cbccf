# Two fifths of usual

*Its pool for each model is replaced by [one pool for all](one-pool.md). The rule for closing stands.*

**Problem.** [Closing under 60% of a peak](closing-the-network.md) stopped takeovers, and became the main way to lose service. Half of the hosts
ending their `hours` closed a network until their next shift. So did seven guests who sat for 20 s, and so did suspending two cheats, whom the
closed network then verified with no challenge. While it was closed no relay expired, so ordinary losses halted the ledger.

**Choice.** Compare with an average and not a peak, and close at two fifths. Colluders who are 15% of usual are then under 37.5% of those
present, short of a veto, and whoever closes a steady network by leaving was 60% of it. In a model of six weeks, closing at a half let
colluders shut 3:1 nights for five hours, and at a third they reached 63%. Exempting `hours` made colluders "usual" while the rest slept.

Whoever is there sits, so a quiet night still has juries. What keeps those from being dangerous is that a drop takes 60% of usual.

What each part is for, by taking it out of 100 schedules of `lab/absence.py`, half of them with 30% colluders:

| Taken out | Schedules that fail | How |
|---|---|---|
| Nothing | 0 | |
| Closing | 80 | Open with a third of its hosts |
| Doors' calls | 64 | The dead count as present |
| Answers | 84 | Liars silence the living |
| The averages' memory | 27 | A slow decline stays open |
| The missing counting against a drop | 21 | An honest host is dropped |
| Silent seats | 21 | Suspending a juror shrinks the jury |

## Where we left the model

**A closed network verifies no newcomer.** The model had it verify invited hosts at once, so that those who are left could reopen it. But three
colluders of twenty need only six invitations for that, and would then serve unchecked. Founders can reopen it by decree instead. An attack then
showed a second door: colluders kept verified uninvited hosts, invited them while it was closed, and dropped the first honest host to return.
So nobody gets a first seat while it is closed.

**Pools keep the absent, and not for a day.** With a day, 11 of 20 members who had been away for 25 hours came back to a closed network
and waited for the next epoch. A week would make a pool 18 times usual, where each hour brings a tenth of new identities. Four times usual,
most recent first, bounded the record, but let in guests that colluders held back. They are now [kept by attendance](seats-by-attendance.md).

**Silent seats are silent.** At first a suspended juror's findings counted. One burst of unanswered probes could then suspend nearly everyone,
and leave nobody to take them back. Counting only those who serve means that the quorum which suspends a host outlasts the suspension.
A silent seat lapses a day after its term, or a few of them would stall a small network's juries for good.

**Sleepers are not suspended by a quorum.** We assumed that a run of false suspensions ends by closing the network. But hosts that have just gone
to bed are still listed, and suspending them lowers no count. Where deep nights gave colluders a quorum, they shut out 76 of 85 honest hosts,
and the network never reopened. Suspending a withdrawn host now takes as many as a drop.

**Each pool is counted too.** One count for all models looked enough, since lots spread any outage evenly. But pools are public, and a model
can crash its own jurors. With one of three pools gone, 12 colluders were a whole jury in an open network, and dropped an honest host.

**The bar leaves out the accused.** Scaling by usual over present let 4 of 8 hosts drop a fifth, and a suspension raised the bar for the drop that
followed it. With the accused taken from both numbers, a jury of everyone needs exactly 60% of the others.

**Usual is at least two thirds of the peak.** Averages lag. Ten founding hosts were joined by ninety members, 85 hosts went, and usual was
still about ten. The network stayed open and its 15 colluders dropped an honest host, where 0.2.0 closed. No count can tell this from 64 guests
leaving twelve hosts, so at first only drops went by the peak, and the colluders went on serving unchecked. That was the wrong side to err on.
Guests who are 73% of a network own its juries already, and no founder's quota now buys that many. So closing goes by the same number, and there is one number fewer.

| Usual is at least | Open down to | Colluders, 15% of the peak, are at most | Hours a day closed, nights with `hours`, six weeks of 30 and 100 hosts |
|---|---|---|---|
| The averages | Any size, after growth | 100% | 4.9, 2.5 |
| Half of the peak | 20% of it | 75%: a quorum | 4.9, 2.5 |
| **Two thirds of the peak** | 27% | 56%: no quorum | 6.3, 3.5 |

Churn, 3:1 nights and `hours` alone pay nothing. A launch whose crowd leaves for good now needs a `shrink`, if under 27% stay.

The relays' floor lagged too: of 60 relays that had just been six, 51 left in good order and the other nine had every seat. It now goes by the
same two thirds of the peak, which keeps 27 seats, so the ledger halts.

**An earlier epoch's jury is measured by its own pool.** Three epochs are open, and all were scaled by the newest one's attendance. Just after the
same growth, seven of the ten founders went. With 93 of 100 present nobody seemed to be missing, and the other three were a whole jury of the epoch
before, which dropped a newcomer. Members that a pool borrows hide its losses in the same way. Counts for every open epoch would cost each
gateway a set for each. But a jury that isn't full has walked its pool already, so it counts that pool itself.

**Findings are sent again by their jurors.** Keeping those that a closed network refuses would need a table, a limit for each signer and a
replay spread over blocks. A juror keeps its last 128 instead. One that restarts in the outage loses them, and the next audit repeats them.

## What it costs

[A later section](#ordinary-life-on-the-final-rules) has the figures for ordinary life. Churn, 3:1 nights and `hours` each close it for minutes a day at most.
Together they do: with half on `hours` and the rest at 3:1, 30 hosts were closed for 7.4 hours a day over a month, and 100 for 3.0. Averages that
stand still while it is closed see only the busy hours, so they stay high. Letting them move cuts that to 0.3 hours in the model, but then colluders
alone reopen any network in nine days. At midnight in that scene colluders would be over half of the hosts, so we kept the refusal.

The model had promised 0 to 4.8 hours for that scene, but it measures after three weeks. A network starts with everyone up, and its averages take that
long to come down: from day 10 to day 42 the lab gives 4.9. We tried two ways to hasten it in which no wait reopens a network. Each cell has the hours a
day refused, as the mean of three seeds of `lab/absence.py`, and the colluders' largest share while it is open.

| While it is closed | 30 hosts, 10 days | 100 hosts, 10 days | 30 hosts, 42 days | 30 hosts, 10 days, 70% on `hours` |
|---|---|---|---|---|
| Both averages stand still | 10.0, 44% | 8.7, 52% | 6.1, 50% | 15.0, 15% |
| Only the week's does | 5.6, 44% | 3.8, 56% | 4.2, 50% | 15.0, 40% |
| Both move, and that is published on reopening | 4.1, 50% | 2.7, 60% | 1.5, 57% | 12.0, 57% |

Neither comes near a quarter of an hour, and the hours that they win are those in which colluders have a veto. With the second row, a new network that
closed at 40 of 100 would reopen within a day at 27. With the third, a short return between two outages would leave colluders alone in an open one.
We kept the first.

### Can any rule serve nights and `hours` together?

Not with checked answers. Of 100 hosts at noon, 50 keep the same hours, 15 collude, and the other 35 fall to 12 by midnight. Colluders are then 56% of those up,
and over 40% they block every conviction. A count can't tell them from 15 honest hosts that stay on. So a rule that refuses for under a quarter of an hour must serve
through nearly all of the last row's hours below, in which no cheat can be convicted. With 30 hosts, "five up" is at times four colluders and one honest host.

We tried the designs on the lab's traces of who is up, counting hosts and running no ledger: five seeds of six weeks, and one for 3,000 hosts. On the first row's ten days
that agrees with the state machine within 0.3 hours for 30 and 100 hosts. Figures are hours a day, for 30, 100 and 3,000 hosts.

| Open over | Closed, first ten days | Closed, six weeks | Served while colluders can block | Their largest share | They alone would keep it open |
|---|---|---|---|---|---|
| **Two fifths of usual** | 10.3, 8.7, 7.5 | 6.3, 3.5, 1.9 | 2.3, 8.3, 9.6 | 58% | Never |
| Two fifths of this hour's usual | 0.8, 0.8, 0.7 | 0.2, 0.2, 0.2 | 7.8, 11.5, 11.2 | 80% | 9 to 11 hours a day |
| That, and a sixth of the peak | 0.8, 0.8, 0.7 | 0.2, 0.2, 0.2 | 7.8, 11.5, 11.2 | 68% | Never |
| That, and 27% of the peak | 5.1, 2.6, 1.1 | 5.0, 2.0, 0.3 | 3.0, 9.7, 11.1 | 58% | Never |
| Two fifths of usual, less those who announced their rest | 0 | 0 | 7.9, 11.6, 11.4 | 80% | 0 to 2 hours a day |
| A sixth of the peak alone | 0 | 0.01, 0, 0 | 7.9, 11.6, 11.4 | 68% | Never |
| Nothing | 0 | 0 | 7.9, 11.6, 11.4 | 80% | Always |

Four designs meet the quarter of an hour, and each does it by serving as if there were no rule. An hour's usual must learn while the network is closed, or it never sees a night.
So waiting reopens it: two days after an outage that leaves 15 colluders and 2 honest hosts, the third row serves with 88% colluders. The fourth row halves the loss and keeps
today's worst share, but waiting reopens it too, at 27%, and it adds 24 averages. Announced rest tells why honest hosts are gone, and nothing of who is left. A sixth of the peak
stays open in the outage that began this work, with 7 hosts of 20. We kept the first. A network whose hosts keep the same hours needs hosts in other time zones.

## Size

The state machine is no smaller than 0.2.0's: 2,270 lines against 1,975. Reports, peaks and reserves took 116 lines, and calls and averages take about 150.
The rest is what 0.2.0 could not do: founders who change and votes that can be listed (about 125), quota sized to the network (30), the upgrade (70),
an index that bounds a conviction's work (20), and two transactions of other designs, `Abstain` and `Widen` (65). We looked for a mechanism that another had made needless,
and found the second size for drops, the slower clock of crowded blocks, the vote to cap quota, and two of three ways to walk the roster.

## Ordinary life on the final rules

This is the state machine at commit `3f69fb4`, with 15% colluders who stay, and a tenth of the honest hosts leaving each hour:

| Hours a day refused, with five or more hosts up | 12 hosts | 30 | 100 | 3,000 | Colluders' largest share while open |
|---|---|---|---|---|---|
| Churn alone (`--swing 1`) | 0 | 0 | 0 | 0 | 17% |
| A third of the honest hosts left at night | 0 | 0.01 | 0 | 0 | 40% |
| Half of the hosts on the same nine `hours` (`--swing 1 --hours`) | 0.05 | 0 | 0 | 0 | 34% |
| **Both** (`--hours`) | 0.15 | **10.2** | **9.0** | **13.9** | 52% |

Each cell is the mean of five seeds of `hearthnet lab absence --days 10 --hosts N`, or one of two days for 3,000 hosts. Twelve hosts also fall
under five, and are refused for that, for 0, 1.6, 0.4 and 13.5 hours a day in these four cases.
