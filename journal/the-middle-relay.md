# The middle relay

## The problem

A path was gateway, entry, door, host. A host's five doors are public, so an entry that saw two of them could usually name the host, and
[a tester did](bugs/one_entry_learns_the_host_and_the_document.md). Listed texts make that worse, because a text's hosts are public too. In a prototype,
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
