# Where a query's CPU went

## Problem

Since 0.4.0, [a gateway's CPU grew by half at 10 queries a second, and the relays' doubled at 100](one-heavy-gateway.md#result). The middle hop explained only part of that.
**Most of the rest is [the beat that each stream now has](bugs/a-hosts-clock-showed-in-its-frames.md).** It closes a leak, so it stays. The one large waste was a gateway's drawing of juries.

## Counts

These are `cProfile`'s calls for each query, in every process of `experiments/heavy.py`'s network. The machine had no instruction counters. Answers have 300 tokens.
Each cell gives 0.4.0 and then `6bf7789d`. The least is for one attempt under today's protocol.

| | 30 a second, 500 tokens | 10 a second, 6,000 tokens | The least |
|---|---|---|---|
| Gateway: all calls | 11,000, 15,800 | 16,900, 22,900 | |
| ... juries drawn | 0.1, **5.5** | 0.1, **9.2** | 1 |
| ... messages received | 26, 29 | 31, 32 | 26 to 28 |
| ... reads of links | 5.8, **10** | 12, **25** | |
| ... signatures checked | 21, 21 | 21, 21 | 21 |
| ... boxes sealed | 4.4, 10 | 4.2, 7.2 | 9 on three paths, 6 on two |
| ... writes to the client | 41, 40 | 41, 41 | 40 |
| ... timers set | 30, 29 | 37, 35 | |
| ... hashes | 17, 16 | 17, 17 | |
| Relays: all calls | 4,000, 6,300 | 8,700, 11,400 | |
| ... messages sent | 72, 88 | 131, 148 | |
| ... writes | 57, **81** | 122, 147 | |
| ... boxes opened | 2.2, 6.7 | 2.1, 4.8 | 6, or 4 |
| Hosts: all calls | 6,200, 6,900 | 13,600, 14,700 | |
| ... signatures made | 21, 21 | 21, 21 | 21 |

The profiler halves the speed, so more frames share a read than would without it.
Among these 12 relays, a third of the short prompts' paths had their middle for a door. So relays passed 63 frames, where 0.4.0's passed 47, and three full hops would make about 72.

**The meter also charges queries with what idle nodes do,** including for the ten seconds in which the last answers end. At 10 a second, 40 of the relays' 148 messages are pings.
At 60 a second, two fifths of the 200 hosts' time went on following the ledger.

## The beat, measured apart

Three networks ran at once on four shared cores, one run each. The middle one is `d4cf52ca` with the beat's origin left at zero in `host/stream.py`. Figures are ms a query.

| | 0.4.0 | With a shared beat | `d4cf52ca` |
|---|---|---|---|
| 10 a second, 6,000 tokens: gateway | 18.0 | 20.4 | 25.4 |
| ... relays, hosts | 18.9, 26.4 | 16.4, 28.8 | 22.3, 32.7 |
| 25 a second, 500 tokens: gateway | 13.6 | 15.9 | 18.3 |
| ... relays, hosts | 8.4, 13.1 | 9.0, 13.8 | 12.6, 17.2 |

So the beat is half to two thirds of a gateway's growth, and nearly all of the relays'. In 0.4.0 every frame of the network left in the same millisecond, and met warm caches.
One machine flatters that: it has one clock and no delays. Across the internet, 0.4.0's frames would have been spread too. We didn't measure by how much.

## What we tried

The machine was busy, so each variant ran as its own gateway beside its control, on one network and at the same time. Repeats then agreed to about 4%. Every answer was right.

| Change, alone | CPU saved | Kept |
|---|---|---|
| Remember a host's jury until the roster changes | 8 and 12% at 6,000 tokens, where more queries weigh 32 spares. 3 and 4% at 500 | Yes |
| Small things: no search of ASCII for Unicode line breaks, no empty buffers touched, one encoding for a frame's tokens, one call to read the clock | 0 to 3% | Yes |
| Write text to the client's socket without waking its task | 0 to 2% | No |
| Set no timer for each frame, which bounds what any cheaper timer could save | 1 to 4% | No |
| Collect no garbage, as a bound | None | No |
| No `range` for a link's small reads and writes | A relay's calls didn't fall. Not timed apart | No |
| A gateway reads its links only every 20 ms | 3 to 9% at 15 a second, and 5 and 7% at 45 | No: it delays first tokens |
| Relays read only every 10 ms. Two networks ran side by side | 21 and 26% of the relays' at 40 a second, though the unchanged hosts' fell 5 and 25% too | No: a first token passes relays six times. Its median rose by 0 and 40 ms |

**We guessed wrong from the profile.** It gave the small things about 7%, and the task's wake-up 4%. As [before](frames-and-wake-ups.md#the-result), whatever runs first pays for the cold caches, and removing it passes the bill on.

A gateway could choose its requests' nonces so that all its streams' frames arrive together. We didn't build that, since hosts could then link one user's queries by their phase.

## Result

The two kept changes took a gateway from 15,800 calls to 11,700, and from 22,900 to 15,900. Beside its control it spent 6 and 8% less at 45 queries a second, and 11 and 16% less at 10 of 6,000 tokens.
As landed, `e9a76fd3` against `bddc11f5`, it spent 14.5 and 14.9 ms for 15.6 and 15.9, and 27.3 for 29.9. Relays and hosts gained nothing that we could measure.

**We didn't run 100 a second on an idle machine, and the 9 ms is probably still missed.** Taking 7% from the last such run gives 9.3 to 10.4.
What is left is spread thin: signatures are 9% of a crowded gateway, boxes 7% and writes to clients 5%, and no other function is over 3%. Fewer frames should save more than any of these, at every role.
Entries now [gather a busy gateway's frames](gathering-frames.md).

## Cost

None in time or availability. The juries take up to 2 MB. A large network's roster changes with every block, so we expect a query there to draw about two juries, and one for each spare that it weighs. The saving will be less than here.
