# One dead seat delayed the return from a pause by 10 s

Status: fixed

It has no script. We found it in [the runs on 480 to 640 hosts](large-runs-were-not-repeated.md). It came with the fix for [relays that wake after a recovery](returning_relays_keep_a_second_ledger.md).

**How it showed.** Half of 48 relays were paused for 35 s. The last gateway served again 16.0 s after they woke, where 15 are allowed and 0.3.0 took 11.4.

**Wrong guesses.** A simulation of the same pause had both releases back in 5 to 7 s, so we blamed the machine's CPU, and then the gateways' dialling. Both were wrong, or at least not the difference.
On real processes the relays' logs showed no block for 12 s. The simulation had no dead seat, and a large network always has one. With one, it took 13.3 to 13.9 s, and 0.3.0 2.3 to 4.4.

**Cause.** A seat that wakes waits up to 10 s to hear of a recovery, and only an answer from every seat cut that short.

**Fix.** After 5 s it is enough that over a sixth of the seats answer that they never lost touch. That is more than collude, and an honest seat that could reach a recovery's survivors has followed it.
The simulation is back in 8.7 to 8.9 s. On 480 real hosts [the return was still late](large-runs-were-not-repeated.md#480-hosts-again-after-those-fixes), at 15.1 and 17.6 s, and [this wait is most of the reason](large-runs-were-not-repeated.md#the-trace).

| Option | Why not |
|---|---|
| No wait once such seats answer | They may have been cut off from the survivors too, and links take 3 s to dial. A test forks without the 5 s |
| A shorter wait for all | Where every seat that answers has just woken, nothing else guards against a second ledger |
| Not to wait for seats that were dead before the pause | One of them may be the relay that the founders recovered with |

**Cost.** If over a sixth of the seats stayed up but apart from a recovery's survivors, the waking seats have 5 s to reach those, not 10. If nearly all seats were paused and one is dead, the return still takes about 13 s.

**Tests.** `tests/ledger/test_waking.py`. The first failed before the fix. Each of the rule's three conditions was taken out in turn, and one of the others failed.
