# Relays that are short of CPU let their ledger halt

Status: partly fixed

**Script:** `starved_relays_starve_their_ledger` (K18). Found by an independent tester, a model, whose part was checking a
record against every promise.

**How it shows.** Thirty relays share a fifth of a core for 60 s, under 25 queries a second. They make 2 blocks of 30, and
two thirds of the queries are refused as `no_committee_majority`, with every relay up. No answer is wrong and no verdict is
lost.

**What we tried.** The tester's suggestion: a relay turns new prompts away as its lease runs down, if its ledger process has
answered a recent ping over 0.2 s late. "Early" sheds from a fifth of the lease to two fifths, and "late" from two fifths to
three. Each row is one run of 1,625 queries, on a crowded machine.

| Share of a core | Ledger's niceness | Shedding | Blocks | Complete | `overloaded` | `no_committee_majority` |
|---|---|---|---|---|---|---|
| 0.2 | 5 | None, as it is | 2 | 533 | 0 | 1,083 |
| 0.2 | 0 | None | 2 | 640 | 0 | 923 |
| 0.2 | 5 | Early | 6 | 255 | 1,299 | 71 |
| 0.2 | 0 | Late | 5 | 436 | 725 | 464 |
| 0.2 | 0 | Early | 9 | 285 | 1,340 | 0 |
| 0.35 | 5 | None, as it is | 10 | 1,625 | 0 | 0 |
| 0.35 | 0 | None | 9 | 1,625 | 0 | 0 |
| 0.35 | 0 | Early | 14 | 440 | 1,185 | 0 |

The fifth row passes the script, and we took it out again. The last row is why: with a little more CPU it refuses 73% of
queries that all complete today. Blocks come every six seconds in both cases, so the lease's age doesn't tell a network that
will cope from one that won't until it is too late to shed.

**Cause.** We had guessed, with the tester, that users' load was the cause. It is only part. With one query a second, which
passed on the tester's machine, leases lapsed here too: 0.3.0 made no block in two runs, and this release one to three. The
idle ledger alone needs about that fifth of a core, and no shedding gives it more. A cheaper block is the fix that is left
to try, as [relays short of CPU](../relays-short-of-cpu.md#what-remains) found before.

**A second attempt: priority, and fewer messages.** Counting a starved run's messages showed 3,300 repeated votes to nullify, and
slow heartbeats had switched on votes to every seat. So we guessed at a collapse that the ledger brings on itself, and built four
changes. Each cell lists its runs, at a fifth of a core, on a machine with a load of 15 to 60.

| Change | Blocks of 30 | `no_committee_majority`, of 1,625 |
|---|---|---|
| None | 0, 2, 2, 5 | 1,100, 651, 824, 262 |
| The ledger's niceness 0 | 1 | 1,084 |
| ... and the forwarder's 10 | 1 | 1,052 |
| Timeouts that stay long from height to height, and votes only to the leader | 2 | 1,021 |
| ... with both nicenesses | 2 | 985 |
| Votes to nullify repeated every 8 s, not every second | 2 | 1,051 |
| ... with the long timeouts | 3 | 618 |
| ... and the ledger's niceness 0 | 3, 2, 3 | 209, 1,076, 914 |

The first run of the last row looked like a cure, and its repeats did not. No change stands out from the spread of the first row, so none
was kept. Raising the ledger over the forwarder probably can't help, since every vote passes through two forwarders.

**Fix.** [The ledger's lane](../the-ledgers-lane.md), at the forwarder's niceness. In one run of the script no query was refused as `no_committee_majority`, and there were 10 blocks of 30.

**What remains.** Blocks are still slow there, and only 339 queries of 1,625 completed, fewer than before. Most were refused as `overloaded`.
Ten relays on the same fifth of a core keep their pace, and complete every query.

We guessed that the throttle was to blame, and probes that wait for a CPU do pass for a queue: at 0.35 of a core, two of ten relays cut their limits. But a tester, a model, ran the script
with its cuts and without, once each on a very crowded machine. With them 357 queries completed, and without them 268. Both runs had about 1,090 `overloaded`.
Leases lapsed in both, with 27 and 24 `no_committee_majority`, so the script still failed.
Since [slow seats send less](../the-ledgers-lane.md#slow-seats), it has passed three runs of three, with 8 to 10 blocks and 156 to 233 queries complete.

[A profile](../relays-short-of-cpu.md#what-a-block-costs-a-seat) found no safe saving that reaches the pace.

Later shedding and a quicker turn for forwarders [didn't cure it](../gathering-frames.md#relays-on-a-fifth-of-a-core).

**Test.** `test_relays_that_are_short_of_cpu_keep_their_leases_under_a_heavy_load` in `tests/relay/test_starved_ledger.py` models the two processes' shares of the CPU
in simulated time, and has a twin under a light load. `test_relays_that_are_short_of_cpu_keep_the_pace_of_blocks` is expected to fail.
The heavy load passes only because the niceness is equal. With the model's former slowdown of 4 it fails on seeds 1 to 3, lane and all.

**The twin's model was wrong.** It passed on its own seed, and failed on five of seeds 1 to 6 in 0.4.0 too. A tester, a model, traced it. The model looked at the
forwarder once, as each ledger message began, and charged 0.4 s in place of 0.1 s if it was busy. Frames also come every 0.4 s. So a message that
began during a frame was followed by others that did: 17 in a row, beside a forwarder that was busy 4% of the time. With a slowdown of 3.7, or the
harsher 4.3, in place of 4, all six seeds pass. The model now charges what the forwarder really took. It keeps its leases at 1, 5 and 15 queries a
second on all six seeds, and still loses them at 60.

The faulty model did show how a backlog of a few seconds feeds itself. Followers whose leases lapse send nonces, and each becomes an offer to ever more leaders: 314
in 6 s, where a sound ledger had none. Slowing any one of the repeated votes, offers, polls or views cured at most one seed of six. All together cured six, and not the heavy load,
so none was kept.

They complete about one query in eight, which is far fewer than under 0.4.0.

What is open here is K59 of the list for 0.5.0. No further fix has been built since.

**After the fixes since 0.5.0.** The script failed twice on crowded cores, so we ran it in turn with 0.5.0 on a quiet 32-core machine. It fails two runs of three on each.
Of 1,625 queries, 0.5.0 refused 28, 0 and 338 as `no_committee_majority`, and `f76fd1db` 0, 16 and 17. They completed 152, 70 and 473, against 108, 168 and 179.
