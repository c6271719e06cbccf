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

## What failed

- The prototype gave a new text more slots if its sightings were close together. `bench --age` replays them seconds apart, so every text would have begun wide. Only turns after the third count now.
- A body was cut at a multiple of 512 bytes, even within a character. Its copy then had another hash, so many texts in other scripts could not have been handed on.
- A host didn't repeat a wish for a tag within 30 s, which swallowed the notice for a text that it had just listed.
- Each review offered every text to the engine again, so junk that never fits was tokenized every 20 s for a day. The pauses now double.
