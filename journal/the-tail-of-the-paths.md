# The tail of the paths

*Cure A has since been landed, with [kept routes](keeping-routes.md).*

**The cause is found, and no cure that we built removes it.** Lying relays make nine tenths of the tail. Quicker repairs gain under 0.1 s, so the cure is to keep liars off paths, and that is not built.

## The problem

[At full size](where-the-time-goes.md) the round trip on a query's paths had a p99 of 0.96 s, where the links allow 0.26. We guessed at a lying or slow entry that a quiet gateway had not yet struck, on a request of two shares.

## The method

`experiments/tail-of-the-paths.patch` has the scripts, the commands and one prototype, for commit `245b2b5b`. Whole nodes run in the simulated world: 60 relays, of which nine lie and three are slow, 60 of the peak's hosts, and 200 gateways.
Before each query its gateway forgets what its paths have taught it, and so stands for a quiet one. A conversation is a first turn of 100 or 3,000 tokens, which take three shares and two, and then a short later turn.
The time is that of the attempt that gave the token, less the host's own. Each liar's trick is traced to its query.

A row is 12,000 queries over seeds 11 to 14. We explored on seeds 1 to 4. No host cheats, no node leaves, no text is listed, and no one waits for a core.

| Seconds: p50, p90, p99 | Full size | Here | Here, if no relay lies |
|---|---|---|---|
| All | 0.23, 0.45, 0.96 | 0.19, 0.46, 0.86 | **0.17, 0.23, 0.41** |
| First turns. Here, the long ones | 0.24, 0.58, 1.16 | 0.23, 0.59, 1.11 | 0.19, 0.30, 0.52 |
| Later turns | 0.225, 0.37, 0.81 | 0.18, 0.31, 0.69 | 0.16, 0.21, 0.26 |

So the tail is reproduced, though we traced no query at full size.

## The causes

A path has three relays, so 39% of paths have a liar. A request needs a repair in 48% of long first turns, 18% of short ones and 11% of later turns.

| What the gateway had to do | Of all, % | Mean seconds | Of the slowest tenth, % | Of the slowest hundredth, % |
|---|---|---|---|---|
| Nothing | 78.0 | 0.18 | 0 | 0 |
| Replace a share, after a stated fault | 5.0 | 0.31 | 2 | 0 |
| Repeat a lone share, when the host acknowledged it | 12.3 | 0.45 | **60** | 3 |
| Replace, and then repeat | 2.2 | 0.65 | 19 | **34** |
| Send a second round, since no path spoke | 1.5 | 0.70 | 12 | **39** |
| Send a second round, and then repeat | 0.3 | 0.93 | 3 | 17 |
| Open a new way back | 0.7 | 0.54 | 4 | 7 |

| Who caused it. A query's blame is split evenly among what it met | Of the slowest tenth, % | Of the slowest hundredth, % |
|---|---|---|
| A lying entry | 37 | 36 |
| A lying middle | 28 | 31 |
| A lying door | 27 | 25 |
| One honest door that found the host crowded | 8 | 7 |
| A slow relay, and nothing else | 1 | 0 |

**Our guess was a third right.** Requests of two shares are 25% of all, 47% of the slowest tenth and 75% of the slowest hundredth. But middles and doors do more harm than entries, and slow relays are already avoided.
Nor is it the quiet gateway's ignorance: with its memory of up to 15 queries kept, p99 went only from 0.89 to 0.86 s (seeds 1 to 4).

## The options, each alone

Bytes and cells are all that relays send on paths, for answers of two tokens. Their CPU for those cells was 2.7 ms a query, and a whole query [costs them about 38](the-middle-relay.md). The machine was crowded, so cells are the better measure.
"Linked" is the share of queries with both a colluding entry and a colluding door.

| | p90 | p99 | Each seed's p99 | Long first turns: p90, p99 | KB | Cells | CPU, ms | Linked, % | Failed |
|---|---|---|---|---|---|---|---|---|---|
| Today | 0.46 | 0.86 | 0.79 to 0.94 | 0.59, 1.11 | 26.6 | 36.0 | 2.7 | 15.9 | 0 |
| A. Repeat at once | 0.46 | 0.85 | 0.78 to 0.90 | 0.55, 1.06 | 26.9 | 36.1 | 2.6 | 15.8 | 0 |
| B. An earlier second round | 0.46 | 0.83 | 0.80 to 0.85 | 0.57, 1.12 | 26.5 | 38.3 | 2.8 | 16.0 | 2 |
| C. Three shares at any size | 0.43 | 0.82 | 0.78 to 0.86 | 0.51, 0.96 | 29.4 | 37.5 | 2.8 | **17.1** | 0 |
| A and B | 0.47 | 0.80 | 0.76 to 0.87 | 0.59, 1.08 | 27.0 | 38.5 | 2.9 | 16.3 | 1 |
| A, B and C | 0.43 | 0.74 | 0.72 to 0.78 | 0.51, 0.86 | 29.2 | 39.6 | 2.9 | 16.9 | 0 |
| *A bound: no liar is chosen as middle or door* | **0.28** | **0.70** | 0.63 to 0.77 | 0.44, 0.95 | 22.9 | 32.0 | 2.4 | **3.5** | 0 |

On seeds 1 to 4, p99 was 0.89 today, 0.85 with A, 0.81 with B, 0.80 with C and 0.65 at the bound. A lost one query there. Each of the four failed queries had tried seven hosts or more, and met seven or eight liars.
Their gateways probably had three lying entries, which we didn't check. None of today's 24,000 failed.

**A. Repeat at once.** While a replacement is on its way, a lone share's repeat waits about 0.5 s, so that a host can't get round a door that turned it away. But it waits after any fault.
The prototype waits only if a door has pleaded a crowd. Such queries go from 0.67 to 0.49 s (seeds 1 to 4), and long first turns' p99 fell by 0.05 and 0.12 s on the two sets of seeds. Over all queries that is within the noise.
It keeps the rules: the repeat takes relays that already have a share, no field is new, and the host decides nothing of entries or middles. Without a plea of a crowd, the replacement's door can't be the second to refuse.

**B. An earlier second round.** A host announces itself after 0.05 s and not 0.2, so the shortest wait falls from 0.6 to 0.45 s. No rule forbids it. But that wait also times mid-answer frames and silent hosts,
new ways back doubled (0.6% to 1.6%, seeds 1 to 4), and relays that wait for a core would set it off more. We would not land it.

**C. Three shares at any size.** It costs only a tenth more bytes, since it saves repairs, and takes long first turns' median from 0.23 to 0.19 s. **But it gives colluders more paths:** they link 19.9% of long first turns, against 15.8%. So it is out.

Two more lost on seeds 1 to 4. Acknowledging a lone share after 0.03 s and not 0.1 took p90 from 0.46 to 0.40 s and left p99, for 8% more shares, since honest shares are often that far apart.
Three shares in the second round, with A and C, gained nothing over C. Two shares on each path would save the repeat's round trip, but the design wants them on disjoint paths, so we didn't try it.

## What to land, and what stands in the way

**A can be landed as it is, for a small gain.** The patch has its code, a line for the protocol, and a test that fails without it. One existing test then expects a fourth share in one of its four cases, so someone else should check that change.
Only `tests/overlay/test_exchange.py` was run with it, and the figures are from a switch in the script that makes the same two changes.

No timer can do much more. A repair is a second round trip, so it takes 0.45 s. And about 2% of requests are not heard in their first round, so p99 lies among the second rounds.

**The gain is in not choosing liars.** The bound is the only row that moves p90 much, and it also saves 14% of the bytes and three quarters of the linked queries. It is given the liars' names, so it is no cure.
Entries already name slow relays in `AVOID`, and gateways apply that to middles and doors, so only `relay/survey.py` would change: an entry would count, for each middle, the circuits that brought nothing back.
At the peak it meets a given middle every 12 s (computed), where a gateway never meets it twice. Three things must be settled first:

- **Framing.** A colluding gateway and door can silence any middle's circuits. Up to a third of the relays may be named, so colluders could go from 15% of middles to 22% (computed). That would give them more paths. Counting only an entry's own probes would stop the gateway, and not the door.
- **What an entry sees.** It sees silence, but not a damaged frame or a sealed false fault. And a door can tell a probe from a share, so a careful liar would pass probes and beat the test bed's.
- **Lying entries stay.** They keep the bound's p99 at 0.70 s, where honest relays have 0.41. A gateway that left them sooner would show its address to more relays.
