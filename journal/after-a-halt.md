# The blocks after a halt

**Problem.** Service must return within 15 s of an outage, and [took longer among 480 hosts](bugs/large-runs-were-not-repeated.md#the-trace). Most of that is the wait for word of a recovery,
which promise 3 needs. So we traced the rest. The first block after a halt gives no one a lease, since its date jumps, and it calls the jurors. Nonces and answers then waited 2 s for the next.

**Design.** A new network's first twelve blocks came four times as fast, since everyone waits for them. Now so do the twelve after any halt of over a lease.
A called host loses no time by that, since calls are timed by blocks' dates.

**Measured** with `experiments/waking.py`: simulated seconds until every gateway serves, as the median and the worst of 20 seeds.

| | 10 relays | 10, held up 3 s more | 20, held up 3 s more |
|---|---|---|---|
| Before | 8.7, 9.7 | 11.8, 12.8 | 11.8, 13.7 |
| **Quick blocks after a halt** | 7.2, 8.2 | 10.3, 11.3 | 10.3, 12.2 |
| ... and no leader holds back for a view that a third have nullified, not kept | 7.2, 8.2 | 10.3, 11.3 | 10.3, 11.5 |

The last row moved no median, and is one more rule in consensus. Calling the roll at the instant of waking would gain more where seats are held up, and was not built:
they would ask for less than 5 s, which [has kept a second ledger](bugs/large-runs-were-not-repeated.md#the-trace).

**Cost.** Nine more blocks, while all nodes are catching up. Simulated work takes no CPU, and the run of 480 hosts was not repeated for this change.
