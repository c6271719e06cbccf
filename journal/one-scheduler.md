# One scheduler above both engines

*Its tree of prefixes is replaced by [one owner of the cache](one-owner-of-the-cache.md).*

## The problem

The queue, tolls and eviction that the release's figures rested on lived in the stand-in. llama.cpp had its own queue, first come
first served, where a 0.08 s query waited 13 s behind a document. Any work on the tail would have described a host that no volunteer runs.

## The interface

| Option | |
|---|---|
| The scheduler drives every step of the model | A GPU step is 5 ms, on another thread. The stand-in would wake for each slice. |
| The scheduler holds keys, and tells the engine what to forget | Two tables to keep in step |
| **It names the one task to read, and holds an opaque state for each block** | The backend slices and decodes as it likes, and frees a block when the last reference goes. Chosen. |

Audits had a tenth of the prefill unit as a second lane. With one lane, a waiting audit is instead put in the queue after nine times
its own length, which gives the same share with no slices.

A running stream has memory of its own in both engines, so its conversation takes no cache until it ends. The release's model of
the hardware allowed the same, but its eviction didn't know.

## Eviction

A block is worth the rate at which it is asked for, times the square of the wait that its loss would leave. Rates come from the
host's own record of pauses and returns. Trimming the ends of many conversations before the whole of one falls out of that, with no
setting. Simulated at the peak, 300 hosts, p99 and median added seconds:

| | p99 | p50 |
|---|---|---|
| By the chance of return alone | 0.69 | 0.15 |
| **With the square, capped at 0.6 s of reading** | **0.64** | 0.17 |
| With no cap | 0.70 | 0.19 |
| With a cap that follows the losses that the host measures (four forms) | 0.66 to 0.69 | 0.18 |

We expected the measured cap to help traffic with long pauses. It gave 1.36 to 1.39 s there, for 1.35, and was dropped. The cap helps
because a query that has lost much goes to a faster host, so losing more costs nothing.

A fault that the simulator showed as waits of 9 s under a quote of 0.5: a job that went ahead of another made that one store its
blocks, which evicted the newcomer's own. A job now takes its blocks when it arrives.

## Fairness among users who can't be told apart

One gateway with three long queries a second took every stream.

| Option | Result |
|---|---|
| The host ends the stream that has run longest | Not built. In an overload of equal long answers, every one is begun and none finished. |
| A heavy gateway leaves a stream free on each host | Not built. By calculation a quarter of light queries' hosts are then full. |
| One bit: a gateway beyond one stream for each host marks its queries as spare | Light users completed, until they had a dozen long answers open themselves. A random scenario then lost 32% of their queries. |
| **A tier that rises with each doubling of what the gateway holds** | 11% of that scenario's were lost. Chosen. |

A query takes a stream only from two tiers up. With one, a batch job whose count wavers would evict its own streams. Tiers are the
gateway's own word, so a modified one is bound only by its entries' rate limit, as before.

Waits for a stream were first quoted from a guess at answers' lengths, and a fifth of such queries then ended late, with a complaint
against an honest host. They are now quoted from the limit, so a host with no free stream mostly just has no room.
