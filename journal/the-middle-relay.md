# The middle relay

*In part replaced: a middle is drawn afresh for each conversation and host, since [a conversation keeps its routes](keeping-routes.md).*

## The problem

A path was gateway, entry, door, host. A host's five doors are public, so an entry that saw two of them could usually name the host, and
[a tester, a model, did](bugs/one_entry_learns_the_host_and_the_document.md). Listed texts make that worse, because a text's hosts are public too. In a prototype,
an entry named the text, of 160, in 49% of tries after two conversations, and 90% after five. The entry knows the address, so that breaks promise 2.

## The rule

**Middles are drawn first, by a function that is not given the host. Doors give way.** Every path has a middle's layer, at every size. Where relays are
few, the middle finds its own name in it, and acts as the door. So there is one kind of path on the wire, and a club's paths cross two relays as before.

A third relay alone would have left these leaks:

| What an entry could see | Now |
|---|---|
| Some relays never come up as middles: the host's doors, and its operator's | They are in the lot. A middle's operator may therefore read the prompt, and knows an entry |
| It is used less when it is one of the host's doors, as the old pairing had it | The order of entries ignores the host |
| Fewer shares leave when the host has few free doors | As many leave, and two paths share a door if they must |
| It is called on as a door when other doors fail | Never while it is in use, from five relay operators on |
| "Host swamped" or "no host", which it can check against every host by asking itself | The middle seals a fault, in the size of a host's refusal |
| A reply that comes one hop sooner, so that its middle must be a door | From five operators on, any door that is as good is preferred |

`test_what_the_entries_see_does_not_depend_on_the_host` replays one world for four hosts, and compares every cell at the entries: time, ends, kind, size and clear bytes.
That world's links and hosts are all alike. **In a real one, times still hint at a host's speed and distance.** Hiding that means delaying every answer to the slowest host's pace, which we didn't try.
Sizes show whether a turn went back to the same host, and a retry that a first host failed, but not which.

With three relay operators we first meant to use all three on each path. Then either of two relays stops every path, and the second round can't tell which. So under five
operators the middle is the door whenever it can be. That was argued, not run. With four, a relay owner's host has one door besides the entries, so an entry must stand in
when that one is off. `Entries.hides_hosts` is therefore false under five.

## Fresh or sticky

*A conversation now [keeps its routes](keeping-routes.md), to one host only.*

`experiments/routing/middles.py` is a model: 45 of 300 relays collude, and 10,000 users have 20 conversations of four turns.

| Middles | Hosts learned from one path's bytes | Users with any | Hosts learned by timing | Users with any |
|---|---|---|---|---|
| None | 38% | 39% | 39% | 39% |
| One kept for each entry | 6.2% | 6.3% | 28% | 39% |
| **Fresh for each path** | 6.3% | 37% | 29% | 39% |

We expected keeping to win, as it does for entries. It does only against colluders who don't compare times, and who don't cheat. A kept middle must be replaced
when it fails, and an entry can fail each until it gets a friend. That takes seven tries on average, and brings back the first row. Kept middles would also be a
gateway's name at every door. So middles are fresh, and the gateway keeps no score for them: an entry could run up the honest ones'.

## Blame

The entry's own faults come in the clear, and count against it alone. A sealed fault clears the entry, and counts against the door. Silence counts against both. An entry can
no longer call a host absent or crowded. A lying middle can do that on its own path, and can get an honest entry or door blamed, but is drawn once in a few hundred paths at the peak.

## Slow and dead middles

A gateway learns of them from its entries, as it did of doors. Three things changed.

- An entry named a dead relay only after failing to dial it, and only half of them dial. It now names every relay that it has no link to. That also keeps a newcomer out of the lot until the handshake is over.
- It timed one link every 2 to 4 s, so a round of 300 took up to 20 minutes. It now times each about once a minute.
- Two lying entries could have named every honest relay. A list now counts up to a third of the relays.

Relays already kept a link to every other, so the hop needs no new ones: 299 each at the peak, and 2,999 at ten times that. At 32 dials a round, the last of 3,000 came after three minutes.
A round now dials a tenth of the relays, so a pass takes 20 s, and a newcomer is linked to all within two passes (computed).

## Cost

`experiments/routing/paths.py` runs 100 relays, instant hosts and 300 gateways in the simulated world: 9,000 queries a row, over three seeds. Five relays are slow in every row.
Each cell is before, at `cb9e427e`, and after. Times are seconds to the first token.

| Trouble | Three shares: p50 | p99 | Two shares: p50 | p99 | Relays' KB |
|---|---|---|---|---|---|
| None | 0.13, 0.17 | 0.24, 0.35 | 0.14, 0.19 | 0.33, 0.44 | 17, 27 |
| 2% have just crashed | 0.13, 0.17 | 0.28, 0.36 | 0.14, 0.19 | 0.32, 0.52 | 17, 27 |
| 2% have just gone silent | 0.13, 0.17 | 0.30, 0.39 | 0.15, 0.20 | 0.48, 0.63 | 17, 27 |
| 15% lie | 0.14, 0.19 | 0.55, **0.81** | 0.16, 0.22 | 0.83, **1.09** | 18, 30 |

No query failed. We had hoped that the tail would grow by the hop alone. It grows by 0.1 s with no trouble, and by 0.26 s among liars, who are now on 39% of paths and were on 28%.
Three shares for the large requests too gave them a p99 of 0.39, 0.40, 0.43 and 0.89 s, on one seed. That took 37 KB, so we left it.

On real processes, with `hearthnet bench --traffic peak --hosts 30 --relays 20 --embedded 200 --link-delay`, three seeds ran in turn on four busy cores. Every answer was right.

| | Before | After |
|---|---|---|
| Added time, p50, s | 0.40, 0.37, 0.49 | 0.52, 0.47, 0.56 |
| p99, s, of about 980 queries | 2.4, 3.2, 2.2 | 2.5, 2.1, 2.4 |
| Relays' KB a query | 38, 39, 47 | 63, 62, 69 |
| Relays' CPU, ms a query, with the ledger | 31, 31, 31 | 38, 39, 36 |
| Gateways' CPU, ms a query | 19, 20, 21 | 20, 21, 20 |

The median grew by twice the hop. A query pays it again for each host that it tries, but we didn't confirm that this explains it all.

In clubs, a first token took 0.40 s before and after among five people with two relays. Six with four went from 0.40 to 0.18 s, since both shares now leave at once.
Five with three or five relays went from 0.40 to 0.50 s, since their lone entry's two shares each pay the hop.

Among six with four and one relay owner off, the first version lost 1 query in 1,200, where none was lost before. The dead relay was one path's middle and the other's door, in both rounds.
A relay that has failed in both places is now the last choice as a door, and none of the 1,200 is lost.
