# Checking 0.5.0 after its last fix

*This ran on commit `900bafe7`. The recorder and its judge are testers', and are not in the repository. [A later record](checking-agents-and-apps.md) traced such cache hits to a query's own retry.*

**Problem.** The middle relay, the ledger's lane, listed texts, held answers' readers and `pause` all came after the previous record.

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
`28838c51` passes that scenario, and [nobody has traced it](bugs/leads-not-followed.md).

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
