*Its limit of a tenth on overtaking is [replaced](long-private-prompts.md#the-order).*

# Routing by lot

*In part replaced: first turns now go by [listed texts](listed-texts.md), and trouble brings [races](races.md).*

## The problem

Quotes made 0.2.0 fast among honest hosts, and gave the network to liars. A liar wins any round that it is in, so 15% of hosts read 56 to 66% of
prompts, and p99 went from 0.7 to 3.2 s. [No defence within quotes](quotes.md#liars) worked. That design is at `8cf4654`.

A prototype had shown the way out: choose by lot, and let a host's reply only send a query away. It left four things open. Its bulletin was gossip that
an entry could forge. Doors saw a tag of each first turn. Junk traffic lifted the colluders to 32%. And overload multiplied readers.
[The bulletin](the-bulletin.md) and [doors' counts](doors-turn-away.md) have pages of their own. This one is about the gateway.

## Method

Figures are p99 added seconds in `lab routesim`, on 300 hosts at the peak, as means of two to eight seeds from 1. "Read" is the share of conversations
that a colluding host reads. Two seeds differ by about 0.04 s among honest hosts and 0.15 s among stallers, and we lost two rounds of tuning to that noise.
What finally separated small effects was a regression over 900 runs on 100 hosts, each with eighteen settings drawn at random. Its standard errors were
0.006 s and 0.02 s.

## What the tail is

Among honest hosts, three quarters of the slowest 2% are later turns whose home has evicted them, after a pause of 35 to 60 s. Those homes have 1.6 to 2.5 times the mean
load. A host has under three slots, so lots alone give loads that vary by half. Caches are just large enough for the mean, so imbalance is the tail.
Moves cured that in 0.2.0, and nothing here does as well. **That is the price of this design.** Eviction is not the lever: steeper costs gave 0.03 s of p99 for 0.04 s of the median.

Among stallers the tail is a patience, and then a cold reading at a median host. One conversation in six meets a staller, which is over 4% of queries, so p99 lies deep among them.
At least 0.65 s is lost, and the third quartile of the reading is 1.2 s. So we see no way under about 1.9 s without racing two hosts from the start, which doubles the readers.

## Each part by itself

`experiments/routing/compare.py` at `246a3b1`, among honest hosts, on seeds 101 to 104, which we had not tuned on:

| Taken out | p99 | Also |
|---|---|---|
| Nothing | 0.84 | Median 0.184 |
| Extra slots, and so the bulletin | 1.17 | |
| Reading a declined prompt when idle | 1.20 | 1.13 readers a prompt |
| Speed, in passing over hosts and in choosing spares | 1.32 | |
| Eviction by what a loss costs | 0.97 | Median 0.151 |
| Swamped hosts | 0.84 | It is there for crowds and boasters |
| Busy hosts | about 0.96 | On tuning seeds, with an earlier router |
| Nothing, and every gateway knows every door's count | 0.76 | Median 0.165 |

The simulator doesn't model the race with a late host, so it can't judge hosts that dawdle.

## Patience

| Change, by itself | Honest | Liars who serve | Stallers from the third turn |
|---|---|---|---|
| 0.15 s for the host's queue, not 0.3 (we took 0.2) | +0.02 | 0 | **−0.12** |
| A home may take what a spare would, up to 0.6 s | **−0.05** | −0.06 | +0.08 |
| A host reads what it has declined, when idle | 0, and +0.007 on the median | +0.01 | **−0.18** |
| A spare must save 0.3 s, not 0.12 | +0.03 | −0.03 | **−0.14** |
| Slot 0 may be 0.8 s slower than a median host, not 0.3 | −0.01 | −0.02 | −0.06 |
| Eviction weighs losses up to 0.9 s, not 0.6 (not taken: the median misses its target) | −0.01, and +0.005 on the median | −0.03 | −0.04 |

Reading a declined prompt is a race without a second attempt. Before it, the largest class in the stallers' tail was an honest home that declined, a fast
spare that stalled, and the home again, which only then began to read. Nearly half of the hosts that claim speed are colluders.

**Haggling** was the worst strategy that we wrote: decline with the longest wait that brings the query back, and then stall. It gave 4.5 s. An honest host has been
reading since the prompt arrived, so the wait now runs from the decline, and after one stall a lone decline is not believed. That gave 2.1 to 2.4 s, no more than plain stalling.

A review found two more holes of that kind. A host could decline each return with a slightly longer wait, for ever, so time spent on returns now counts against it. And it could call the
prompt four times as long, and stall for that. One host is now believed up to a quarter more, which costs a dense prompt one more reader.

**Refusing everything** made one query in a thousand fail. Its three decliners were chosen for their speed, and so were the next three. Speed now stops counting after three declines:
among refusers p99.9 is then 4.9 s, p99 falls from 1.84 to 1.51 s, and honest traffic is the same at once and twice the peak (100 hosts). Stopping after two gave 1.40 s, and cost honest hosts 0.02 s.

**A short patience punishes a liar's users.** Hosts that boast and do serve were left just before their first token, and the next host read everything: 1.26 s became 1.47.
So a late attempt now stays open, and the first token decides.

## Batches

With no quotes, a batch met a decline for each request, and a query that waited for its three decliners paused the whole queue while other hosts idled. 312
documents took 120 s where 58 would do. The gateway now counts its own unread prompts at each host. A backlog shows in the patience only as one of two values, or a host could
work out which other prompts are ours.

Declines also spent the budget for retries. After an overload every waiting query owed one, so the queue ran at one query a second beside half-empty hosts. A decline is
now free, since the window already limits them, and a return uploads no text.

## Wrong guesses

- **Two declines at most would bound readers in overload.** It cost 0.3 s in a crowd and on unshared prompts, and at three times the peak colluders with endless hardware read a third either way.
  They gain there through cache misses, each of which picks a host for its speed.
- **Overtaking by half of a job's wait is harmless.** On unshared prompts it was the tail: 1.39 s, and 0.99 with a tenth.
- **Fewer first turns for fast hosts** cut boasters from 24% to 20%. But colluders would then claim a median speed, so we left it out, [at first](races.md#every-return-races-and-fast-hosts-are-drawn-less).
- **Ignoring speed** after a decline costs honest hosts 0.23 s, and takes only three points off what stallers read.
- A first version spun without time passing, on a wait that shrank towards zero. Every pause now has a floor.

## What real machines added

The simulator gave 0.84 s among honest hosts, and real processes 0.9 to 1.0. It was further out on an outage: about 1.8 s after a sixth of the hosts are killed, against
7.3 s and then 3.5 s when 18% were cut off silently with a tenth of the relays, among cheats. 0.2.0 had 3.8 and 1.9 s, after a smaller cut and with no stallers.
Our guess is that a round of quotes found a dead host for nothing, where a lot finds it by a timeout, and that lost paths add a second one. We have not traced it.

In that run 546 of the 560 failures other than disproved answers came from two gateway machines of fourteen, in bursts, and most as `no_verified_host` or `overloaded` after 5 to 9 s. One of the two carried 30% more queries than most, so we
suspect heavy users who had spent their budget for retries. The records don't name an embedded gateway, so that is unproved.

The best thing left is balance that no host has a say in: slots that the ledger deals out evenly, or doors' counts that gateways know (0.76 s above). After that, a long context needs a way to leave a crowded home by lot, before it is evicted.
