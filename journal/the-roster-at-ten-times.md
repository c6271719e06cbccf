# The roster, witnesses and dead relays among 30,000 hosts

**Problem.** At ten times the peak, an idle gateway fetched 116 MB a day, and one that had been away waited 7 s for its roster. After a power cut, witnesses took 16 s. An entry could name only 512 dead relays.

Figures are of real processes against the scripted crowd of `experiments/scale/stage.py`: 30,000 hosts, 3,000 relays and 10% churn an hour, with a real chain and feed, and no cheats. They ran on three cores of a
crowded 2.1 GHz Xeon. "Before" is `06cc766c` with sorted slots. Its bulletin held 23,000 texts and its committee 151 seats. Afterwards they were 44,000 and 253, which is harder.

## An idle follower's bytes

| MB a day, from one epoch's blocks | Before | Now | The least |
|---|---|---|---|
| Widened texts | 54 | 8 | About 5, at 11 bits each |
| Sealing keys | 25 | 20 | 19 |
| Doors | 11 | 4 | 4 |
| Newcomers, calls and verdicts | 17 | 13 | 6 |
| Heads and certificates | 9 | 9 | 6 |

The first column is scaled from part of an epoch, and the last is computed.

| Change, each on top of the last | A real gateway, over 600 s |
|---|---|
| None | 115.8 |
| zlib on each page. Not built | Its changes would shrink by a third |
| **Changes sorted into columns and byte planes, and then zlib. A widening leaves out its new width** | 59.9 |
| **A widening names its text by rank, in two bytes and not four** | 58.7, and then 54.6 and 54.6 side by side |

The pages alone come to 53.9. In the run of 58.7, tests competed with the crowd, so late pages were probably asked for twice. The crowd renews no listed text, which would add a few MB.

We first stopped at the third row, since part of an epoch with the smaller bulletin had promised 50. A separate Huffman table for each column gained nothing, at 10 KB a page.

Compression is on the wire only. Digests cover plain bytes, since two builds of zlib need not agree. A message may inflate eightfold at most, and to no more than a page or a part, which bounds the work that a forger can cause.

**What is left** is keys and digests. Keys that lasted two hours and not 90 minutes would save 5 MB, and open more to a thief. A gateway that nobody uses [rests](following.md#resting) after an hour anyway.

## A gateway that has been away

**The least that it must fetch is nearly all of it.** After a day of 10% churn, nine nodes in ten are new, so a difference saves little. Fetching one host, or one part of the ring, would tell an entry where the query goes.
Without the bulletin it would treat a listed or blocked text unlike all other gateways. Each node is three random keys and a place, about 118 bytes. With the bulletin that makes 5.1 MB, or 1.7 s from three entries of 8 Mbit/s.

The crowd plays a day as 144 committees in as many blocks. Its entries are still there, and only 3,000 voting keys occur, where churn would bring 10,000.

| Change, each on top of the last | Seconds from its first dial until it is ready | MB |
|---|---|---|
| None | 7.2, 7.1, 7.3, 7.0, 7.1 | 8.5 to 8.7 |
| Deflated parts, from all links at once | 4.5 | 7.2 |
| Parts come while the hand-overs are checked | 3.8, 3.9, 3.7 | The same |
| No second subgroup check of a proven key, and no decoding of the checkpoint that is replaced | 3.5, 3.5, 3.5 | The same |

The first row ran in turn with the last two. A first token came 0.2 s later. A new process needs another 1.4 to 2.3 s before it dials, mostly for imports.

- A link is asked for a part only when it has brought one, so a slow or silent entry holds up three parts, which the others are asked for at the end.
- The first page of hand-overs announces the snapshot. That is only a relay's word, so those parts count as no progress until a certified manifest names them.
- Hand-overs stay with one link only while it brings full pages. Always using the idlest link, as we first wrote, would have let an entry drip one every 2 s.

**What stands in the way.** Those runs came 130 to 230 blocks after a snapshot, and so large a network takes one every 512. On a busier machine it took 3.5 s after 6 blocks, 4.4 after 317 and **5.6 after 503**, so the aim of 4 s is met about half of the time.
The blocks since then come page by page, and each page makes the gateway write its record of 30,000 operators again. It is then short of CPU, and not of bytes.
We meant to write that record only once, but first took one profile, 386 blocks after a snapshot and on a crowded machine. The record had 12% of the time that went on the ledger's messages, and all watchers together 28%.
Applying the blocks had 33%, and the hand-overs 18%. So even telling watchers only after the last page would save about a fifth, where the aim needs 29%, and we did not build it. Snapshots every 256 blocks should save more, but each delays a seat by over 0.2 s.

## Witnesses

A seat asked 16 relays a round, at any size. It now asks a sixteenth of them until half of the peak have answered. Who counts, and how many, is [unchanged](counted-witnesses.md).

The bitmap of hosts that had been heard would have been 4 to 16 KB in each of 187 inquiries a round. It also ended at number 131,072, which such a network passes in two days. Each relay is now told only of its own hosts.

`experiments/scale/outage.py` kills a real seat and a real gateway, and starts them again.

| Change, each on top of the last | Seconds of asking witnesses | From the start until the gateway is ready |
|---|---|---|
| None | 16.4, 16.4 | 37.8, 38.4 |
| Ask in proportion | 9.4, 7.8 | 37.2, 34.8 |
| No jury for each host, one count of hosts for each head, and no index during a replay | 7.7 | 16.6 |
| Ask few while a round is late | 5.7, 5.4, 5.7 | 15.0, 15.6, 15.3 |
| Look a witness up without a draft | **4.7, 4.4** | **14.1, 14.1** |
| With half of the hosts up: before, and now | 32.6, and **5.5** | 57.1, and **15.6** |

The wait for slower hosts is 4 s, and 12,001 signatures take 1.4 s to check. From the third row on, blocks resume at the seat's first vote, 0.9 to 1.9 s after its last inquiry. Before that they did after 1.5 s.

We had expected the round trips to be the limit. It was the seat's CPU: it asked for 35,000 testimonies while the 15,000 that it needed lay unread.

**The larger cost was not the witnesses.** After a halt, a model is refused until a sample of jurors has answered. To say so, `refusal` tried every host, and drew each one's jury. That froze gateways and relays
for 14 s, and would have frozen any seat that a resting gateway asked. At the peak it is about 1.3 s (computed), and may be why [service returned after 15.2 s](large-runs.md) there. `status` did the same at any time, for 11 s. It now draws 1,000 juries at most.

**What stands in the way.** The crowd keeps its sealing keys, but a node that restarts must publish a new one, and a block holds 256 KB. A restarted relay now sends a renewal of about 150 bytes, where it sent its application.
So 3,000 relays take two blocks and not seven (computed). If all 30,000 hosts restart too, they take about 47 blocks, and most have stale keys for the first half minute or more (computed). A host must still apply, since that frees its doors to call it.
The seat also needed 5.5 s to start, and replays up to 512 blocks, where these runs had 110 to 170.

## Dead relays

An entry now names up to a third of the relays, however many that is, and the dead before the slow. A gateway still believes no more.

| Option | Result |
|---|---|
| All the numbers, whenever one changes | 4 KB from each entry with nearly every query, which is as much as a prompt |
| A bitmap over the roster's relays | Not built. Two rosters that are a block apart differ in their places, and numbers are too sparse for one |
| **Only the numbers that have changed** | Chosen. 4 KB once for a link, and then 4 bytes a change |

With a third dead, a real gateway sent 62 of 327 shares to dead middles, and now 0 of 318. The crowd wrote that list. A real entry's is tested on 3,000 scripted links.

## A tester's findings

A tester, a model that wrote none of this, read it and tried it on simulated nodes. It saw a test fail for each of these.

| Find | Fix |
|---|---|
| A forged page of 800 KB took a gateway 3.9 s and 550 MB, since a table is unpacked before it can be checked | A table may be no larger than a page, which is 27 times less. A larger one goes plain |
| A relay packed a page, in 39 ms, before it found that the link couldn't afford it. At 16 requests a second, one stranger's link could take three fifths of a core (computed) | The link pays for the plain bytes first |
| A link whose three requests for parts were dropped was never asked again, while another dripped a part every 1.5 s | One that brings nothing for 2 s owes nothing. A large part that is still arriving counts as something, or a slow downlink would be asked for ever more |
| An entry's list was cut to a third of the relays when it came. A gateway that knew only the founding relays then went on believing few, and one whose roster shrank believed too many | The third is taken at each use. A cell's work now follows its size, where an empty one had 10,000 numbers sorted |

A page that names another parent was unpacked first, and then taken for another branch's, so its sender could repeat it without end. Comparing the parent first would not do, since a page can begin with a head that we have and stray after it.
Nor would closing the link: an honest relay on another branch sends the same, and its link must bring the proof. So a link whose page strayed is not heard until the follower's next request. Of 100 such pages, one is now unpacked.

## Blocks too large to keep

A store keeps a block's effects, so that a restart runs nothing. If they don't fit in a message it keeps the body, and a later release may run that differently. A snapshot followed such a block only if its changes alone were too large.
One condition now decides both. And a relay that was away is sent that snapshot in place of the body, once the next block vouches for it. Until then the body must be sent, since that block may need its vote.

A power cut can fall between the block's write and the snapshot's. The same release then takes the snapshot as it starts, so start a relay once after a cut before you upgrade it.

**Stores that 0.6.0 left** were open until [0.8.0](bugs/a-large-block-of-0-6-stops-a-relay.md). We then thought as follows. They have such a block's changes, but not its writes, and only the old rules can give those. Starting from the block before would help only if another relay had a later snapshot, and then fetching the ledger anew does the same.


These held:

- **Witnesses,** by reading. Who counts, and how many must, is unchanged, and a host that isn't asked still shows a later head when it attends.
- **Odd values in a table,** such as maps for keys, bad text, dates and deep nesting, are a peer's fault or give bytes that the digest refuses.
- **Lists of dead relays** can't be lost or reordered, since both ends forget them with the link.
- **A committee of 151 that an earlier release drew** sits on. If a sixth leave, it grows to 253 in that epoch's order. That epoch then has two chances of one in a million, since its size changed after its seed was known.
  Stored blocks replay by their effects, and draw nothing. One with over 512 KB of effects would be run again under today's rules. The largest in four of the crowd's runs had 255 KB.
- **A club's blocks** cost the same. Four relays, six hosts and an idle gateway, as real processes, made 23 blocks in 45 s in each of three alternating runs.
  Together they took 2.00, 1.93 and 1.89 s of CPU at `06cc766c`, and 1.95, 1.93 and 2.23 s at `f7828068`.
