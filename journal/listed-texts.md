*Its second deal and its measure of demand are [replaced](slots-by-load.md).*

# Listed texts

## The problem

At the peak, 0.4.0's p99 added time was 2.5 s on 80 simulated hosts, with 52% of tokens hit. Two thirds of the slowest queries waited for a popular system prompt or document to be read again,
because [only drawn prompts](sharing-by-lot.md) could save a host any time. That rule didn't even hide hits from a stranger on a real engine.

## The design

A text is **listed** once three gateways that drew the lot have sent it, or its sender declares it public. Its slots pin it, and every matching prompt gets the whole hit. Nothing else is shared.
[The manual](../docs/cache.md) has the rules. A tester, a model, attacked a prototype first, and each of these answers something that it found:

| In the prototype | Now |
|---|---|
| `public` published a user's paste | It covers only tools and system messages. We added: not after a schema, which would go with them |
| A drawn user who restarted twice listed their own prompt, with its `seed` | A tag counts a gateway once, and a copy has no settings |
| Members pinned guesses under made-up tags | A prompt names only the texts under its own tags |
| Fresh hosts were least loaded, and won 59% of new slots | A plain lot |
| A host of another model dealt an entry again by widening it | An entry names its model, and widening deals nothing |
| 160 declared texts filled every pin | Pins give way by drawn uses |
| A variant that was listed first kept the true text out | Notice, the founders' vote, and a cap on each member's entries |

## Choices

**Slots are worked out from a seed.** The prototype stored their hosts' numbers. That needs a draw from the roster in each block, a transaction for each host that leaves, and a second copy of the limit on uninvited hosts.
With a seed, each host must look through the bulletin for its duties instead. It takes 256 entries a second, so an heir finds a text within 24 s among 3,000 hosts, and 4 minutes among 30,000 (computed).
Members can also see which further slots would be theirs, as in 0.4.0.

**Two deals.** A leader knows all the randomness that its block has, and a flash crowd can't wait for more. So the first deal uses the epoch's seed, and the lasting one the seed of two epochs later.
One epoch would not do, since a small committee has revealed its next seed early. Each text therefore moves once, and is read again.

**Slots ask, and are not given.** The prototype's slots pushed the text to their neighbours, which missed a slot that restarted, and let a stranger multiply copies. The counting hosts keep a copy too.
If a sixth of the hosts vanish, 1 text in 36 loses both its slots, but only 1 in 1,300 all four holders (computed).

**Notice.** A dated system prompt would block its successor for a day, and a lost text would mislead for as long. A life of an hour would cure both, with 24 times the renewals.
Notice shortens the life only of a doubted entry. That entry keeps its seed, or members could deal it again. The price is a stranger's guess each hour, and not each day.

**A tag of one byte,** which differs for each text and host. Collisions only undercount. With one tag for a whole prompt, three documents after one system prompt would have been three gateways.

**The gateway names the texts.** It has found them for routing, so hosts and jurors need not outline the fifteen prompts in sixteen that don't count.

## Figures

`lab routesim --hosts 80` at `1fe0706c`, before any tuning, on seeds from 21. Aged is `--age 7200`. None of these ran on real processes.

| | p99 added time for each seed, s | Median, s | Hits |
|---|---|---|---|
| Aged, two gateways list a text | 0.94, 0.94, 1.10 | 0.24 | 86% |
| Aged, **three** | 1.01, 0.97, 1.02 | 0.24 | 86% |
| New, two | 2.29, 2.68, 1.82 | 0.34 | 62% |
| New, **three** | 2.58, 2.60, 1.99 | 0.38 | 59% |
| Aged, with 10% churn an hour | 1.00, 0.93 | 0.23 | 86% |
| Aged, the minute after a sixth of the hosts crash | 1.79, 2.00 | 0.26 | 82% |
| Aged, `--traffic flash` | 1.81, 1.46 | 0.26 | 82% |

Three gateways cost an aged network nothing that these seeds show. They publish 2% of the texts that ten people share, where two publish 13% (computed). So we took three.
The busiest host had 2.2 to 2.9 times the mean load in the aged runs, and the aim is under 2.

On `smollm2-135m`, with five hosts as real processes, a second gateway hit 896 of 923 tokens of a text that the first had declared. Four tokens took 0.3 to 0.4 s, against 4.1 s with `private` (one run).

| `lab privacy guessing`, 30 candidates and five conversations: the stranger | Finds (300 trials) |
|---|---|
| Primes the counting host, and reads the bulletin. Only drawn users are found | 0.3%, and 3.7% before [a fix](bugs/one-sighting-tested-every-guess.md) |
| Follows the user there, after one conversation | 0.3% |
| Lists guesses, and is told each hit | 2.0% |
| Declares them instead | 3.0% |
| Lists others in the hours between the conversations | 10.3% |

Its other nine attacks found nothing in 400 trials each. The tester, told each hit, had found 70% under 0.4.0.

## What it costs

An entry or its renewal is 70 bytes, and a widening 16. These are computed, for the peak's two texts a host:

| | 3,000 hosts | 30,000 |
|---|---|---|
| The bulletin, which the cap keeps to about 4.6 MB | 0.4 MB | 4.2 MB |
| To each follower, a day | 2.5 MB | 25 MB |
| More, if 15% of members spend their whole allowance | 18 MB | 180 MB |
| At most, if strangers have every member spend it | 120 MB | 1.2 GB |

Among 30,000 members, each may sponsor two entries and list only while it has none. That holds only half or so of those 60,000 texts.
An epoch's last block walks the bulletin, in 1.3 ms for 6,000 entries and 15 ms at the cap. Listing refuses no query. While the ledger halts, nothing is listed or widened.

## What failed

- The prototype gave a new text more slots if its sightings were close together. `bench --age` replays them seconds apart, so every text would have begun wide. Only turns after the third count now.
- A body was cut at a multiple of 512 bytes, even within a character. Its copy then had another hash, so many texts in other scripts could not have been handed on.
- A host didn't repeat a wish for a tag within 30 s, which swallowed the notice for a text that it had just listed.
- Each review offered every text to the engine again, so junk that never fits was tokenized every 20 s for a day. The pauses now double.
