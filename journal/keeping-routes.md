# Keeping a conversation's routes

**A conversation now takes its routes again, and a repeat waits less. That wins about a sixth of the way to honest relays' p99, and first turns gain least.** Most of the rest needs two shares on one path from the start, which the design forbids.

## The problem, and the floor

[Lying relays make the paths' tail.](the-tail-of-the-paths.md) A path has three relays, so 39% of paths have a liar. These odds are computed, for paths that fail independently:

| A path fails | Three shares: a repair, and no path at all | Two shares |
|---|---|---|
| In about 22% of cases, as with the lab's liars | 12%, 1.1% | 39%, 4.8% |
| In 39%, if liars drop everything | 34%, 5.9% | 63%, 15% |

A repair is a second round trip, so 0.35 s at best. No path at all costs a wait and a round trip, so 0.5 s at best. Hence on paths that are drawn afresh, p90 can't go under 0.35 s, nor p99 under 0.5.
There are two ways round that: let one path be enough without a repair, or don't draw afresh.

## The method

[The patch](../experiments/keeping-routes.patch) has the scripts and prototypes. They are the last page's: whole nodes, **simulated**, with nine liars among 60 relays, and gateways that forget their scores before each query.
A row is 12,000 queries on four seeds. Conversations now have four turns, unless a row says two. The time is the winning attempt's on its paths. "With detours" counts from the first attempt.

We wrote four liars beside the lab's moody ones. The last three are told things that real ones would have to infer from timing.

| Liar | What it does |
|---|---|
| Mute | Drops every share, and says nothing |
| Turncoat | Carries first turns, so as to be kept, and drops the rest |
| Gatherer | As entry, carries only a route that has a second colluder, so as to have that kept |
| Ring | All drop the shares of a user who has a colluding entry, until a door colludes too |

## The result

These are on fresh seeds, 31 to 34, at `9b999df3` and with the change. That is before doors began to turn queries away from late hosts.

| Liars | p90, s | p99, s | Later turns' p99 | p99 with detours | KB | Cells | Queries with a colluding entry and door, % | Conversations whose host is learned by timing, % |
|---|---|---|---|---|---|---|---|---|
| The lab's | 0.40 to **0.35** | 0.80 to **0.73** | 0.70 to 0.64 | 0.99 to 0.87 | 18.3 to 17.9 | 35.8 to 35.0 | 15.3 to 14.6 | 39 to 30 |
| Mute | 0.61 to 0.53 | 1.24 to 1.14 | 1.15 to **0.68** | 1.65 to 1.36 | 20.3 to 19.1 | 38.5 to 35.1 | 16.8 to 13.7 | 39 to 30 |
| Turncoat | 0.54 to 0.47 | 1.14 to 0.79 | 1.18 to 0.85 | 1.29 to 1.02 | 17.5 to 15.9 | 36.1 to 32.9 | 15.5 to 14.3 | 39 to 30 |
| Ring | 0.40 to 0.28 | 0.83 to 0.69 | 0.72 to 0.55 | 0.95 to 0.85 | 16.5 to 16.1 | 32.9 to 31.9 | 17.3 to 17.5 | 39 to 30 |
| *None, on seeds 21 to 24* | 0.23 | 0.37 | 0.26 | 0.48 | 15.8 | 31.5 | 14.9 | 38 |

With the lab's liars each seed's p99 was 0.77 to 0.84 s before, and 0.70 to 0.77 after. Long first turns' went from 1.14 to 0.98, and short ones' from 0.76 to 0.81, which is within the noise.
Conversations in which an entry and its own middle see a door fell from 21% to 11%. Relays' CPU for cells was 1.4 to 1.8 ms a query on both sides, on a crowded machine. Eight queries failed among turncoats, before and after, and no others.

**One figure got worse.** On seeds 21 to 24, queries with a colluding entry and door rose from 15.9 to 18.8% with the ring, and from 15.0 to 16.9% with the gatherer. Colluders who force repairs get new draws, as they always did, and now keep a lucky one.
We expect more of that in longer conversations, and didn't measure it. But those further turns go to a host that they have already learned, and there too they learned fewer conversations' hosts: 30% against 37.
To link a query's *text* takes an entry and a reader, and routes choose neither.

`lab run linking` gave 4.9% before and after, among 60 hosts. It has only first turns, so it shows no more than that those are unchanged.

**Real processes did not confirm the gain.** Each row is about 1,500 queries on four cores of a crowded machine, and none failed or was wrong.

    hearthnet bench --traffic peak --hosts 24 --relays 20 --embedded 160 --processes 2 --link-delay \
        --set audit_rate=0.025 --profile peak-ram --warmup 30 --seconds 90 --seed 41 -- --byzantine 3

| | Added seconds: p50, p90, p99 | A typical query's paths, s | Relays' KB | Relays' CPU, ms | The load's own lag at p99, s |
|---|---|---|---|---|---|
| Seed 41, before | 0.25, 1.19, 3.02 | 0.216 | 54.2 | 48.8 | 0.01 |
| ... after | 0.25, 1.25, 2.96 | 0.201 | 57.7 | 50.4 | 0.01 |
| Seed 42, before | 0.25, 1.11, 2.23 | 0.216 | 53.9 | 51.7 | 0.01 |
| ... after | 0.40, 1.65, 3.91 | 0.282 | 58.5 | 57.8 | 0.50 |
| ... after, again because of that lag | 0.32, 1.36, 2.47 | 0.235 | 57.1 | 54.5 | 0.15 |

That network is new, so its slowest hundredth was mostly prefixes that hosts had yet to read. The last two runs were short of CPU, so their times say little.
**But relays carried 6 to 8% more in all three runs with the change,** where the simulation has 2% less, and we don't know why. One guess is that a kept door outranks the entries' word that it is slow.

## What was landed

**Routes are kept by host and salt.** The gateway has the only evidence that no one can forge: the host's own frame. So a whole answer leaves its routes for the next request under that salt to that host.
No message is new, no relay's word is believed, and a turn never draws more relays than it did. The price is that a route's relays can tell that two turns belong together, as the host can by the salt.

[Kept middles lost once](the-middle-relay.md#fresh-or-sticky), since an entry could fail each until it had a friend, and then learn every host. Three limits answer that:

- A route never goes to another host. So a friend tells nothing new.
- **Routes that were enough stay together, even one that failed.** So dropping one of three shares forces no new draw, though [other tricks do](#a-testers-findings). After a repair, only the route that spoke last is kept.
- A request takes the routes away. So a batch under one salt doesn't crowd onto three middles.

**A repeat waits for a replacement only if a door has pleaded a crowd.** That is the last page's cure A. A replacement and then a repeat took 0.67 s, and takes 0.48.

| Each step. The lab's liars | p90 | p99 | With detours | The gatherer's queries, % | An entry and its middle, % of conversations |
|---|---|---|---|---|---|
| Before, on seeds 21 to 24 | 0.41 | 0.83 | 0.97 | 15.0 | 20 |
| A, and each route that spoke is kept | 0.33 | 0.76 | 0.86 | 17.5 | 16 |
| **A, and routes stay together** | 0.35 | 0.75 | 0.86 | 16.9 | 11 |

A alone gains 0.01 to 0.04 s at p99, by the last page. We guessed that staying together would stop the gatherer. It hardly does, probably since one entry can still force a repair of two shares. It halves the other leak at the same speed, so it won.

At first a decline kept its routes too. Five overload tests then failed, in towns of six or seven relays. They sit close to their limits, and any change of the random draws moves them:
on eight other seeds one served 77.0 calls before and 76.9 after, and its limit of 74.1 was missed once. Now only a whole answer keeps routes, and the tests pass unchanged.

## What was not

These are prototypes on seeds 1 to 4, with answers of two tokens. Each cell is p90, p99, and p99 with detours.

| Design | The lab's liars | Mute liars | KB | Cells |
|---|---|---|---|---|
| **Two turns:** before | 0.46, 0.89, 1.10 | 0.65, 1.30, 1.90 | 26.4 | 35.4 |
| 1. Both shares on every path | **0.22, 0.49, 0.81** | | **40.7** | 32.1 |
| 2. A; hosts speak within 0.05 s; a second round at about 0.35 s | 0.41, 0.72, 1.02 | | 27.7 | 41.2 |
| 3. ... and both shares on a repair's path | 0.41, 0.68, 0.96 | 0.56, **0.77**, 1.67 | 29.3 | 40.9 |
| **Four turns:** before | 0.40, 0.79, 0.92 | 0.61, 1.23, 1.59 | 17.5 | 33.3 |
| 4. A; hosts speak within 0.1 s; a second round at about 0.4 s; a shorter wait for a third door | 0.40, 0.70, 0.86 | | 17.3 | 33.6 |
| 5. A; that shorter wait; routes are kept for other hosts too | 0.34, 0.76, 0.87 | 0.54, 1.16, 1.39 | 17.2 | 32.5 |
| 6. Both of those, and both shares on a repair's path | 0.32, **0.64, 0.71** | 0.55, **0.73**, 1.16 | 17.6 | 32.6 |

**What the acknowledgement protects (1).** It is not promise 2: each share is sealed to the host, and an entry's under two more layers. It protects three other things.

- **The threshold.** Without a repair, one path's bytes are useless even with the host's key. A host that can read from one path without asking has a threshold of one, however that is coded.
  So a spare that waits at the door is the same design. So is a repeat after a short time, which gains only if it leaves before any reply could have come.
- **Two doors' refusal.** With both shares, any one door could let a query in, so a host would need only one colluder among them.
- **Bytes.** Relays carry 54% more, and a home link uploads each prompt twice.

The design requires disjoint paths with a threshold of 2, so this stays out. It is the only design that gets near honest relays.

**Both shares on a repair's path (3, 6)** is the best next step, above all against mute liars. A liar can already cause a repeat, so it gives colluders no new power.
But it sends two shares down one path together, which the privacy check `single_shares` forbids, and it doubles a second round's upload just when relays may be behind. We changed no check for it.

**An earlier second round (2, 4)** fires whenever the way is slow, and each one is two more uploads and four more relays. With honest relays and 15 ms more on each link, design 4 sent one for 2.7% of queries, against 0.1% (two seeds).
Acknowledging after 0.05 s also doubled the repeats, from 12% of queries to 25%.

**Keeping middles for another host (5)** gained nothing that we could see, with detours in one query in 25. And an entry with a friend would learn several slots of one text, which names the text.

**Finding liars** was counted and not built. A host's count of its doors' shares, or an entry's of its middles' circuits, can be bent by colluding gateways, which cost nothing.
An entry's own probes can't. But at two a second it meets each of 300 relays every 75 s, and needs tens of samples, so a verdict takes half an hour, and five hours among 3,000 (computed). A careful liar would pass the probes.

## Still open

- First turns and detours draw afresh, so they still pay for repairs, and they are most of [the slowest queries](where-the-time-goes.md).
- A lying entry stays. It is over a third of the blame.
- Hearings keep no routes, though a conversation's circle is asked at every turn.
- No repair rule went. The replacement is also how a third door is asked.

## A tester's findings

The tester was a model. It read the code, and wrote [further liars](../experiments/keeping-routes-tested.patch). None of its runs broke a promise.

**A relay that cut answers was kept for good. That is fixed.** Routes were chosen at the first frame, and a host sends the rest on the fastest path. One such middle stalled 12 turns of 12 for 1.2 s, and none with fresh routes.
Now any further path counts as a repair, and the route of the last frame is kept. These are simulated: 20 relays, three liars, four turns of 200 tokens, gateways that keep their scores, and 2,000 queries on seeds 51 and 52.

| Answers that needed a new way back, % (and KB) | Fresh routes | Kept, at first | Kept, now |
|---|---|---|---|
| Liars who cut every answer | 38 (25.0) | 43 (25.4) | **24** (24.6) |
| The lab's liars | 20 (27.2) | 20 (27.1) | **13** (26.2) |

It has a price: an entry and its middle see a door in 10% of these conversations, where it was 5 to 8%. With fresh routes it is 13 to 14%.

**One entry can force new draws after all.** It can plead an overload, so that the next turn goes without it, and now it can also cut an answer. With a sixth of the middles for friends, the first trick won it one for good in two conversations of four.
No rule stops that and also gets rid of lying middles, since a gateway can't tell who broke a path.

**So do long conversations give colluders more? More turns, but of fewer conversations.** These have 16 turns, among 60 relays: about 6,400 queries of 400 conversations, simulated on the same seeds. Each cell is a percentage with fresh routes, and then with kept ones.
The last two liars need no timing: they drop a share, or cut an answer, unless the next relay is a friend. Only the last row has the fix above, which opens that way.

| Liars | Queries: entry and door | Queries: entry, and any middle or door | Queries: a whole path | Conversations: host learned | ... entry and own middle | ... a whole path |
|---|---|---|---|---|---|---|
| The lab's | 16, 14 | 26, 20 | 1.0, 1.1 | 43, 32 | 40, 15 | 10, 4 |
| Ring | 19, **21** | 28, 24 | 1.2, **1.7** | 43, 32 | 39, 13 | 12, 2 |
| Dropping | 17, **19** | 27, 22 | 1.0, **2.4** | 43, 32 | 41, 14 | 11, 4 |
| Cutting | 17, **18** | 27, 25 | 0.8, **1.7** | 43, 31 | 39, 11 | 9, 2 |

The rise in the first column is no larger than with four turns. The bold figures count again a host that colluders have already learned, so the conversations' columns are what they know. Hosts asked for a query did not rise. So kept routes stay.

**The extra bytes on real processes did not come again.** The command was the one above, with `--seconds 60`, on five cores that simulations and tests shared at low priority. "Before" is the same program with both changes switched off. No query failed or was wrong.

| Before, after | Relays' KB | Prompts that hosts got, for each query | Added seconds: p50 | p99 | Longest pause: p90 | The load's lag: p99 |
|---|---|---|---|---|---|---|
| Seed 43 | 68.2, 61.9 | 1.44, 1.33 | 0.25, 0.27 | 2.46, 2.35 | 0.69, 0.45 | 0.005, 0.015 |
| Seed 44 | 62.7, 62.1 | 1.35, 1.31 | 0.23, 0.27 | 2.31, 2.17 | 0.56, 0.47 | 0.007, 0.046 |
| Seed 45 | 73.1, 68.6 | 1.55, 1.43 | 0.26, 0.29 | 2.73, 2.44 | 0.51, 0.46 | 0.016, 0.035 |

In all six pairs the bytes rise and fall with the number of prompts that hosts got, so they are probably the routing's luck. **But the median was 0.02 to 0.04 s worse in these three, and we don't know why.** The load lagged more in them too, and the simulation shows no such loss.

**What held.** Simulated clubs of 3 to 12 relays had a relay or the host killed, paused or restarted between turns. Kept and fresh routes completed 317 turns each, of 348, and shared relays equally often.
On 19 real processes, the `openai` client ran 324 turns while ten relays and two hosts were killed or paused. None failed or was wrong.

**What was left.**

- A kept door outranks the entries' word that it is down. Two dead ones cost a long turn 0.4 s and two more shares. But another door would show the middle a second, and two entries could order that at will.
- A kept door that knows the address stays too, while under two others work: 29 paths against 11, in one club of four relays. It has learned that host already.
- A mute middle that is kept has its honest entry and door suspected at each turn. That stops at a score that only reorders them.
- An entry sees that a conversation has kept its host, and can rule out those that left meanwhile. Short uploads hinted at that before. We reasoned this, and didn't measure it.

## A query remembers its failed doors

A test of a trusted juror behind three silent relays, of a club's seven, began to fail after an unrelated change. It had passed by chance. Each of a hearing's three tries forgot which doors had failed,
and so again preferred those that were no readers. Strikes are now kept by host, until it is heard. Middles are drawn as before, since an entry can feign their failure.

| Simulated | Failed calls, in 60 clubs | Calls lost after an overload, of 108 on six seeds |
|---|---|---|
| Each try forgets | 11 | 9 |
| Strikes last for the whole query | 2 | 15, and a test of that overload failed |
| **They last until the host is heard** | 7 | 9, with the same figures as the first row on ten seeds |

So the gain is small, and could be chance. Four earlier changes to the order of doors had gained nothing. A model read the second row's change for promise 2.

### A tester's findings on strikes

A tester, which was a model, played 60 simulated clubs of 6 to 12 people, with ten queries each. From one to all of the relays that were no entries passed nothing on, and in two clubs of five a host was paused. Each ran with strikes kept and without.

| Of 600 queries | Each try forgets | Kept, as 625 exchanges found them |
|---|---|---|
| An operator on both sides, a wrong answer, or no single ending | 0 | 0 |
| Failed | 181 | 190 |
| Paths, and those whose door may know the address | 18,648 and 725 | 17,907 and 782 |
| A middle saw two of a host's doors | 960 | 856 |
| One of a query's entries was also its door | 3 | 4 |

So no promise broke, and this load shows no gain. The last row is older than the change. An entry is barred as a door only while it is in use. In one club of twelve, the failures made the gateway change entries in mid-query, and the old one became a door to the same host.
It could then tie the address to that host by timing, though it sees no text. The threat model said that only of under five relays, and now has this case too.
