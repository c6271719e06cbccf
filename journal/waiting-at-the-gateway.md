# Waiting at the gateway

*Its rule for how long to wait is replaced by [a queue that waits](a-queue-that-waits.md). The window stands.*

## Problem

In the first release a query that found no room was refused at once, with `x-should-retry: false`. A batch job through
the official client lost half of its documents, and uploaded 14 to 33 times their size while it looked for room. In a
burst of 1,000 queries the gateway sent them all in one turn of its loop, and most then ended up to 0.86 s past their
deadlines.

Each had a rule of its own or none: pacing for a backlog, a ration of long waits in the router, a breaker in the overlay.

## One queue, clocked by acceptance

Every first try and every retry now passes through one queue. A window bounds the queries that are looking for a host or
uploading. A host's acceptance widens it, and a lack of room halves it, as in TCP. One query is admitted in each turn of
the loop. That alone ended the late deadlines: 0 of 1,000 and 0 of 60, on real processes.

A place in the window is given up at acceptance, and not at the first token. On a CPU host a prefill takes tens of
seconds, so a window that waited for tokens would grow far too slowly. That one is reasoned, and not measured.

## How long to wait

We wanted two things that pull apart. A batch job should wait as long as it takes. After an overload, service should be
as before within 15 s, so little may be left in the queue.

The figures are from the model in `tests/gateway/test_queue.py`: 40 streams of 4 s, and deadlines of 180 s. The overload
is five times capacity for 120 s, and then half of it. The batch is 2,000 documents, 200 at a time, with two retries
that obey `Retry-After`, as the official client has by default.

| A waiting query is refused | Last slow query after the overload | Documents lost |
|---|---|---|
| After half of its deadline | 179 s | 0 |
| After 5 s | 10.7 s | 277, in 1,460 refusals |
| After 5 s only while the queue is slow and still growing, and otherwise as in the first row | 10.7 s | 0 |

What tells the two loads apart is that a batch job sends a query only when one ends. Its queue is long, but never passes
its first peak. A job that adds its workers slowly looks like an overload, and then gets the second row.

We also considered serving the newest first, which recovers at once. It starves the oldest documents of a batch, so we
didn't build it.

## What went wrong

- **A fixed pause wasted a fifth of the capacity.** The queue paused for up to 1 s after finding no room, while streams
  came free. The model delivered 82 to 83% at twice and five times capacity. Resuming when any query of the same queue ends
  gave 100%, for 1.7 searches a document.
- **The window didn't grow in a burst.** It grew only while full, and acceptances come in batches, of which only the
  first finds it full. It now grows whenever a query is waiting.
- **A spent budget for retries was reported as overload.** With every host paused, users read `overloaded`. A query that
  waits for the budget now gives the cause that wasted its last upload.
- **Continuing an answer was charged to that budget.** Each follows a success, so they can't multiply, and a crash that
  cut many streams would have held up a busy gateway's new queries. They are free now.
- **Looking for room used up the room for looking.** Doors pass a host only so many quotes a second. In an overload the
  queues' searches used those up, and the router then uploaded blind: 1,834 of 2,175 attempts were declined, which spent
  the budget and kept refusing queries after the overload. The router now takes a rationed quote among full hosts as no
  room, which left 8 of 445 declined in simulation. A least window of one in place of two cut rationed quotes from 457 to 19.
- **Late deadlines came back with denser frames.** Once frames carried token ids, one turn of the loop could read seconds
  of work, and 52 of 60 long answers ended up to 3.3 s late. Handling reads in slices, with the lottery no longer reading
  each cut answer through, left 0.2 to 0.5 s on an overloaded machine, mostly for freeing tokens. Freeing them later gained
  about 0.1 s, and we dropped it for a margin that grows with the deadline.
- **Our first test of a full uplink measured the hosts.** Twenty fast hosts read 30 KB prompts no faster than 5 Mbit/s
  carries them. The traces' causes showed it.

## On real processes

One machine, one run each. The load is half of capacity, then the overload for 40 s, and then half again. Capacity is
computed from the hosts' speeds, the entries' rate or the link's. The last column is the median time to a first token,
before the overload and from 15 s after its end.

| What is full | Capacity, queries a second | Delivered at twice | At five times | Before, after (s) |
|---|---|---|---|---|
| Hosts' prefill | 9.7 | 99% | 100% | 0.8, 0.8 |
| Hosts' streams | 17 | 95% | 97% | 0.03, 0.03 |
| Jurors, for tool calls | 3.1 | 98% | 97% | 2.4, 2.7 to 3.6 |
| The entries' rate for one address | 10 | 108%, with their burst | 100% | 0.01, 0.01 |
| A 2 Mbit/s uplink | 7.1 | 91% | 95% | 1.3, 1.3 |

The queue alone was not enough. With it, but with the release's router and 15 s queues at hosts, 600 documents all
completed and were uploaded at 18 times their size, and tool calls at twice capacity still collapsed. With quotes, 3 s
queues at hosts and held audits read first, 2,000 documents took 1.04 attempts each. That is 2.6 times their size, where
a lone document takes 2.3.
