# Which cheats are dropped

We ran the lab's cheats that return wrong text, in a club of six people and among 50 hosts, with default settings. No honest host was punished in any run. Each cell is one run unless it says otherwise.

## The stand-in

`experiments/audits/cheats.py` plays whole nodes in simulated time, at one query a second for up to 65 minutes. The club has one cheat, and the 50 have seven. In brackets are the wrong answers that completed.

| Cheat | Dropped in the club | Dropped among 50 |
|---|---|---|
| `swap`, `partial` | Yes (2) | 7 (51) |
| `junk` | Yes (1) | 7 (7) |
| `truncate` | Yes (3) | 7 (39) |
| `abort`, `junk+quits`, `swap+hangs` | Yes (0) | 7 (0) |
| `boast` | Yes (3) | 7 (36) |
| `swap+mute` | Yes (7) | 7 (30) |
| `wary+swap`, `swap+discreet` | Yes (14) | 7 (51) |
| `sleeper+swap` | Yes (62) | 3 (118). At 15 queries a second, 7 (28) |
| `mole+swap`, which cheats for the last 15 minutes | Yes (45) | At least 5 (59). At 6 a second, in four seeds: 6 (556), 7 (146), 7 (129), 7 (233) |
| `long+swap` | Yes (6) | 5 (19). The other two gave no wrong answer |
| `rare+swap` | In two of four seeds (1, 28) | 1 (62) |
| `rare+partial` | No (73) | 1 (62) |

A member gives about 50 wrong answers before an honest juror samples one, so cheats that give few can outlast a run. We traced the two clubs that kept `rare+swap`. In one, none of its 73 wrong answers was drawn.
In the other its operator ran an entry of every gateway, so it got no query.

### Those that lasted, traced

`--trace` shows which of each cheat's wrong answers were audited, and what followed. We ran these again among 50 hosts, with the same counts of wrong answers as before.

| Run | Wrong answers | Drawn | Expected | Passed by a colluder | Cheats with a failed audit | Dropped |
|---|---|---|---|---|---|---|
| `mole`, seed 1 | 556 | 7 | 14.7 | 1 | 6 | 6 |
| `mole`, seeds 2 to 4 | 508 | 22 | 19.8 | 1 | 21 | 21 |
| `rare+swap` | 62 | 2 | About 2 | 1 | 1 | 1 |
| `sleeper` | 118 | 3 | About 3 | 0 | 3 | 3 |
| `long` | 19 | 6 | 4.8 | 0 | 5 | 5 |

Every cheat with a failed audit was dropped. Its verdict came within 5 s of that query, or 17 s with long prompts, and no query that was asked later got a wrong answer from it. So all of this is within [what is promised](../docs/threat-model.md#wrong-answers): a mean, and no limit.

- **The 556 were bad luck in the lottery.** Each had its full chance, which was 2.5% for 546 of them. Seven draws or fewer come in one run of 45 (computed), and the table has about 35 runs. The same gateways drew 152 honest answers, where 149 were expected.
  The mole that lasted had none of 121 drawn, as one in 21 would. Over four seeds, a mole gave 38 wrong answers.
- **`long` was our own miscount.** The script counted the dropped hosts on the last roster, which no longer lists those dropped long before. It printed none for five, and none for one of `rare`. It now keeps count.
- **`rare` gives too few.** Its cheats gave 1 to 14 wrong answers each in 65 minutes, so one would last about six hours at this load (computed). It gains time, and no more wrong answers.

## SmolLM2-135M

These are real processes on one CPU, with a system prompt and answers of 60 tokens. The clubs ran for four minutes. The 50 had seven different cheats, and 1,191 queries in 15 minutes.
Three had no verdict by then, so we ran those again with every answer audited.

| Cheat | The club | Among 50 |
|---|---|---|
| `swap`, `partial`, `pruned` | Dropped within 24 s | Dropped |
| `truncate` | Suspended | Suspended |
| `junk` | Suspended | Suspended, with all audited |
| `4bit` | Suspended | Suspended, with all audited |
| `nosystem` | Suspended | With all audited, two of four were suspended. The others gave one or two answers each, and had no verdict |
| `wary+junk` | Dropped in one run. No verdict in another, of 78 queries | Not run |
| `wary+truncate` | Suspended | Not run |
| `fixup` | [Not caught](bugs/forgery-that-looks-like-noise.md) | Not run |

The two `nosystem` hosts led to a bug. In the engine alone, 25 of 30 such answers drift, 5 are doubted, and none passes. One drift should suspend, but [only three jurors heard it](bugs/a-drift-reached-too-few-jurors.md), which is now fixed.
The verdict thus hung on probes, of which 27 of 45 had to doubt the host, and a quarter have no system prompt. All 17 that had one counted against it in the engine, so an idle host would have been suspended. We don't have that run's findings, so we can't say how many did.

`4bit` and `nosystem` have logits like a faulty honest machine's, and [noise never drops](noise-is-not-proof.md). [Another page](bugs/some-cheats-are-never-dropped.md) says why a loop or an early end may only suspend.

## Honest hosts

We asked fresh questions for ids, figures, code and JSON, and had another engine on the same CPU score the answers.

| Model | Passed | The worst, as a share of its tolerance |
|---|---|---|
| SmolLM2-135M | 64 of 64 | 75% |
| SmolLM2-360M | 48 of 48 | 73% |
| Granite 3.3 2B | 16 of 16 | 58% |

## SmolLM2-360M and Granite

`experiments/real_models/tricks.py` asks further fresh questions for ids, figures, code and JSON. Another engine on the same CPU grades each answer of up to 60 tokens, on one reading.

| Host | 16 answers of SmolLM2-360M | 8 of Granite 3.3 2B |
|---|---|---|
| Honest | All pass, within 66% of the tolerance | All pass, within 63% |
| `swap` | All fail | All fail |
| `partial` | 2 slips, 5 doubts, 9 pass | 7 fail, 1 slip |
| `junk` | 5 fail, 11 slips | 1 fails, 7 slips |
| `truncate` | 16 slips | 8 slips |
| `pruned` | 4 fail, 7 drift, 5 doubts | 7 drift, 1 doubt |
| `4bit` | 3 drift, 13 doubts | 6 drift, 2 doubts |
| `nosystem` | 6 drift, 10 doubts | 7 drift, 1 doubt |
| `fixup` | All pass, [like noise](bugs/forgery-that-looks-like-noise.md) | All pass |

`partial` passes where the smaller model's tokens were the right ones, or within the tolerance of them.

We also ran six hosts as real processes on four crowded cores, and ended each run 20 to 45 s after its first suspension. No honest host was punished. Neither model was run among 50.

| Cheat | SmolLM2-360M, in the club | Granite, with two cheats at a time and every answer audited |
|---|---|---|
| `swap` | Dropped after 33 s. In another run only suspended, after 54 s, which we did not trace | Dropped for its first answer |
| `junk` | Dropped after 111 s | Suspended for its first |
| `truncate` | Suspended after 147 s | Suspended after two answers |
| `partial` | Suspended after 192 s | Not run |
| `4bit` | Suspended after 36 s | It completed no answer in two short runs |
| `nosystem` | Suspended after 12 s | Suspended for its first |
| `pruned` | In two runs it gave two answers, and neither was drawn. With all audited, suspended for its first | Not run |

Three clubs with Granite did not start within the two minutes that our script allows, so its runs have separate relays.
