# Complaints at doors

**Replaced: [complaints at doors were deleted](deleting-complaints.md).** This page tells of commit `e990cdb1`.

**Stallers now lose about three quarters of their conversations, unless colluders also complain of honest hosts.** Then nothing is gained, and little lost. The target of 1.0 s is missed.

## The problem

Among 15% stallers p99 was [1.9 to 2.0 s](timing-0-7-0.md). Each light gateway meets a staller once and learns nothing in time, and [every earlier hedge](hedging.md#readers-come-first) gives colluders more to read.
A meeting costs about 1.3 s on real processes, so under 1% of queries may have one. The floor is a gateway that knows every staller: 0.65 s in simulation, against 0.61 among honest hosts.

## The design

A gateway [complains to the host's doors](../docs/routing.md#crowded-hosts), which turn new conversations away from their worst hosts.

- **The gateway judges, and the door only counts.** A door can't tell a token from padding, or a long prompt from a stall.
- **A complaint has circuits of its own,** since a host can close a request's. [At first](#a-testers-findings) it also drew new relays, and the results below are of that. It is an onion with no share, so the door learns only that someone found the host late.
- **Our own trouble is no complaint.** It follows the hedge's due time, which leaves out the gateway's lag and waits for an entry's echo. None is sent while relays are behind, beyond a gateway's fair share, or after two queues.
- **Late hosts take crowded hosts' places,** so junk and complaints together reach no more hosts than junk did. A late host keeps its conversations, its audits and its standing, and a query's third draw is never turned away.
- **One mishap is one complaint,** however many streams it ends.
- **A host can't shed its complaints** by dropping its honest doors' links, or by resting. A new key does shed them.

### The bound

If doors turn away from a share *m* of the hosts, colluders' share of first turns grows by *m* for a query that can be turned away once, and by *m* + *m*² for twice. A listed text's query passed one crowded slot, and now passes two late ones.
So *m* shrinks from a quarter to a fifth while any host is late: 0.24 against 0.25. Whole places would round that to 2 of 13 hosts, which is the stallers' own share. So a part of a place is had at that share of a door's reviews.

## Results

These are **simulated** by the routing simulator: 80 hosts, aged, `peak-ram`, 110 s of warm-up, seeds 41 to 43 pooled, which nothing was tuned on. The colluders are `modest`, and begin to cheat after the ageing.
Each cell is without complaints, and then with them. The rule of two queues came later. `compare.py` has the rules `no-complaints`, `aimed`, `sly` and `edge`.

| Colluders | p99, s | Worst seed | Queries that met one first, % | Conversations that they read, % |
|---|---|---|---|---|
| Only never decline | 0.68, 0.67 | 0.70, 0.73 | 15.2, 12.0 | 15.5, 11.8 |
| `haggle` | 1.10, **0.86** | 1.32, 0.96 | 4.9, 0.8 | 17.2, **3.3** |
| `betray` | 1.48, **0.90** | 1.54, 1.01 | 10.4, 2.1 | 16.9, **4.4** |
| `lull`, which feigns a lost pin | 3.37, **1.01** | 3.83, 1.13 | 7.9, 1.3 | 17.1, **3.6** |
| `betray`, on one query in ten | -, 0.77 | 0.88 | 6.7 | 7.4 |
| Give each token just as it is due | -, **1.02** | 1.03 | 12.0 | 11.8 |
| `betray+frame` | 1.48 without junk, **1.59** | 1.68 | 11.8 | 19.5 |
| `junk` before and `frame` now, both aimed at the slots that gain most | 0.79, **0.93** | 0.86, 1.06 | 19.3, 20.1 | 20.4, 20.6 |
| ... with lying doors | 0.94, 0.97 | 1.11, 1.12 | 21.2, 20.5 | 22.2, 21.7 |

With junk in place of false complaints, `betray` had 1.55 s and read 19.6% before this change (other seeds, an hour old). We did not run these on 0.6.0.

**Whole simulated nodes** (`experiments/routing/stallers.py`, seeds 41 and 42) had 40 hosts, two lying relays of 15, hagglers and only short first turns. Stallers read 16.8% of about 1,070 queries without complaints and 1.3% with them. p99 to the first token was 1.18 and 0.86 s.

**Real processes** were **measured** once each, on four cores of a busy machine: 40 hosts, 6 of them `brag+picky+haggle`, two lying relays of 15, aged, `peak-ram`, seed 8301 and 1,658 queries. No answer failed or was wrong. We did not run 80 hosts.

| `f3373fb2` | Median | p99 | Readers | Queries that stallers read, % | Conversations, % | Prefill, s a query |
|---|---|---|---|---|---|---|
| With complaints switched off | 0.22 | 1.90 | 1.17 | 6.7 | 11.3 | 0.139 |
| As it is | 0.23 | **1.50** | 1.04 | 1.7 | 2.9 | 0.121 |

Over 1% still meet a staller, so 12 of the slowest 17 were still detours after a decline. An earlier run of the first row had 2.24 s, but our simulations ran beside it.

**Overloads** are one simulated run each, on 50 or 60 hosts of a young network. At three times the load, 88.8% completed without complaints and 91.2% with them. At ten times it was 24.5 and 24.2%, and 25.3 and 24.5% before the rule of two queues. One seed can't show whether that is noise.
Doors turn away more there: 0.65 times a query, against 0.24.
Before the rule of two queues, a query there sent 1.1 to 1.3 complaints, and with it 0.17 at three times the load.

## What stands in the way

- **False complaints are free.** A few a minute for each host fill each door's places with honest hosts, and the stallers rank below them. We tried no cure. A door could count only delays that it has timed itself, if it saw a request's patience, and if hosts marked
  their first token in a way that gateways check. An honest host could then keep its record clean by declining. A staller could still decline at the last moment.
- **Doors with few hosts.** Among 13, chance often puts three or four stallers behind a door that has 2.4 places. With two places, 8 of the 30 pairs of staller and door went unmarked in one real run. Among the peak's 50 it would be about 4% (computed).
- **Lying relays lose refusals.** After one refusal and one lost path, the host gets its second share through the door that let the first in. On whole nodes with fixed marks, 3, 14 and 44% of requests got past a host that five, four and three doors refused.
  Without lying relays it should be 0, 0 and 30%. Asking a fourth door would close most of that gap, but needs an entry to carry a second share.
- **A host can be just in time.** Nothing complains of that, and it has 1.0 s by itself.
- **Each staller gets its first few queries,** and all the conversations that it holds when it begins.

## What else we tried

Seeds 1 to 4, with `haggle`, on drafts. Without complaints p99 was 0.95 s, and 5.1% met a staller.

| Option | p99, s | Met one, % | Why not |
|---|---|---|---|
| A complaint counts as 30 first turns, with no new rule | 0.83 | 1.1 | It fades in 200 s, and the next row's fault |
| A count of its own, but late is only swamped | 0.79 | 1.0 | A listed text's second draw takes any slot |
| A level of its own, and a quarter of the places | 0.71 | 0.2 | An aimed framer read 24% of conversations, and 21% with a fifth (an hour old) |
| ... and a third pass | 0.69 | 0.1 | More still to read, for no clear gain |

We did not build marks that reach gateways beforehand. They would save a refusal's round trip, and so at most the 0.06 s between the third row and the floor, but [cost what they did before](doors-turn-away.md#busy-marks-or-refusals), and can be framed alike.

## What could be deleted

Since false complaints can switch the doors off, a gateway's own rules must stand without them. These are without complaints, on a network that is 40 minutes old, with seeds 1 and 2. Gaps under 0.1 s or two points may be noise.

| Without | p99: `haggle`, `ambush` | Conversations read, % | So |
|---|---|---|---|
| Nothing | 1.54, 2.08 | 17.5, 18.2 | |
| Disbelief of a lone decline after a failure | 1.62, 2.08 | 17.0, 18.2 | **Deleted.** Rivals are asked beside the return anyway |
| The earlier hedge after a decline | 1.97, 2.18 | 19.2, 17.6 | Kept |
| Any hedge of an overdue token | 1.72, 2.10 | 19.2, 18.2 | Kept |
| The limits on rivals that are chosen for speed | 1.51, 2.05 | 19.3, 18.2 | Kept, for readers |

Under `spoil`, forgetting that a conversation's text was unpinned took colluders from 29.5 to 30.9% (one seed, with complaints), so the rules for pins stay. Complaints don't bear on the scheduler's rule for declined prompts with tools, and we did not measure it again.

## Wrong guesses

- Our first limit was three times the median's complaints. Among lying relays 1 to 5% of real queries complain of an honest host, which left a staller three times that. The limit is now twice, and less for a host with few shares.
- We blamed that limit for a first real run's 1.68 s. A second run, which logged the doors, showed too few places and lost refusals instead. It had 2.01 s. Both were drafts, on seed 1, with tests running beside their ageing.
- The simulator's `junk` reached two hosts of 13, where a door's quarter is three. That made framing look worse than junk by more than it was.

## A tester's findings

The tester was a model that had not written this. Each fix has a test that failed before it.

| Found | Fix |
|---|---|
| **An entry could learn the host.** A complaint drew new routes, and barred only the entries that were in use by then. So an entry that had carried the request could hang up, and be the complaint's door. That worked on 9 of 12 simulated networks of 8 or 12 relays. A long request's complaint also met a third entry, and six more relays | It takes the request's own routes |
| **An entry could tell that a decline was for a listed text.** Only a lacking pin brought a complaint at once, and a complaint shows by its size. Just after a text is listed, that points to the text | No complaint for a lacking pin |
| **A gateway's own link counted against a host.** Once a host had accepted, no echo was awaited. An outage of 2 s was enough | Each entry must first echo in time |
| **Hosts that only judge counted among a door's hosts.** They have no first turns or complaints, so they lowered its limits and added places. With 5 writers among 20, the fifth of a door's hosts was most of its writers. Junk had the same reach before | Doors compare only hosts that take queries |
| **A host came back from a rest as late.** Its complaints were kept and its shares were not, so the usual number was too many | Both only fade |

### What the fixes cost

A long request's complaint now reaches two doors, not three. These are **simulated**, on seeds that nothing was tuned on. The first two rows have 80 hosts, half an hour old, with `peak-ram` and seeds 51 to 53 pooled. Unlisted texts are 40 to 80% of their slowest hundredth.

| p99, and the share that stallers read | Before | On the request's routes | ... and none for a pin |
|---|---|---|---|
| `haggle` | 1.39 s, 3.9% of conversations | 1.44, 3.6% | |
| `lull` | 1.86 s, 3.6% | 1.88, 4.1% | 1.91, 4.6% |
| `lull` among 30 hosts, as in the expected failure, seeds 5 to 8 | | 2.22, 2.39, 2.73, 2.10 s | **2.55, 3.79, 2.50, 3.20** |
| Whole nodes with hagglers, seeds 41 and 42 | 0.83 and 0.94 s, 1.3% of queries | 0.97 and 0.93, 1.9% | |

So among few hosts, most of the gain against a feigned pin is lost. The rule on what an entry learns comes first. The third row's last cell also has ten minutes of other commits. A slot that feigns, and is then just in time, now gets no complaint. We did not write that cheat.

### What held

- **Real processes,** once, before the pin's fix: 8 relays, 20 hosts of which 2 stalled, 8 gateways and OpenAI's client. Gateways, a relay and five hosts were paused in turn, and a relay was killed and restarted. All 677 answers were right, and none failed. Doors turned shares away, but we did not check from which hosts.
- **False complaints won no more than junk did.** Colluders read 20.8% of conversations with `frame`, and 21.2% with `junk` and no complaints, on the first row's networks.
- A gateway's pause brought no complaint. A door with under five hosts marks none (by reading).

### Left

- **The fifth is each door's.** Four marks of five turn a query away, so a framer could reach a quarter of all hosts (computed). Our one try at spreading marks so read less, 18.7%, and so shows no bound.
- **Its relays can tell a complaint by its size.** It tells them that the host was overdue, much as a hedge does.
- **A door can tell some queries to slots,** since only they now tolerate a swamped host and not a late one. It sees no address. The threat model says so.
- A host that is drawn to count a text is never turned away, however late.
- We did not try tool calls, a real model, or overloads beyond the existing tests.

## Recovery from an overload

We guessed that an overload leaves honest hosts marked as late, and so slows the recovery. These are **simulated**, with the test of a minute's overload by many light users, on seeds 1 to 16.
The median query afterwards took a mean of 3.6 s with complaints and 3.5 s without, and 5 and 4 seeds failed. Without them, each run equalled that of `46e39e62`. So we found no regression, but an older fault: gateways' backlog keeps hosts full.

Colluders who decline nothing, hide demand and lie as doors still read more than their share. Among 30 hosts, on seeds 1 to 8, they read 16 to 23% of queries, and 19 to 28% with false complaints. At three times the load, on two seeds, it was 42 to 44% and 56 to 57%.

## What honest networks pay

**Complaints add about 0.14 s to an honest network's p99. A free rate of complaints removes that, on the seeds that we chose it on, but [is not in the product](#why-the-free-rate-stayed-out).**

[The timing beside 0.6.0](timing-0-7-0.md) found an honest, aged network's p99 worse than before. Single runs on seeds 9501 to 9503 had 0.94, 0.93 and 1.17 s with complaints, and 0.84, 0.86 and 1.06 without.
So we **measured** `8d9e60bd` and variants of it on real processes: the main job with 90 s timed, about 4,800 queries a network, and five networks side by side on 32 cores. No answer in these tables failed or was wrong.
Seeds 9601 and 9602 are left out, since other tenants took a sixth of the machine. There the load lagged by a second, and two networks refused 0.6 and 0.7% of queries. **We chose the free rate on these seeds,** and tried it on no others.

| p99, s | `peak`: 9603, 9605, 9607, 9610, 9609 | `peak-ram`: 9604, 9606, 9608 | Shares refused as late, `peak` |
|---|---|---|---|
| No complaint sent | 0.96, 0.94, 1.16, 1.03, 0.95 | 0.70, 0.72, 0.65 | 0 |
| The product's rule | 1.04, 1.08, 1.39, 1.28, 0.94 | 0.81, 0.65, 0.76 | 885 to 1,851 |
| None after a prompt decline | 1.00, 1.14, 1.36, 1.17, 0.95 | 0.69, 0.67, 0.75 | 404 to 905 |
| No query passes a late slot for a host without its text | 0.96, 1.01, 1.45, 0.96 | | 671 to 1,669 |
| **8% of a host's shares are free** | **0.86, 0.91, 1.22, 0.97** | | 0 to 175 |
| 20% are free | 0.90, 0.86, 1.20, 1.20 | | 0 to 1 |

**The cause was the limit.** An honest `peak` network sends 100 to 180 complaints in such a run, for 1 to 2% of its queries. About two fifths follow a first turn's decline for a queue, two fifths an evicted conversation's decline, and an eighth a silent host.
The median host often has none at a door, so two made a host late. About a third of all refusals were then for lateness.

Among 15% stallers, on seeds 9611 and 9612:

| | p99, s | Conversations that they read, % | Cache hits, % | Prefill, s a query |
|---|---|---|---|---|
| The product's rule | 1.98, **5.54** | 4, 8 | 88, **74** | 0.139, **0.277** |
| No query passes a late slot for a host without its text | 1.69, 1.46 | 4, 4 | 92, 92 | 0.114, 0.112 |
| **8% are free** | 1.85, 1.15 | 4, 4 | 92, 92 | 0.120, 0.116 |
| 20% are free | 2.24, 1.60 | 11, 9 | 90, 92 | 0.161, 0.136 |

- **The run of 5.54 s looks like a spiral.** Doors refused 1,439 shares that had no other slot to go to, against 229 with the free rate. Half of the slowest queries waited in hosts' queues, and conversations' homes earned 230 complaints, against 18.
  So late slots probably sent their texts to hosts that lacked them, which were then late too. The free rate makes that harder to start. The second row would end it, and is the next thing to try beside the free rate. We did not run the two together.
- **What it gives away.** A host may now stall 8% of its queries unmarked, where twice the median was about 3%. Junk shares for all of a door's hosts raise that limit, as false complaints of all already did. We wrote neither cheat anew.
- **Wrong guesses.** We blamed the passing of slots that have the text. That is at most a part, since without it honest hosts were called late as often. We also blamed honest declines, but the third of complaints that remained cost almost as much.
- **Audits did not get dearer.** Three runs of `46e39e62` had 0.021 to 0.025 s a query, and six later ones 0.030 to 0.035. But these 50 networks had 0.020 to 0.040, and one seed alone 0.021 to 0.038.
  Only one query in forty is audited, and a few long prompts make most of that time. 0.6.0's own runs have 0.017 to 0.034.

### Why the free rate stayed out

With it, a fault test failed: service didn't return within 15 s of an overload by many light users, on that test's seed 1. That is an open bug on other seeds, so we ran 24, in simulation:

| Rule | Seeds that don't recover | Recover |
|---|---|---|
| The product's | 3, 5, 10, 15, 16, 17, 18, 21, 22, 24 | 14 |
| 8% are free | 1, 5, 6, 10, 15, 16, 19, 20, 23, 24 | 14 |

So the rule does no harm there that we can measure, and the bug follows two overloads in five, where one in four was listed. We proposed to replace the test with one that demands 14 of the 24.
A second reader, a model, refused. The old test is noisy, but it asserts what is promised, and the new one would change both its seed and its limit.
Trying other rates until seed 1 passed would have been the same thing in disguise. The reader also noted that junk for half of a door's hosts would raise what stallers are forgiven.

The rule is `experiments/forgive-honest-complaints.patch`. Once the backlog's bug is fixed, it is the cheapest gain that we know of for the main job.

### In an overload, false complaints let colluders read more

At three times the load, with every other strategy, colluders read 46, 55, 54 and 49% of queries without false complaints, and 60, 70, 61 and 62% with them. Those are simulated on seeds 8101 to 8104, with the free rate.
Without that rate, false complaints gave about the same, and [0.6.0 had 55 to 67%](bugs/colluders-read-more-than-their-share.md#beside-060). So complaints cost more than speed. Whether to have them at all is an open question.
