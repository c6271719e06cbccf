# A relay gains 0.8 MB an hour

Status: open

Half of K25, seen in our own 97-minute run. It has no script.

**What we tried.** We ran 4 relays and 14 hosts as real processes for 19 minutes, with ten blocks and one epoch a second and
no queries. That is six hours of blocks and eight days of epochs at the usual pace.

| Block | Forwarder, private MB | Ledger process |
|---|---|---|
| 13 | 11.6 | 11.5 |
| 2,911 | 15.8 | 16.0 |
| 5,829 | 16.3 | 18.2 |
| 8,815 | 16.8 | 18.2 |
| 11,204 | 17.3 | 18.3 |

**The ledger process levels off,** after about as many renewals as its cache of 8,192 checked signatures holds. That was
[our guess](../gateways-short-of-cpu.md), and is now measured.

**The forwarder did not,** at about 0.18 KB a block, which would be 0.3 MB an hour. In a second run, `tracemalloc` showed
three things growing over 130 s: the epochs of the last three minutes, the pipe's buffer, and the cache of 8,192 juries. We
took the first for the leak, until we saw its limit. All three have limits, and the juries' cache, which alone was far from
full, explains about a fifth of the growth. The rest is not in Python's objects. We did not tell fragmentation from a
library's own memory.

**Test.** None shows it. `tests/overlay/test_growth.py` fails if any table without a capacity grows, and it passes.
