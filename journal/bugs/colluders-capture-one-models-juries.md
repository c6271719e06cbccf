# Colluders could capture one model's juries

Status: fixed

[One pool](../one-pool.md) now judges every model, and `test_colluders_who_gather_for_one_model_keep_no_cheat_listed` passes. The rest of this page tells of commit `25a1af8b`.

This is K17, with K16. The threat model of 0.5.0 listed both, and the first as untested.

**How it showed.** A model that over a quarter of members lack is judged by a pool of its own, and colluders can [keep only the guests that it draws](colluders-fill-one-models-pool.md).
With 30 of 200 in one of ten pools, they dropped honest hosts for good, and unseated the jurors who failed their forgery. Nine of the lab's liars, among 60 whole nodes with four models, had an honest host dropped within 20 s.

**Cause.** A held answer's lead allowed for such colluders, and a jury's thresholds didn't. Even with one model, the bar for a drop rose only once fewer than usual were present, and usual can be two thirds of the peak.

**Fix.** Juries make the lead's allowance. A drop or an unseating takes more jurors than colluders draw in 1 jury in 100 billion. A suspension by no more than they draw in over 1 in 25,000 lengthens no later one (K16).
These are computed for one jury of 45, with colluders at 15% of the peak who spare their own cheats.

| Network | Colluders could drop a host | The bar now | They reach it | The honest reach the bar: before, now |
|---|---|---|---|---|
| 3,000, one model | 4 in 10¹² | 27 | 4 in 10¹² | 100%, 100% |
| The same, with 2,000 present and usual | 5 in 10⁸ | 32 | 3 in 10¹² | 99.8%, 89% |
| 1,000, four models, by lot | 3 in 10¹⁶ | 34 | Under that | 100%, 98% |
| 200, four models, gathered | 1 in 30,000 | 31 | Never | 45%, 2% |
| 1,000, four models, gathered | 1 in 170 | 40 | 2 in 10¹² | 48%, almost never |
| 1,000, eight models, gathered | 48% | 45 | 1 in 10¹² | 0.5%, never |

**Cost.** The last column: a jury that can't reach the bar only suspends a cheat. Where colluders could have done that alone, as on a deep night, its term doesn't double.
Founders who chose a small `jury_size` may need all of its jurors for a drop, and keep that jury's odds.

## Held answers

The lead takes a pool to have at least the honest members that a lot gives it 999 times in 1,000. `experiments/audits/long_conversations.py gathered` averages over that luck, for conversations of three draws.
Colluders see the pool first, and then bring in whichever of seven numbers suits them best.

| Present, of the peak | Models | A step is forged, one in |
|---|---|---|
| 200 of 200 | 3 | 71,300 |
| 200 of 200 | 4 | 64,000 |
| 400 of 400 | 4 | 56,900 |
| 240 of 400 | 4 | 35,100 |
| 1,000 of 1,000 | 4 | 54,700 |

### An outage of one pool

That guess took the absent to be a lot. But pools are public, and if only one pool's honest jurors are away, gathered colluders look like its usual share. On the real ledger and pass rule, with four models and about 60% of a pool's
honest jurors away, they passed every forgery among 200 members, two in three among 400, and half among 1,000.

**Fix.** The absent keep their seats. So whatever a pool has of them beyond its share is added to the guess at its colluders. The odds in those three runs are now 1 in 425,000, 195,000 and 56,800.
In 12 networks, with up to 80% away, the worst was 1 in 42,000, or held answers were refused at once.

We built two stricter rules too. The table has nights on which the absent are a lot, with four models. Each cell has the fewest passes that release an answer, and how many of 300 honest answers silent colluders withheld.

| Present | Before | **The surplus of absentees** | Every seat beyond the pool's fewest honest ones | All colluders, always |
|---|---|---|---|---|
| 400 of 400 | 18, none | 18, none | 18, none | 30, none |
| 240 of 400 | 23, none | 31, none | 40, all | 60, all |
| 200 of 400 | 26, none | 29, none | 42, all | Refused |
| 172 of 400 | 26, all | 40, all | Refused | Refused |
| 1,000 of 1,000 | 15, none | 15, none | 15, none | 42, none |
| 600 of 1,000 | 26, none | 34, 1% | 43, 27% | 90, all |
| 500 of 1,000 | 35, none | 44, none | 64, none | Refused |
| 430 of 1,000 | 36, none | 60, all | 89, all | Refused |

**Cost.** A pool that has over its share of a night's absentees by luck needs more passes, and more fails for a drop. Silent colluders gained a veto by that on two of the 15 nights that we ran.
When members left within one epoch, before the pool was topped up, one such pool had held answers down to 90 of 200 present, where 0.5.0 had them down to 65. Among 400 that was 147 against 141.
Plain answers are served down to the same presence as under 0.5.0, there and in six networks of 12 to 400 with one model, where held ones are too.

**What is left.** The absent lose their seats over days. The bound held after two days of such an outage, and not after four. The ledger then shows just what it would if those jurors had never joined and the colluders were honest,
so only the last rule would help, and it ends most nights' held answers. An outage that only brings a lucky pool's absentees up to its share is unseen for the same reason.
In `tests/ledger/test_forgeries.py`, `test_an_outage_of_one_pools_honest_jurors_hides_no_colluders_who_have_gathered` fails without the fix, and `test_an_outage_of_one_pool_hides_no_colluders_after_four_days` is expected to fail.

## What is open

Gathered colluders can still have that model's honest hosts suspended, again and again, and keep its cheats listed. With four models they block about half of its juries, and with eight nearly all.
Only the gateways whose own samples reach an honest juror then stop trusting such a cheat.

No rule for verdicts can cure both. If 15 of 45 jurors fail an answer and 30 pass it, either side may be the colluders. So the pool itself must change. We built three cures in `experiments/audits/captured.py`, on the real
ledger with 200 members and four models. Each cell has the share of cheats whose juries can't suspend them, with 100%, 60% and 43% of the members present.

| Cure | Colluders fall by lot | They gather | Honest hosts that gathered ones can suspend |
|---|---|---|---|
| None | 0, 0, 0 | 63, 100, 100% | 0, 13, 100% |
| A suspension takes more jurors than colluders draw | 0, 0, 40% | 73, 100, 100% | None |
| A lot adds a third of the other members to each pool | 0, 0, 0 | 0, 50, 97% | None |
| The same, where those have no room for the model | 100, 100, 100% | 100, 100, 100% | None |
| Whoever holds the model joins its pool: a third of the honest, and every colluder | 0, 17, 73% | 0, 50, 97% | None |

None was kept. The first ends short suspensions by keeping more cheats. The second needs the memory whose lack divided the pool, and without it a seventh of the model's hosts were no longer served.
The last helps by day, but lets colluders gather without spending an invitation.

We also weighed refusing a model whose pool may be half colluders. That is about every divided pool of this size, with no colluder in it. Refusing one whose pool is surely too large would let them close it at will.

K16's remainder has [its own page](deep-nights-favour-colluders.md).

**Tests.** `tests/ledger/test_captured_juries.py`, whose last test is expected to fail, and `test_liars_who_are_most_of_one_models_pool_get_no_honest_host_dropped`. Six cases fail on 0.5.0.
