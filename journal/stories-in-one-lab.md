# Stories in one lab

*Old names and "before" are those of the parent of commit `78811c84`.*

**Problem.** After [the first merge](one-lab.md), five things still stood beside the scenarios: `ledgersim`, `absence`, `privacy`, `fuzz` and `routesim`.
Each had a command and a kind of result of its own, and there were three ways to sweep seeds. A founders' recovery was drafted in three places. A review
expected 3,000 of the lab's 14,900 lines to go if they became scenarios.

**That guess was wrong. About 450 went.** All five already ran on the one `World`, and `life` was already a subclass of `absence`'s town. What repeated was
the scaffolding. The rest is the trouble itself, and each story's reasoning about how much of it is fair.

## Options

| Option | Lines | Outcome |
|---|---|---|
| Play the ledger's stories on whole nodes | About 300 fewer, by reading | Not built. A storm takes 0.25 s and a drawn scenario about 15 s, and some mutants need hundreds of seeds. Real links don't lose or reorder single messages. Thirty test files use the cluster |
| Write them as a scenario's faults, in a world of only the ledger | None fewer, by reading | Not built. Only absences and clock jumps can be written down beforehand. The others strike at a vote, or choose the one relay that holds a block. A second stage for the faults is as long as what it would replace |
| Make the privacy attacks tapped scenarios | About 30 fewer, by reading | Not built. Each needs its own stimulus, and the searches of views assume nodes that follow the protocol |
| **Keep the stimulus as code, and share all that follows** | 450 fewer | Chosen |

A story is now a function from a seed and options to a history. `lab run` plays, sweeps and mutates stories and scenarios alike, and one `judge` reads both.
The ledger's stories write listings and statuses, which `one_order` and `one_committee` judge. The privacy attacks write searches, for `private_views`.
The referee stays for what needs every message or block, and writes what it found into the history. So a story tries only a few of the checks, and those on the state machine only its referee.
The ledger's stories share one set of faults, and both worlds one operator's recovery and join link.

`routesim` keeps its command, since its options are the benchmark's. Only `one_ending` judges it: its hosts write no words, and it has no deadlines or verdicts.

## Is it as good at finding bugs?

We kept the order of the random draws, so that most of this could be shown and not sampled. In 14 of the 17 stories, 20 seeds each gave the same messages and blocks as before, byte for byte.
So did the histories of the six scenarios that use the operator. For that comparison the old code was given the one deliberate change: a recovery is dated by its relay's clock, and is synced before the relay starts.
`lopsided`, `calls` and `flood` draw differently.

Seeds until each mutant shows, with the old lab and the new on the same ledger:

| Mutants | Before | After |
|---|---|---|
| 31 that take under ten | 1 to 9 | The same, each |
| `vote-on-a-full-disk`, `leave-below-the-floor`, `any-block-time`, `forget-journal`, `vote-while-rejoining` | 12, 19, 21, 21, 29 | The same |
| `unchecked-effects`, `higher-blocks-may-be-ours`, `anchor-outlives-a-jump`, `follower-skips-proofs` | 33, 33, 36, 51 | The same |
| `simple-majority`, `recovery-never-lapses`, `relay-skips-proofs` | 64, 64, 101 | The same |
| `upgrade-voids-votes`, `lost-disks-vouch`, `send-before-sync` | 107, 190, 249 | The same |
| `unchained-verdicts` | 271 (3 of 600 seeds) | 28 (44 of 600) |
| `trust-stored-verdicts` | 341 (6 of 600) | 1 (147 of 600) |
| `withdraw-the-heard` | Over 100 | 78 |
| `roll-of-bare-quorum`, `roll-without-catching-up` | None in 1,550 | Not tried. Tests play their schedules by hand |

**The merge weakened the lab twice, and only mutants showed it.** Every sound run passed both times.

- A history's verdict had no `reason`, so `one_order` missed a damaged one, which the referee used to see. The scenarios had never compared reasons. Now all do.
  That also showed why two mutants were so rare: most of a storm's verdicts commit only in the calm, after the disks have been harmed. So the follower's are now harmed after it too.
- `lopsided` became a kind of `storm`, with more kinds of fault, and harsher ones. It then showed `simple-majority` in 0 of 30 seeds, where it had in 11. A fork needs both sides of a partition to commit,
  and they had no peace to. With gentler links, slower faults and even partitions it is 43 of 100, against 33 before. More faults are not a stronger test.

In 30 seeds of `lopsided`, four other mutants showed 15, 19, 1 and 3 times, against 11, 19, 3 and 1. `doors-never-call` shows in 63 of 80 seeds, against 67, and `one-queue` in 5 of 10 on both sides.
With no mutant, 1,000 seeds of all stories broke no check, nor did 400 of the new storm, 120 of `lopsided` and 100 of `calls`.

## Cost

Nothing in the product. A storm takes about a tenth longer, 0.28 s against 0.25, for its second reading and its history. CI gains over two minutes of CPU from the two mutants that now show early.
Any change to the ledger's messages draws new runs, and `send-before-sync` shows in only 9 of 1,550. So its test takes about 40 s on average, and about once in a thousand changes will pass its limit of 300 s.
