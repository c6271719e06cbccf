# Checking 0.5.0 after its last fix

*The newest records come first. [The earlier one](#the-record) ran on commit `900bafe7`. The recorders and judges are testers', and are not in the repository. [A later record](checking-agents-and-apps.md) traced its odd cache hits to a query's own retry.*

**Problem.** The middle relay, the ledger's lane, listed texts, held answers' readers and `pause` all came after the previous record.

## The last records

A tester, a model that wrote none of the product, listed the promises of the project's requirements and the manual, and wrote a new recorder and judge. They use the HTTP APIs, `devnet`, `reference`, and nodes' folders, sockets and memory, and none of the lab's checks.

Each run had two networks of real processes for 12 minutes, on three cores each, with link delays and default parameters. So the epoch turned at 600 s, with a relay down.

- **The stand-in:** 13 relays (2 Byzantine), 27 hosts (4 cheats) and 8 gateways. First, 112 other gateways sent two system prompts and left, so that the sharing lot listed them. That is the cache's only age.
- **`smollm2-135m`:** 7 relays (1 Byzantine), 8 hosts (1 cheat) and 3 gateways, with one `public` text. A text counts as right if plain llama.cpp scores each token within one logit of its best, and a call if it fits its schema.

Queries were streamed and whole, through chat completions, responses, messages and Ollama's API. Each role was killed, paused, cut off, and given an old and an empty `state/`. One gateway's clock jumped an hour.
Each network also lost over a third of its relays, then most hosts, was split in half, had every process killed at once, and lost every relay.

| Commit | `f44f3ee2` | `6aa33b1a` |
|---|---|---|
| Queries | 6,537 | 6,738 |
| On the real model | 409 | 445 |
| Complete | 4,968 | 5,306 |
| Tool calls | 720 | 737 |
| Faults | 38 | 38 |
| Whole hits on texts that the crowd listed | 359 of 378 | 261 of 433 |

| What is promised | Broken at `f44f3ee2` | Broken at `6aa33b1a` |
|---|---|---|
| Promise 1: one whole answer or one explicit error, unless the gateway was killed | 0 of 6,537 | 0 of 6,738 |
| Promise 1: it ends by its deadline plus 0.25 s, unless the gateway was paused | 1 of 6,516 | 0 of 6,715 |
| An honest host's complete answer is right | 0 of 4,857 | 0 of 5,239 |
| What a broken stream showed is the start of the right answer | 0 of 64 | 0 of 71 |
| `Hearthnet-Whole` shows all or nothing | 0 of 188 | 0 of 204 |
| A refusal is 504, or 429 or 503 with `Retry-After` | 0 of 1,300 | 0 of 1,161 |
| Promise 2: no prompt is in a relay's memory. The same search finds them in hosts' | 0 of 120 | 0 of 120 |
| Promise 2: hosts and gateways have links only to relays | 0 of 138 | 0 of 138 |
| No prompt is in a file, log or status page | 0 of 2,601 | 0 of 2,601 |
| Neither a `private` prompt nor a copy of an unlisted one hits, unless it asked its host twice | 0 of 169 | 0 of 186 |
| Each user gets a hit on each text that others listed | 0 of 25 | 0 of 25 |
| Promise 3: each node's verdicts begin the one order | 0 of 9,564 | 0 of 9,804 |
| Promise 3: nodes at one height agree on committee, time and verdicts | 0 of 38,827 | 0 of 39,248 |
| Promise 3: a whole list has every verdict over 22 s old | 0 of 7,323 | 0 of 7,575 |
| A ready node's head is at most 22 s old | 0 of 29,678 | 0 of 30,344 |
| Promise 4: no answer or trace names a host 30 s after its ban | 0 of 4,409 | 0 of 4,757 |
| Promise 4: that host's count of queries stands still | 0 of 4,356 | 0 of 4,959 |
| Promise 5: no new query gets text 20 s after the committee is lost | 0 of 282 | 0 of 282 |
| Promise 5: nor 30 s after the jurors are lost | 0 of 101 | 0 of 101 |
| A tool call or audited answer has passed jurors and is right, whoever wrote it | 0 of 912 | 0 of 966 |
| No verdict punishes an honest host | 0 of 13 | 0 of 13 |
| A host that always cheats, or is seen to fail an audit, is banned | 0 of 3 | 0 of 3 |
| A gateway's first query 15 s after an outage completes, counted from when all programs answer HTTP | 0 of 61 | 0 of 62 |
| Queries complete under minor faults, but for cheats' and those with deadlines of 6 s or less | 0 of 3,409 | 0 of 3,624 |
| Every honest node is ready in the second epoch | 0 of 58 | 0 of 58 |
| No log has a traceback | 0 of 178 | 0 of 178 |

**The final run** was of `6aa33b1a`, after the last fix, with a new seed. All 26 checks held. The judge noticed 55 of 55 doctored records.

**In the first run,** one ending was seen 1.3 s late. The recorder had stalled for 2.5 s while it ended the crowd, and the gateway's trace has that ending at 2.7 s of 3.
To show that a check can fail, the judge doctors a record for it. Two of those changes were too mild to break a promise. We then made them stronger and made the recorder's signals cheaper, and changed no check.
Cheats completed 24 wrong answers before their bans, none of them held.

After every process had been killed, the real model's `public` text had no hit in 11 uses by others, seven of them after it was declared again. The manual says that one such prompt restores it.
In simulation with eight hosts, one of eight restorations had reached only three hosts after 150 s. The likely cause is that any host of so small a network may get that prompt, while the others ask only numbered slots, counting hosts and the lister for a copy.
But four other restorations began outside those and did spread, so that is not the whole cause. It is not fixed, and has no test yet.

**Old bugs.** There was time for 90 of 151 scripts, at `c2dda6ef`, eight at once on six saturated cores. Of those, 76 held. Six ended in their set-up, as they had before, and six more gave no result.
Two failed, and were not run again on idle cores. In one of them, `small_schema_freezes_every_host`, all 45 queries completed, but three took over 10 s. The name of the other was not recorded.

The records don't see inside links or shares. Killing a process loses no unsynced write. Nor do they cover overload, uninvited hosts, trusted jurors, nights, recoveries or upgrades.

## The record

A tester, a model that built none of these, ran three networks of real processes side by side for 11 minutes, on two cores each of a crowded machine. They had 6 to 13 relays, 7 to 20 hosts,
cheats, lying relays, and epochs of 45 or 60 s. There were 9,966 queries, some with `public` or `own`, and 42 faults: kills, pauses, partitions, old, empty and damaged disks, power cuts, a rollback
of every relay, dead and frozen ledger processes, and `hearthnet pause`. The judge kept its earlier rules, and gained six for the cache and `pause`.

| Check | Broken, of |
|---|---|
| No single, explicit ending from a live gateway | 0 of 9,705 |
| Late, at a gateway that was running | 0 of 9,667 |
| An honest host's answer differs from the reference | 0 of 7,415 |
| Users' text in a node's folder or pages, or in either of a relay's processes | 0 of 75 |
| A node's verdicts aren't the start of the one order | 0 of 1,440 |
| Answered by a host that was banned 30 s before | 0 of 6,866 |
| Served 20 s after the last block, or 30 s after losing the jurors | 0 of 572, and of 229 |
| A held answer completed without passing | 0 of 459 |
| Answered by a host that its owner had paused | 0 of 386 |

Three rules about the cache broke, so the run exited with a failure. We did not change them.

- **A `private` prompt with a listed text reported a hit,** 1 of 57, just after a partition began. Its 3,840 tokens went beyond the text's 2,944, into words that no one else had sent. So it hit its own earlier attempt.
- **A stranger's copy of a `private` prompt reported a hit,** 1 of 44, 4 s after a relay was killed. It was 256 of about 2,750 tokens, at another host than had answered the original.
  That too looks like its own earlier attempt, but the record can't show it. In 184 more such copies, among killed and paused relays, none hit.
  A prompt that no one else had sent did, once, and its trace shows the same host asked twice.
- **Listed texts missed,** 3 of 28 times in one network, each about 24 s after a halt. We didn't trace them. In all, 340 of 362 uses hit, faults included.

Two shorter records came before the last fixes, with 11,610 queries and 59 faults. One found [an untrue cause](bugs/a-woken-seat-blamed-the-hosts.md), which the same tester fixed. In it, 3 of 39 next turns
also left their host, where the judge allows 2. A calm run had 1 of 138, whose home had just declined another query.

The record doesn't see inside links, so it can't show what a middle hides. Nor does it cover real models, overload, wrong clocks, slow links, recoveries, upgrades or default epochs.

## Random scenarios

Of seeds 1300001 to 1300120 of `hearthnet lab run random`, with 148,193 queries, 119 broke no check. In seed 1300042, 10 of 381 queries in calm don't complete.
`28838c51` passes that scenario, as did `ff68dcb6` later. Its cause was never found.

## Pools, polls and one sync a write

Another tester, a model, checked these later changes on `ced62f8c`, on three crowded cores. Each network ran once.

**Power cuts.** Four real relays each had an ext4 image. They were killed together, and started again from copies of the images, which lack whatever was not synced.
There were 45 cuts, each just after a verdict, an epoch's turn or a vote to finalize. In 25, one relay's store was deleted too.
Of 180 disks, 160 lost the `floor`'s last rename, and 52 the checkpoint's. In 48, a vote to finalize was left in the draft and not in the `floor`. No such vote and none of 15 verdicts was lost, and the ledger always resumed.
Votes on the links were not recorded, and these disks reorder no writes.

**Three models.** Two networks had 20 real hosts, three of which colluded. Eight others paused and resumed, which divided no pool. All 367 tool calls completed, and equal requests got equal answers.
In the second network two forgers served the models that were asked for. Both were dropped, and no one else was.

**Newcomers on trial.** In simulation, none that ran was expired by two lying seats of seven, or after a power cut. Seven that stopped 10 or 30 s before their seats still halted a ledger of seven, as
[their page](bugs/stopped_newcomers_halt_a_ledger_that_has_one_relay_down.md) allows.

**A circle's slack has a price.** A conversation goes on sparing slow jurors after two hosts have left. Among 20 members, colluders may then be in 85% of such circles, and not 80% (computed).
At five sizes from 40 to 200 they stay under 80%. The lead counts the spared, so forgeries keep their odds.

**Tests.** The deleted gate on slow findings took with it four checks that a gateway stays open. They are back in `tests/audit/test_polls.py`, and each fails with a gate that is too eager.

**The known issues of 0.4.0.** The tests of the 18 curable ways to lose a verdict or give a wrong answer pass, or their replacements do. So do those of the small clubs, on real processes, and of every release's folders.
The limits of the design are in the threat model. The scripts of six more bugs hold, and the demo answers with a real model. The fix for AMX has still not run on such a CPU.
One thing is [worse than in 0.4.0](models-that-most-hold.md#against-040-and-why-we-dont-refuse): a model whose jurors are by lot.
