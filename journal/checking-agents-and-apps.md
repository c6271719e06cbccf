# Checking 0.5.0 with circles and the new APIs

*The record is of commit `8a764032`, before the last changes to the queue and the cache. The recorder, its judge and the old scripts are testers', and are not in the repository.*

**Problem.** Circles, polls of jurors, the queue that waits, Ollama's API and `n` all came after [the previous record](checking-0-5-0.md). That one left a cache hit unexplained,
and most of the earlier releases' bug scripts had not been run.

## The record

A tester, a model that built none of these, ran that record's three networks of real processes for 11 minutes, together on five cores of a crowded machine. There were 10,645 queries, 41 faults and 32 turns of the epoch.
New in the load were 216 agents of up to six steps, over four APIs, and requests for two to four answers. In one network, 3 hosts of 20 cheated and passed each other's answers. All six cheats were dropped.

The judge kept its rules, and gained nine. Five of those were also tried on a record with planted errors, and broke.

| Check | Broken, of |
|---|---|
| No single, explicit ending from a live gateway | 0 of 10,366 |
| Late, at a gateway that was running | 0 of 10,318 |
| An honest host's answer differs from the reference | 0 of 7,911, with 1,640 over Ollama's API and 86 with `n` |
| Users' text in a node's folder or pages, or in a relay's memory | 0 of 75 |
| A node's verdicts aren't the start of the one order | 0 of 1,323 |
| Answered by a host that was banned 30 s before | 0 of 7,514 |
| Served 20 s after the last block, or 30 s after losing the jurors | 0 of 643, and of 202 |
| A held answer completed without passing | 0 of 1,011 |
| A wrong tool call was released | 0 of 936 |
| A stream that failed showed a call or a finish reason | 0 of 85 |
| An agent's step failed after an epoch's turn, under minor faults | 0 of 209 |
| A host took cached text from another salt | 0 of 12,653 |

Two rules broke, so the run exited with a failure. We did not change them.

- **An outage was called an overload,** in 4 of 747 refusals without a majority. In the first 14 s of a partition into halves, one gateway refused queries with tools because "the jurors have no room". We didn't trace it.
- **A stranger's prompt reported a hit,** 1 of 154. It hit its own earlier attempt, as below.

The cheats were dropped after 14 wrong plain answers in all, so they wrote few held ones. The record doesn't see inside links, and has no real models, overload, wrong clocks or upgrades.

## Whose hit it is

A client can't tell a leak from a retry. So the tester wrapped three functions: gateways noted each salt that they made and sent, and hosts noted the salt of every context that a prompt could take from.

In a separate run of mostly `private` prompts, one stranger's copy of 61 reported 64 cached tokens. Its gateway had sent it to one host after 0.01 s, and again after 0.14 s, under the salt made for that very query.
The hit came from that salt. The original had gone to another host, under another. The hit in the main record was its own too. The previous record has no salts, so its two hits fit this, but can't be proved.

## Earlier releases' scripts

We ran 142, up to 15 at a time, on `6581047f` and later commits. Seven more are known to end in their set-up. Five needed a renamed function or option, and the real models' scripts calibrated on one core. Then 134 held.

| Script that failed | What we found |
|---|---|
| `outage_is_called_overload` | [A regression](bugs/an-outage-blamed-the-processor.md), now fixed |
| `tool_calls_stay_slow_after_overload` | [A regression](bugs/tool_calls_stay_slow_after_overload.md): one call under way let a light user's whole queue wait. After the fix it held in one run, with a median of 13 s and 2 of 18 calls refused |
| `starved_relays_starve_their_ledger`, `system_prompt_before_a_document_is_not_cached` | Known limits |
| `deadline_missed_in_burst` | It asks for idle cores, and 0.4.0 failed here too. Of 1,000 queries with a 1 s deadline, some ended over 0.25 s late in 3 of 7 runs, once by 1.5 s. Under 0.4.0 they did in 1 of 4, by 0.31 s. None completed in six of our runs, and 31 to 52 did in three of its. That may be a regression, and needs a quiet machine |
| `silent_entries_cut_a_gateway_off`, `slow_links_halt_the_ledger` | They failed while their networks took 90 s just to start, and each held in one rerun with fewer beside it |
| `long_answer_outlives_its_epoch` | Only 20 of 48 answers completed, where it asks for 30. Side by side afterwards, 38 did, and 41 under 0.4.0. We didn't trace the first run |

## The burst

`deadline_missed_in_burst` does complete fewer queries than under 0.4.0. We sent 1,000 small queries at once to one gateway, with ten relays and ten instant hosts on the same four cores. Each figure is one burst.

| Completed, with a deadline of | 0.4.0 | `39dfa0c6` |
|---|---|---|
| 1 s | 71, 34, 30, 44, 71 | 17, 16, 18, 9, 0 |
| 2 s | 565, 243, 248 | 49, 43, 91 |
| 4 s | 993, 1,000, 1,000 | 252, 590, 663 |
| 30 s | All, for 2.4 s of the gateway's CPU | All, for 3.8 s |

None of these ended late. The gateway's one core is the limit, and a query costs it more. Sealing is 28% of a profile, and a path now has a middle relay's layer.
Doors turn about half of all attempts away, as they turned a third to a half under 0.4.0. And 11% goes on replacing a path, which begins when one door has refused.

Both releases also end queries early after slow turns, to keep their deadlines. Reading the burst makes such turns, so with 2 s one run ended 957 queries after 1 s. We left that, since promise 1 rests on it.

## Random scenarios

Of seeds 1400001 to 1400100 on `6581047f`, 97 broke no check. The other three broke `completions`, which `b9fbc1be` keeps.

- In 1400039 and 1400056, agents were refused beside another user's overload. Both pass on `34192ea2`.
- In 1400078, one query is refused as `no_jury`. Of seven relays one is paused and one lies, and three of a host's four readers seem away. A query [waits for them](bugs/hung-relays-hid-jurors-from-tool-calls.md) only from four up, as in 0.4.0.
  With three it completes, but we didn't tune that to one seed. With 24 other seeds, that fault cost neither commit a query.

| Earlier seed | On `8a764032` | On `b9fbc1be` |
|---|---|---|
| 710037 | 47 of 584 don't complete in calm | Not run |
| 711009 | 2 of 326 in calm | Not run |
| 731357 | 25 of 147 on a home link, and **54 of 451 beside an overload**. Service returns in 17.5 s | 32 of 173 in calm, and 18 of 148 on a home link. 17.5 s |
| 1100052 | 59 of 755 in calm, and 98 of 613 beside an overload. 16.9 s | 149 of 741, and 145 of 579. 27.2 s |
| 1300042 | Passes, on `ff68dcb6` | Not run |
