# Fewer frames, played out at the gateway

*Its pace of frames is replaced by that of [frames on one path](frames-on-one-path.md).*

*The code, scripts and commands named here are those of commit `707f28b`.*

## Problem

The [baseline](baseline.md) spent 42.6 ms of CPU a query against a target of 10. Run warm in one process, with
no sockets, the same nodes took about half of that, so the rest was not Python's work.

A bare uvloop echo of one 540-byte message showed where it went, on an AMD EPYC virtual machine:

| Messages a second | CPU for each |
|---|---|
| 50 | 197 µs |
| 500 | 98 µs |
| 5,000 | 37 µs |
| 500, sleeping 10 ms between polls | 70 µs |
| 500, sleeping 30 ms | 40 µs |

A wake-up with cold caches costs more than a signature check (53 µs). We had guessed 30 to 44 µs. A 300-token
answer on a 200 ms tick is 44 cells, each waking a host, a door, an entry and a gateway. That alone is 17 to
35 ms. No tuning of the code inside the wake-up, native or not, could get near the target.

## Options

| Option | Saves | Costs |
|---|---|---|
| Relays nap between polls | Up to 60% of relays' wake-up cost | Up to 30 ms at each of four hops of a first token. Not built. |
| A longer tick | Nearly in proportion | Text comes in lumps, and a lost path stalls it for seconds |
| Frames every fourth tick, and the gateway plays the text out each tick | 17 cells and 13 signatures in place of 44 and 39 | Mid-answer text runs about a second behind the host |

A reader takes 5 tokens a second and the host makes 40, so a second's lag in the middle is not felt. The first
token and the end are not delayed at all. We built the third, and later [spaced them further](#spacing-the-frames).
`--set frame_ticks=1` is the old behaviour.

The playout needs no schedule: each tick shows a quarter of what is waiting. That thins out smoothly when a
frame is lost, so a dead path now causes no visible stall. Frames start 1, 1 and 2 ticks apart, because the
buffer is empty at first, and a lost frame would otherwise stall the text for over two ticks.

Timed alternately on an idle 32-core machine with the baseline's command, CPU in ms a query:

| | Gateway | Relays | Host | Total | p99 added time |
|---|---|---|---|---|---|
| Baseline | 18.8, 17.4, 17.2 | 15.1, 14.8, 14.4 | 10.4, 10.4, 10.1 | 44.3, 42.6, 41.6 | 1.79, 1.87, 1.88 s |
| `3cd5aba` | 9.3, 9.2, 8.9 | 7.7, 7.6, 7.4 | 7.1, 7.0, 6.7 | 24.1, 23.8, 22.9 | 2.00, 1.84, 2.02 s |

The longest pause in an answer rose from 0.22 to 0.25 s at p99. Two of the three p99 times were worse. We did
not find out whether that is the shared beat's bursts or noise.

## Smaller steps

- All ticks fall on multiples of the wall clock, so a node's streams share a wake-up, and relays get their
  frames in bursts, which the table above says are cheaper. Its effect was not measured apart.
  Hosts [no longer do this](bugs/a-hosts-clock-showed-in-its-frames.md).
- A timer that checked each exchange for silence fired 4.5 times a query to find all well. It is now set anew
  by each frame, and fires only on silence.
- We assumed that uvloop joins the writes of one loop turn. A profile showed a system call for each. Joining
  them ourselves raised what a saturated relay core completes by 40% (3,407, 3,562 and 3,695 queries against
  4,811, 4,978 and 5,314, `023f826` against the change of `7fcd4f8`).
- A gateway that checked a BLS certificate every 8 s would have cost 7 ms a query over 40,000 users. It now
  checks when it needs the roster ([following-the-ledger.md](following-the-ledger.md)).

## The second round

We counted wake-ups and CPU by cause at `f99580d`, on 150 hosts, 30 relays and 10 gateways. The counting adds a fifth.

| For each query | Wake-ups | ms |
|---|---|---|
| Gateway: HTTP, routing and the first shares | 0.9 | 3.2 |
| Gateway: frames, and the shares of later attempts | 3.3 | 6.1 |
| Gateway: 39 chunks to its client | 0.3 | 1.5 |
| Relays: 4.7 shares, as entry and as door | 8.5 | 3.8 |
| Relays: 31 first and middle frames | 11.3 | 2.7 |
| Relays: 9.3 declines and last frames | 8.4 | 1.7 |
| Relays: 40 writes | | 2.2 |
| Relays: the ledger | 0.9 | 1.7 |
| Host: shares, and the first and last frames (with 1.1 ms of model) | 4.1 | 4.7 |
| Host: middle frames | 3.5 | 2.1 |
| Host: 16 writes, the ledger and idle timers | 2.1 | 2.1 |

We had blamed the middle frames, but they arrive in bursts and share their wake-ups. The dear cells are those that
can't wait: shares, declines and first tokens. The kernel is only 13 to 24% of a role's time. The rest is ordinary code
on cold caches: encrypting one frame takes 48 µs after a sleep, and 1.2 µs in a loop.

| Tried | Result | Kept |
|---|---|---|
| Frames up to eight ticks apart (`b715fe5`) | 8.5 middle frames for 11.3, but no fewer wake-ups at relays | Yes |
| A long answer's last frame on the next tick (`d2bfe27`) | 4 fewer wake-ups at relays and 1 at the gateway, about 1 ms. The end comes 0.1 s later. Links of unequal delay must spread that burst, and we did not measure it with them. | Yes |
| [Sealed boxes in place of HPKE](sealing-each-share.md#sealed-boxes-after-all) | Some tenths of a ms | Yes |
| Timing a relay's turns ten times a second, and not at each share | 9 fewer callbacks, 0.2 ms | Yes |
| One flush for all links, and fewer looks at the backlog (`7c9f4c2`) | About 4% of a busy relay. The second alone did nothing for a quiet one. | Yes |
| Inlining the link and the forwarder by hand as well | 11% of a busy relay in all, for logic written twice | No |
| Huge pages for each node's heap (`MADV_COLLAPSE`) | 25.8 ms against 25.3 | No |
| No wide probe for a new prefix (`widest_share=0.02`, 300 simulated hosts) | 1.21 attempts for 1.31. In a flash crowd one host is asked 44 times as often as the mean, for 2.8, and p99 rises from 1.19 to 1.41 s. | No |
| Two shares at first, or relays that nap | Not built. Both delay the first token. | No |
| A native relay | Not built. Python and its glue are 60% of a relay, so it might save 4 ms, but an install would need a compiler or a second copy of the logic. | No |

### Spacing the frames

A fixed schedule of 1, 1, 2, 4 and 8 ticks stalled a slow model's text for over 2 s when a frame was lost, and the old
schedule for over 1 s. So the host now repeats the gateway's arithmetic, and doubles the gap only when enough must be
waiting there. This is from a model of one answer with the real playout, 1,000 answers a cell, and one path dead from the
first token:

| Tokens a second | Old: frames, longest stall, share over two ticks | Now |
|---|---|---|
| 10 | 39, 1.54 s, 100% | 80, 0.58 s, 26% |
| 20 | 21, 0.76 s, 50% | 23, 0.56 s, 15% |
| 40 | 11, 0.73 s, 12% | 8, 0.53 s, 8% |
| 100 | 6, 0.69 s, 6% | 4, 0.70 s, 14% |

The stalls that remain come while frames are a tick or two apart and little is waiting. At 10 tokens a second the playout
keeps running dry, so the host overestimates it, and one loss costs three ticks even with no jitter. When the path dies at a random
time, 0.2% of answers at 40 tokens a second stall for over two ticks, as before. The price is that an answer of 300
tokens now ends with a lump of 76, where it was 45, and that a slow model sends more frames.

### The result

Timed alternately on an idle 32-core machine with the command in [performance.md](../docs/performance.md), in ms a query:

| Seed | Before | After |
|---|---|---|
| 801 | `f99580d`: 31.8 (disturbed), 22.8, 26.0 | `cad9d96`: 22.9, 22.4, 24.5 |
| 804 | `baseline`: 39.6, 43.1, 39.3 | `77924b3`: 23.2, 23.4, 21.9 |

The first row's gain is inside its noise. Divided by each run's model CPU, which is fixed work, it is 10%. Against the
baseline the share went only from 0.61 to 0.58. We had added up our estimates to over 20%. The likely reason is that the
first piece of work after a wake-up pays for the cold caches, so removing one piece makes the next dearer.

## What is left

A query still sends 1.3 to 1.5 attempts, each with six boxes and 18 wake-ups that can't wait. The gateway still writes 38
chunks to its client. Sealing, frame signatures and BLS checks are in native libraries already. We see no way to 10 ms
in Python on this kind of machine that keeps three paths and text every 200 ms.
