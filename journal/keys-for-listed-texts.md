# Keys for listed texts, and slots that no wish can win

## The problem

Under [0.5.0's design](listed-texts.md) any host could fetch any listed text, so a document that a class shared was [published](bugs/a-shared-text-was-published.md) (K40).
Members could also [make themselves a text's slots](bugs/members-could-choose-slots.md), and so read its prompts (K42).

## Who gets a text

| Option | Why, or why not |
|---|---|
| List only what users declare or founders reserve | An aged network would be like a new one: p99 of about 2.5 s, not 1.0 |
| Slots fetch ciphertext ahead, and get the key in a prompt | They can't read it into the cache either, so they still miss once. Anyone learns its length, and old names can't check it |
| Only drawn prompts fill a slot | Undrawn users leave no trace, but each slot misses 16 times (computed) |
| **A holder gives the text for a proof of its key, and a slot takes it from its first prompt** | Each slot misses once |

Only the last was built. A text's name is still the first half of its SHA-256, and its key is a hash of the whole of that. A name that was a hash of the key would be as safe, but would void every reservation
that 0.5.0 stored. The proof is a hash of the key and the holder's id, so a host that is asked learns nothing that it could use at another.

A text that a user declares `public` still reaches its slots at once. The entry's flag only tells slots to ask. Any member can set it, so a holder goes by how it got the text itself.

## Who becomes a slot

| Option | Why, or why not |
|---|---|
| Draw every slot from a later epoch's seed | Exact, but a new text or a crowd waits 10 to 20 minutes for its slots |
| Draw from the wish's block | A colluding leader could try blocks until colluders had every slot |
| **The first deal depends on the tag alone. Only a slot widens, by one, and never onto itself** | A member's wish can only lower its own share. The first slots are the counting hosts, which have read the text anyway |

Only members are slots, since free keys can be tried until one wins. Relays keep each model's ring of members in their index, so checking a wish doesn't walk the roster.

## What it costs

`lab routesim --hosts 80 --age 7200`, on seeds 21, 22 and 23. The first six rows include [the new rank of pins](bugs/false-lots-unpin-a-text.md). No query failed.

| | 0.5.0 | Now |
|---|---|---|
| `peak`: p99 added time, s | 0.86, 0.98, 0.96 | 0.82, 1.02, 1.08 |
| Its median | 0.20, 0.20, 0.21 | 0.20, 0.20, 0.21 |
| Seconds of prefill for a query | 0.151, 0.157, 0.161 | 0.161, 0.149, 0.170 |
| Hosts that read a prompt | 1.03, 1.03, 1.04 | 1.03, 1.03, 1.04 |
| `flash`: p99 added time, s | 1.64, 1.85, 1.59 | 1.57, 1.86, 1.59 |
| `peak`: queries that passive colluders read | 17, 13, 17% | 17, 14, 16% |
| ... and colluders who widen (`modest+widen`) | 20, 21, 19% | 17, 17, 17% |

On real processes, `bench --traffic peak --age 7200` with 24 hosts ran once for each, on a machine that was busy with other tests. All 491 answers of each were right. p99 went from 0.77 to 1.13 s,
the median from 0.19 to 0.23 s, and hits from 85 to 82%. One such pair can't separate the change from the noise.

Ageing sends only drawn prompts, so it leaves slots empty that two real hours would have filled. A slot's first prompt waits while the pin is read, and then reports those tokens as cached, so hits are a little overstated.
Where few of many hosts are members, they now get all listed texts' first turns until doors turn those away. We didn't measure that.

## What failed

- We deleted the notice for a lost text, since any prompt now restores it. But the renewal after a notice is what makes a published text's other slots look again, so it came back for those.
- Empty slots at first fetched in clubs too. That [tells an entry's operator](bugs/holders-see-fetches.md) which text a prompt has.
- Filling a slot is a trace, which made [guessing a field](bugs/a-named-wait-shows-a-hit.md#after-050) easier.
