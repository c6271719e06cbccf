# On deep nights, colluders withheld held answers, and can still bring suspensions

Status: partly fixed

This is K16, from the threat model of 0.5.0. It has no script. [Another page](colluders-capture-one-models-juries.md) has the fix that keeps such suspensions short.

## Held answers

**How it showed.** With 38% of a large network present, silent colluders withheld up to a third of honest hosts' held answers.

**Cause.** Colluders are then 39% of the readers, so the honest gain their lead of 15 after about 70. No more than 90 were ever asked.

**Fix.** Once half of the peak are away, up to 270 are asked. The lead is computed for that many, so forgeries keep their odds. These shares of 2,000 orders were withheld, on the real ledger and pass rule.

| Present, of the peak | Lead | At most 90 readers | 135 | 180 | **270** | Mean readers: 90, 270 |
|---|---|---|---|---|---|---|
| 172 of 400 | 13 | 0.6% | 0 | 0 | **0** | 41, 41 |
| 152 of 400 | 16 | 21% | 0 | 0 | **0** | 67, 70 |
| 430 of 1,000 | 12 | 1.6% | 0 | 0 | **0** | 39, 39 |
| 380 of 1,000 | 15 | 24% | 4% | 0.5% | **0** | 64, 70 |

**Cost.** On such a night, an answer that can't pass is shown to up to three times as many jurors. A gateway takes 0.1 s to compute the lead for each new count of members, where it took 0.01. That is why the day's limit stays.

**Test.** `test_silent_colluders_withhold_no_held_answer_on_a_large_networks_deepest_night` fails without the fix. No whole nodes were run at that size.

## What is open

Colluders are 60% of a few juries on such a night, and can have those hosts suspended for an epoch or two. They also block other juries, so that a case must be filed again.

**The attempt.** We made a suspension take more jurors than colluders draw in 1 jury in 25,000. The honest then often fall short too. These are the shares of 150 cheats whose juries could not suspend them, from
`experiments/audits/captured.py --members 1000 --models 1 --present 50 43 38`, at commit `25a1af8b`.

| Present | As now | With the higher count |
|---|---|---|
| 50% | 4% | 4% |
| 43% | 11% | 39% |
| 38% | 31% | 77% |

That trades short suspensions for wrong answers, so it was not kept. `test_colluders_have_no_honest_host_suspended` is expected to fail at night.
