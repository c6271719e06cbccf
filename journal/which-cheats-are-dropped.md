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
| `mole+swap`, which cheats for the last 15 minutes | Yes (45) | 5 (59). At 6 a second, 6 (556) |
| `long+swap` | Yes (6) | None (19) |
| `rare+swap` | In two of four seeds (1, 28) | None (62) |
| `rare+partial` | No (73) | None (62) |

A member gives about 50 wrong answers before an honest juror samples one, so cheats that give few can outlast a run. We traced the two clubs that kept `rare+swap`. In one, none of its 73 wrong answers was drawn.
In the other its operator ran an entry of every gateway, so it got no query. We didn't trace the 556, which is more than we expected.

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

`4bit` and `nosystem` have logits like a faulty honest machine's, and [noise never drops](noise-is-not-proof.md). [Another page](bugs/some-cheats-are-never-dropped.md) says why a loop or an early end may only suspend.

## Honest hosts

We asked fresh questions for ids, figures, code and JSON, and had another engine on the same CPU score the answers.

| Model | Passed | The worst, as a share of its tolerance |
|---|---|---|
| SmolLM2-135M | 64 of 64 | 75% |
| SmolLM2-360M | 48 of 48 | 73% |
| Granite 3.3 2B | 16 of 16 | 58% |

No cheat was run on the last two.
