# With several models, silent colluders withhold held answers at night

Status: fixed

[One pool](../one-pool.md) now judges every model, and one that too few hold is refused by name. The rest of this page tells of commit `25a1af8b`.

A tester, a model, found this with the real ledger and pass rule, before 0.5.0.

**How it shows.** Colluders are 15% of the peak, fall to pools by lot, and are silent on honest hosts' answers. These shares of 300 such answers did not pass, in one pool, two epochs after the others left.
They are not refused at once, and colluders can pass their own hosts'.

| Models | Present, of the peak | Withheld | If only the lot bounded a pool's colluders |
|---|---|---|---|
| 2 | 100 of 200 | 0% | 0% |
| 2 | 86 of 200 | 63% | 0.3% |
| 4 | 120 of 200 | 5% | 0% |
| 4 | 100 of 200 | 26% | 0% |
| 4 | 86 of 200 | 60% | 1% |
| 4 | 200 of 400 | 21% | 0% |
| 4 | 172 of 400 | 81% | 30% |

**Cause.** The mark allows for [colluders who have filled one pool](colluders-fill-one-models-pool.md). At night nearly all of them may be in it, so it takes 31 of 46 readers, where about 30 are honest.

**Fix.** [Two models no longer divide the members](../two-models-one-pool.md). Nor does [any model that three quarters of members hold](../models-that-most-hold.md). It is open for one that many lack, and that page says why.

**Not chosen.** Without that allowance, such colluders pass forgeries. Refusing at once would end those nights' held answers where no one colludes.

**Test.** `test_with_several_models_silent_colluders_withhold_no_held_answer_at_night`, which is expected to fail with four models that members have no room for, and 100 of 200 present.
With 86 present, its pool has 21 readers and needs 22 passes, so held answers are refused at once. The mark took that for this bug, and `test_a_divided_pool_takes_held_answers_deep_in_the_night` now has it.

**Attempts.** What stays open is K85 of the list for 0.5.0. We [built wider pools](colluders-capture-one-models-juries.md#what-is-open) in `experiments/audits/captured.py`. These shares of 300 answers were withheld, with four
models, and 120 or 86 of 200 members present.

| Pool | Colluders fall by lot | They gather |
|---|---|---|
| As now | 0, 70% | 100, 100% |
| A lot adds a third of the other members | 0, 0 | 0, 100% |
| The same, where those have no room | 100%, all refused | 100, 100% |
| Whoever holds the model joins | 0, 0 | 0, 100% |

The last would do for this bug, but colluders with no spare invitations then keep up to 73% of their cheats listed at night, where they keep none now. Wrong answers are worse than withheld ones.

Refusing to vote in a model that too few can hold was proposed too. But members say what they hold only once it is listed, and may lose the room later. So it comes to [refusing a divided pool](../models-that-most-hold.md#against-040-and-why-we-dont-refuse), which colluders could then bring about.
