# Overloaded relays

*Its breaker is replaced by [a budget for retries](the-asking-side.md), and its shedding by [that of relays short of CPU](relays-short-of-cpu.md).*

*The code, scripts and commands named here are those of commit `707f28b`.*

## Problem

To measure a relay core, we put all seven relays of a network in one process and offered it more than it could
carry. It didn't slow down. It collapsed: under 10% of queries completed, and the rest were refused after 5 to
10 s with "no committee majority". Votes waited in the same loop as shares, blocks stopped, leases ran out, and
every gateway then retried.

Hosts had had a way to say "busy" from the start. We had assumed that the limit for each address was enough for
relays. It bounds one user, and not their sum.

## Shedding at the entry

| Sign of overload | Fault |
|---|---|
| A fixed number of circuits or shares a second | Right for one machine only |
| One long turn of the event loop | Frames come in bursts on the beat, so a relay at a third of its capacity would shed |
| No short turn for a while, as in CoDel | Slow to start, by that while |

We built the third. It times turns only while shares arrive, so an idle relay has no timer. Entries shed first,
since a share refused there has cost least.

At 1,140 queries a second offered to one core, three alternating runs completed:

| | Completed, of 17,138 | Median time to a refusal |
|---|---|---|
| Before (`5e74d3d`) | 1,433, 4, 120 | 5.3 to 7.0 s |
| Shedding after 0.5 s (`af0100f`) | 3,099, 3,040, 2,959 | 0.17 to 0.19 s |

At 0.5 s, with turns under 20 ms counted as short, a relay on a machine with a load average of 100 shed half of
a light load, because being descheduled looks the same as being busy. The limits are now 1 s and 50 ms.

## Retries

The first run of the whole peak had 300 relays on four 8-core machines, which was too few, and 14% completed.
Entries saw 35,000 shares a second where 9,000 were due. Doors without a lease turned shares back, the exchange
tried its other doors, the query tried other hosts, and each audit case asked again after 50 ms.

Each of those loops was reasonable alone, and bounding each would have been three rules. One breaker under all
of them rests a client after three exchanges in a row that relays turned back. Its first version let every
waiting query through after a rest, and still sent 3.4 shares a query to dead doors. It now lets one through.
The next run of the peak also had twice the relay cores and a lower audit rate, so it doesn't show the
breaker's effect alone. A simulated test does.

## What one core carries, and twice that

    python experiments/relay_core.py --warmup 35 --seconds 15 --seed 803 RATE

This pins all seven relays to one core, and with `--slowdown 3` leaves them a third of it. The four rates ran side by
side on a 32-core machine, three times for each commit in turn. The figures are answers a second.

| Rate | `f99580d` | `9871b36` | Shares an answer | Time to a refusal, p50 and p90 |
|---|---|---|---|---|
| 450 | 340, 371, 371 | 444, 440, 428 (97, 100 and 99.9% of those sent) | 4.8 | |
| 620 | No result in 100 s; 318; no result | 433, 524, 477 | 5.2 to 5.5 | 0.2 to 0.3 s, 0.9 to 1.7 s |
| 160, on a third | 109, 124, 148 | 141, 158, 162 | 3.7 | |
| 330, on a third | 88, 97, 112 | 124, 139, 98 | 5.7 to 5.9 | 0.2 s, 1.0 to 1.4 s |

A core so carries about 440, short of 600. The interpreter is 40% of it, the kernel 25%, and opening onions 12%. At
twice its capacity it completed 88, 88 and 60% of what it had carried, short of 90%. The comparison is a little harsh,
because the larger network asks more hosts for each query even when it is not overloaded.

The core stays fully busy, so the loss is wasted work: about a fifth more shares for each answer. Our guess is queries
that one host declines and that are then refused on their way to the next, and shares sent again because a reply was
slow. An entry can't tell a second attempt from a first, by design. A gateway could wait out a refusal once it has spent
an attempt. We did not try that.

One change came of this. After each refusal the entry used to let a whole second of work queue up again. For 10 s it now
refuses at 0.2 s, as CoDel does on a relapse (`3b4b4bb`). In single runs of a first form (0.15 s, for 5 s), side by side at
twice capacity or more, that halved the p90 of a refusal, from 2.1 to 1.0 s. What was carried went from 100 to 123 a second
with 7 relays, and from 52 to 46 with 30. Only a full second's strain renews the 10 s, or the bursts on the beat would
keep a busy relay refusing for ever.

## A gateway's own queue

A gateway that woke from a pause gave 988 waiting requests a fresh deadline each. uvloop accepts one connection
for each turn of the loop, so under load the queue sat unseen in the kernel. Connections are now accepted in
batches, and a deadline counts from when the kernel got the request.
