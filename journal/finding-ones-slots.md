# How a host finds its slots

**Problem.** The first run of this release [on many machines](large-runs.md#the-first-try) never reached its load. As soon as the network had listed a few hundred texts, the hosts' machines were 98% busy.
A profile of eight hosts put two thirds of their time in `Texts._duty`, which asks whether this host should hold a text.

Slots are worked out from the roster, so any host that came or went could move one. Each host therefore went through every slot of every text after each change of its pool, and through all of a text's slots
whenever it gained one. Both the changes and the slots grow with the network, so a host's work grew with its square. That breaks the rule that no node's work grows with total traffic.
Among 80 hosts it had cost nothing that we could see, and the one run with 3,000 had been of a new network, which lists almost nothing.

It also fed itself. Starved hosts missed their doors' pings and were withdrawn, 534 were called in one block, and each withdrawal changed the pool again.

| Option | ms of CPU a second, among 3,000 hosts | Among 30,000 |
|---|---|---|
| Look at everything after each change | 29 | 772 |
| **Look again only when a neighbour on the ring changes, and remember how far each text was searched** | 1.4 | 8.3 |

Those are single runs of `experiments/routing/duties.py`, with 6,000 texts. The first row's second figure is of 20 blocks, and the second's of 100.

A key's leader is one of the 48 hosts that follow its point. So only the 48 on either side of a host can change what it leads, and they change as often in a large network as in one of 96.
A text's counting hosts are now ranked only if the host is that near, too. We didn't measure the three parts alone.

Two things move a duty without a neighbour changing. The uninvited hosts' share of slots follows their number, so a host also looks again whenever that share has moved by 1/256.
Until then it may be sent a prompt for a slot that it doesn't know of, and fetches the text as any other host would. Counting hosts are ranked by the median speed, and their copy is only a spare, so that waits for the epoch's turn.

## Only texts that it holds or could fetch

That left one pass over all slots every three minutes or so, and one in every host at once at each epoch's turn. Among 3,000 hosts, [the turn's p99 was 7 s](where-the-time-goes.md#after-4386c6f6) on machines of 125 hosts.
We had meant to cure it with an index of the slots' points. But since a host gets a text [only from a prompt](sharing-by-lot.md), it can do nothing about a duty that it finds for any text but a published one. So it no longer looks.

| One host's CPU, in ms. Single runs on a busy machine | Before | Now |
|---|---|---|
| A second among 3,000 hosts, and among 30,000 (`duties.py`) | 1.5, 9.3 | **0.03, 0.18** |
| ... if every text is published | | 1.8, 8.8 |
| A turn, with 4,500 texts (a script in `experiments/short-turns-earn-no-slots.patch`) | 90 to 114 | **1 to 2** |
| ... the turn that gives all texts their seed | 228 to 284 | **3** |

The price is that a prompt with a text which its host lacks now pays for the search, once in those three minutes: up to about 10 ms for the widest text among 3,000 hosts (computed). Such a prompt waits far longer for its text anyway.

**What is left** grows with the published texts, and a member may call any of its listings published. So the worst case is as it was.

### A tester's findings

A tester, which was a model, had two copies of a host follow one scripted ledger: one as above, and one that looks at every text. Texts were listed, replaced, published and widened, hosts left and returned, epochs turned and prompts came.
In 100 runs of 150 steps, among 7 to 120 hosts, the two never differed in what they pinned, held, lacked or asked others for. The host had a pin in half of those steps. Lapsing and blocked texts were not tried.
