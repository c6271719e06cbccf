*Short later turns [no longer count](what-caches-can-reach.md#taken-short-later-turns-earn-no-slots).*

# Slots follow load, and move one by one

Figures are p99 added seconds from the routing simulator, on 80 hosts two hours old, with seeds 1 to 3 pooled, unless they say otherwise. We tuned on those seeds. **Gaps under 0.05 s are noise,** and for agents those under 0.2 s.
"Busiest" is one host's answers over the mean.

## The second deal

**Problem.** Two epochs after its listing a text's slots were [drawn again](listed-texts.md#choices), all at an epoch's turn. At full size p99 was then 3.2 s for 80 s, since both slots of a text were empty together.

| Option | The minute after the turn, `peak` (calm 0.93) | `peak-ram` (calm 0.65) |
|---|---|---|
| All at once | 1.60 | |
| **Each slot at its own moment within two epochs, and a text's first two at least 7 minutes apart** | 0.94 | 0.68 |
| No second deal | An author could choose a text's slots for good. Not built | |
| The old slot hands the text on | A host gets a text only from a prompt that has it. Not built | |

The moves go at an even rate, so later minutes should be like that one. Nothing new is stored. A stored time would have differed between nodes that applied the turn before an upgrade and after it.
The price was that slots which an author chose lasted up to four epochs, not two. [An earlier seed](#an-earlier-seed) has ended that.

**A tenth of the hosts dying is still a miss:** 1.31 s against 0.65 with `peak-ram`. Of that tail 87% went to a dead host first, which is [hedging's](hedging.md) matter, and none to an empty slot.
The simulator withdraws the dead only after that minute. A ring's window then also moves about as many living hosts' slots as dead ones' (computed). Taking the first host that a key's lot accepts would move only the dead's. Not built.

## Demand

The two upper weights have since [moved and risen](agents-that-fan-out.md#too-few-slots).

**Problem.** Only first turns earned slots, once for each gateway in five minutes. An agent's conversation has a dozen turns and eight times a chat's tokens, so three applications had 14 slots among 40 hosts.
These are the agents of `experiments/routing/long_prompts.py`, on 40 hosts with main memory, for 200 s.

| Rule | p99 | Busiest | Conversations that colluders read | The peak's p99, and its slots |
|---|---|---|---|---|
| First turns only | 3.25 | 5.3 | 24% | 0.91, 427 |
| A later turn counts 0.3 | 1.68 | 4.5 | 22% | 1.02, 554 |
| ... counts 1 | 1.52 | 3.3 | 19% | |
| ... 0.3, and all hosts are slots from a quarter on | 1.43 | 3.2 | 21% | |
| A turn counts 1 more for each 8,000 tokens of its own | 1.21 | 3.1 | 19% | 0.99, 521 |
| ... for each 5,000 | 1.35 | 3.2 | 19% | |
| **By the square of its tokens, and every turn that is near another gateway's earns a slot** | 1.10 | 2.9 | 21% | Below |
| Every host is a slot of every text, as a bound | 0.99 | 2.6 | 18% | |

With [hedges](hedging.md) and the cache's later changes, the rule was then switched off and on:

| | Off | On | 0.6.0's rules (`06cc766c`) |
|---|---|---|---|
| The peak: p99, and busiest | 0.95, 2.1 | 0.85, 1.7 | 0.93, 2.0 |
| ... its slots, and seconds of prefill a query | 429, 0.158 | 535, 0.154 | 431, 0.163 |
| ... conversations read by colluders who behave | 18.2% | 15.5% | 16.6% |
| Conversations read by `greedy+hoard+widen`, among 40 hosts, on seeds 5001 to 5009 | 18.7% | **20.3%** | 17.5% |
| ... seconds of prefill a query | 0.126 | 0.136 | 0.133 |

**So colluders who widen read more than before.** We guessed that a text with more slots more often has a colluder among them, who may then widen it. [The cause was another](#what-a-tester-found), and is gone.

On real processes, 30 hosts with main memory ran once for each, on a busy machine. The peak had 0.82 s over 860 queries, and agents 1.27 s over 546. No answer failed or was wrong.

Higher weights at first gained nothing. A turn used up the other gateway's mark, and few drawn gateways seldom take turns at one slot. So a slot now remembers two gateways.
The peak wants few slots, since pins take its conversations' room, and agents want many. The square tells them apart: a mean turn of the peak has about 1,200 tokens of its own, and an agent's 8,000.

**The target of twice the mean is missed for these agents, and so it is by the bound.** Slow hosts are passed over for such prompts, and a host has only a few conversations, so chance decides.
`bench`'s own agents went from 1.15 s and 2.4 to 0.95 s and 2.2, where the bound is 0.85 and 2.0. Queries' model time fell by 4 to 12%.

| Not taken | Why |
|---|---|
| While few texts are listed, they share two slots a host (`fill`), and each has three (`least`) | Junk undoes it. On a quiet network a rare text would be everywhere, and so always cold |
| A drawn turn earns a slot if its host is busy | Sixteen times the evidence, but undrawn prompts would then count |
| A long turn earns a slot by itself | One user's upload would be followed by a change on the ledger, which names the text to their entry |

**Widths waver at half of the hosts.** Once all hosts are slots, each sees too little to keep the width up. The peak's first text had 38 to 46 slots in every run. Each crossing would have left most hosts without it,
so a slot now stays while it would be one of a text a quarter wider. We didn't time that alone. Heavy texts grew without end, to 400 slots among 40 hosts, so hosts no longer ask beyond one slot for each.

**A vandal.** The rule doesn't look at the bulletin's size, so filling it changes nothing. One who keeps spending the slots' allowances with false claims can still stop a text's widening.

**A flash crowd is still a miss.** Among 30 hosts the busiest has 2.4 times the mean, as before (seeds 5001 to 5006). With every host a slot from the listing on, it had 2.1 on other seeds. Letting doors turn a prompt away from its second slot too left 2.4. The crowd's 36 s bring about 13 drawn turns, of which four list the text, and each other earns [one slot at most](bugs/a-burst-over-widens-a-text.md).

## Unlisted texts

| Option | Result |
|---|---|
| Leave 256 bytes of a first message unshared, not 1,024 (`ends`) | **Not taken.** By counting, a stranger finds a code in a drawn user's question of 300 to 1,000 bytes in 9 and 3 trials of 150. Today they find none (`experiments/routing/ends.py`) |
| Steps of 128 bytes, with the kilobyte kept | 0.62 s against 0.65 with `peak-ram`, which is noise, for four times the hashes |
| Pass over a slot that would read 0.15 s longer than a median host, not 0.3 | 0.61 s against 0.65, but the busiest host had 2.2, not 1.7 |
| Send seven sightings in eight to the first counting host | At full size, unlisted first turns fall from 1.2% to 0.7%. But if colluders hoard sightings, they rise from 3.9% to 4.9% (computed) |
| Counting hosts tell each other | 0.4% (computed). A host that never read a prompt could then test guesses at it |
| Look under a shorter text's tag too | Documents of 550 to 800 tokens have two tags, by their question's length. That is over half of 80 hosts' unlisted first turns. It would double a stranger's guesses |

**So the sharing lot still blocks a new network's 1.5 s.** After 95 s, 63% of first turns have an unlisted text, and 57% would with one counting host (computed). Its p99 is 1.99 s (seeds 5001 to 5003), of which tail 86% are unlisted. Only a fast host for each would do better: 0.81 s.

**At ten times the peak** a member could list only one text, so half of the 60,000 had no room. It may now list four, and renew eight. A vandal can then make the bulletin 17 MB, where it was 4.6.

## Ageing

`--age` sent only drawn prompts, so it left slots empty that two real hours would have filled. At full size a rare text has a prompt in 100 s, so a warm-up fills few. It now also sends three undrawn first turns for each slot.
**That is a truer benchmark, and no gain of the product's.** In the simulator it took p99 from 0.93 to 0.91, and prefill from 0.163 to 0.154 s a query. Ageing also weighs the past's later turns.
Neither change has been compared with really waiting, or run among hundreds of shards.

## What a tester found

The tester was a model that wrote none of this.

**The colluders' gain came from the draw, and not from widening.** When every host is a slot, a boast of speed used to cost first choices. [An even draw](long-private-prompts.md#when-every-host-is-a-slot) had ended that,
which took boasters from 8% to 16% of such a text's prompts. The demand rule then gave that draw more to decide. A throwaway model replayed one run's drawn turns on 20 layouts of slots: such texts had 27% of first turns under the old rule, and 37% under the new.
Colluders who widen held 18.7% of the slots under the old rule and 18.6% under the new (each ±1.2, weighted by use). So a wish that no one can foresee would have mended an older leak, and not this one.

These are `greedy+hoard+widen` among 40 hosts two hours old, with 100 s of warm-up and 60 s measured, on seeds 5001 to 5009. Each network was aged once, and then copied for each draw and claim. Gaps under a point are noise.

| Conversations that colluders read, % | They boast | ... of which as a later turn's rival | They claim a middling speed | p99 with boasters |
|---|---|---|---|---|
| `06cc766c` | 16.8 | 0.4 | 17.8 | 0.90 |
| With the even draw | 18.9 | 0.8 | 18.3 | 0.91 |
| **Without it** | 17.3 | 0.9 | 18.1 | 0.89 |

So the even draw is gone. The half point that was left is what [hedges](hedging.md) cost, before part of them was [taken back](hedging.md#readers-come-first). Counting a host once, however many of a text's slots it has, gained nothing in the model: 18.5%.

On new seeds, 5011 to 5017, `06cc766c` and `a00192e6` had 19.2 and 16.7% with boasters, and 19.4 and 18.6% with a middling claim. Their p99 with boasters was 0.79 and 0.85 s.
Without the even draw, agents had 0.84 s against 0.88, and private documents **0.90 against 0.78,** with 7% more prefill (40 hosts, seeds 7621 to 7623).

**A stranger could measure a drawn user's prompt.** Whether two turns earn a slot depends on the product of their weights, and the ledger shows it. A stranger who sent a turn every 5 s told 14 lengths apart, of 19 tried.
Weights now have four steps. Agents' p99 was 1.37 s before, 1.36 with the steps, and 1.37 without the even draw too (40 hosts one hour old, so most of that tail was unlisted).
The ledger [still shows](#a-stranger-who-watches-the-ledger) the stranger when such a user sends a turn.

**An author's chosen slots still lasted up to four epochs.** We believed that no seed which the author can't foresee exists sooner, so that any gradual move lengthens their time: from 15 to 25 minutes on average (computed). An author who can reword the text could always choose again.

| What held | How we know |
|---|---|
| 0.6.0's stored blocks replay alike | It wrote 100 blocks of wishes, through both deals and at its least quota. Today's code gave the same bulletin, allowances and head, since a store keeps a block's effects. **One with over 512 KiB of effects is run again instead,** and then stops the relay. [A snapshot now follows it](the-roster-at-ten-times.md#blocks-too-large-to-keep) |
| Sorted points give the same slots as ranking | 1,950 random cases, on rings of 48 to 299 hosts |
| An undrawn prompt changes no more than before, and a later turn's byte means nothing to another host | By reading |

## An earlier seed

An epoch's seed is made of what the last epoch's leaders revealed, and they reveal it in their first blocks. So what no author could foresee exists a few minutes into the epoch after the listing, and we had waited for that epoch's end.
**Texts now get their seed a quarter of the way in, by the change `Dealt`, and their slots move over the rest.** They are done when 0.6.0 moved them all, so an author's choice never lasts longer than it did there.
It lasts 11 minutes on average, against 15 there and 25 before (computed). If a halt skips that moment, the text takes the next epoch's seed, and moves at once.

`experiments/routing/redraw.py` gives all texts a seed together, which only a benchmark's ageing or a network's first minutes do. These are means of seeds 8101 and 8102, in the minute that follows:

| The move takes | p99 | Prefill, s a query |
|---|---|---|
| No move | 0.99 | 0.162 |
| 20 minutes, as before | 0.98 | 0.167 |
| **7.5 minutes** | 1.03 | 0.177 |
| No time, as in 0.6.0 | 1.90 | 0.335 |

A text's first two slots now move at least 2.8 minutes apart, and not 7. The run at full size had the slower move. We also weighed ending each text's move two epochs after its own listing. That needs a stored time, and helps little where many texts were listed at once.

### A tester's findings on the earlier seed

The tester was a model that had not written it.

**Stored blocks of 0.5.0 replayed to another bulletin.** A turn gave its seed only to entries that had none, so as to spare those that `Dealt` had reached. But 0.5.0 listed every text with a first seed, and replaced it at the deal.
Of 150 blocks that 0.5.0's own code wrote, 92 left other seeds than they had then. A node that replayed a deal would have differed from one whose snapshot came after it, and an author's chosen slots would have lasted for good. The scripts that record a release list no text, and no test saw it.
`Listing.moving` now says what was inferred, and none of the 150 differs. We weighed marking a dealt seed by its length, which saves a byte an entry and hides the rule.

| What held | How we know |
|---|---|
| 0.6.0's blocks replay alike | 150 that its code wrote, before the fix and after |
| Its folders resume | 4 real relays and 7 hosts listed six texts on 0.6.0, were killed, and listed nine more on this code, through nine kills of relays. All four stores ended with one bulletin, and all 15 texts were hits |
| Every node gives a text one seed, in time | 12 simulated runs of 7 relays, of which 2 lie, with clocks up to 1.5 s off, and 60 power cuts near a deal. Nodes leapt to a snapshot 153 times, 39 of them while slots moved. A new test adds recoveries |
| New slots fetch a published text before they move | No test failed without that, and now one does |

**Left, by reading.** Colluders who lead the last k blocks before a deal can choose among about 2^k seeds, as at an epoch's end. And the seed is only as unforeseeable as the leaders before it are honest:
75 blocks come first by default, but three in an epoch of 20 s, and one if a halt begins just after the turn and ends within that epoch.

## A stranger who watches the ledger

**Open, and older than this release.** In one trial of 0.6.0's own rule, a stranger claimed the lot every 36 s, which earned nothing. A drawn user's first turn then brought a wish within a second, at both times that we tried.
So its entry could already match an upload with a text. Counting long later turns gives it more such moments in the same conversation, and a length that it sees anyway.

| Option, by argument | Why not |
|---|---|
| Count first turns only, as 0.6.0 did | The first turn still tells all. Agents' p99 would go back from 1.1 to 3.3 s |
| Hold wishes back, or send them on a grid | The stranger chooses when its own turns come, so whether a slot is earned at all dates the user's |
| Count a later turn after a random wait of minutes | Hides only what the first turn has told, and a new agents' text would widen minutes late |
| Each drawn turn earns a slot by lot, about one in nine, after such a wait | A stranger's turns would then tell it nothing. But one gateway could widen a text, and a flash crowd's 13 drawn turns would earn one or two slots, late |

Any rule by which one turn can promptly add a slot shows that turn. Only the last option avoids it, and it is the one to build if this is worth a slower widening.

## Wrong guesses

- We took the unlisted texts for a matter of counting. After two hours the rule leaves only 0.2% of 80 hosts' first turns unlisted (computed). The rest are short documents.
- A slot's moment first came from the sum of its seed and tag, so texts with neighbouring tags moved together. Its test showed that.
