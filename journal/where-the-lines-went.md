# Where 0.7's lines went

**Problem.** 0.6.0 had 72,914 lines of source, and 0.7.0 was to have at most 75,000 with all its features. At `46e39e62` it had 76,519, with more to come.
No line could go by cutting a comment, packing code, weakening a check, dropping a documented feature or moving product code out of `src/`.

**That aim was missed: 0.7.0 has 78,999 lines.** As in [the last search](one-mechanism-for-each-job.md), very little was needless.

## Where the growth came from

Net lines in `src/`, from `25a1af8b` to `46e39e62`. Each commit of 30 lines or more is counted whole under its main feature.

| Feature | Lines |
|---|---|
| Real models: sampling defaults, the day, thoughts, drafts, memory and calibration | 754 |
| PDFs, and more of what apps send | 683 |
| Blocks in pieces, and the roster at ten times | 682 |
| Logprobs | 473 |
| The slowest queries: hedges, slots by load, and the lab's account of them | 468 |
| One state for a seat, and assertions | 336 |
| Deadlocks, and held answers | 149 |
| Counted witnesses, and verdicts under a lease | 135 |
| The page's list of chats | 47 |
| One pool | -135 |
| Masks of shapes only | -179 |
| Two sides, in place of the register | -556 |
| About 110 smaller commits | 748 |
| All | 3,605 |

By `05be282b` it had 78,225 lines. Upgrades by vote added 868, private networks 575, judging outside a host's hours 219, PDFs 162 and the search for slots 4. The steps below took 122.

The three rules that replaced guesses had already taken their old code with them. The register alone was 1,548 lines.

Of the 76,400 lines, 48,400 are code, 12,800 blank, 8,800 comments and docstrings, and 6,300 imports.

## What went

| Step | Deleted | Moved to `tests/` |
|---|---|---|
| Killing, restarting and adding a test network's nodes, a scene and two switches that only tests use, and a property that nothing read | 4 | 84 |
| One way to tell a user of another layer's error, and three helpers that stood twice or wrapped nothing | 34 | |

Five stories and three scenarios gave the same histories before and after the second step. `experiments/scale/stage.py` now extends the crowd of `experiments/following.py`, which it had copied.

## What found nothing more

| Search | Found |
|---|---|
| vulture, and constants that are named only once | Nothing else |
| Functions that no command reaches, with each receiver's type from mypy | The first row above, and two accessors of three lines that tests and experiments use |
| Parameters that no command passes | Seven. Tests or experiments set them, and none takes a line of its own |
| Repeats of five lines, also with other names | 299 pairs. The largest hundred are signatures, lists of fields and constants |
| Functions that share over a third of their runs of three tokens | 28 pairs, of which two were the same logic |
| Code for old programs | None. Each mention of an earlier release reads stored blocks, votes, links or folders |
| Reading most of `lab`, `cli`, `node`, `gateway`, `net`, `audit` and `overlay/client`, and half of `models` and `ledger` | The second row above |

Not read: `relay`, `host`, `routing`, and the ledger's state, consensus and follower. No search by coverage was finished.

## Examined and kept

| This | Why |
|---|---|
| The lab's simulators | Whole nodes, the ledger on links that reorder, the state machine alone, and the router each reach a size or a fault that the others can't. They share their history, checks, player and report already |
| Its recorder and its watcher | One looks at a few nodes twice a second, and the other at thousands every ten |
| The four client APIs | They share one reader of fields, one conversation and one exchange. What is left is each one's spelling |
| The stand-in's writer of examples, beside the checker of schemas | Its answers are frozen, so it can't follow the checker's reading |
| Protocols with one implementation | Most keep an import from pointing upwards, or from closing a circle |
| Fields that nothing reads, in the ledger's records | Stored blocks and snapshots hold their places |
| Dataclasses in place of 26 long constructors | Their signatures take 213 lines. But private fields would become parameters, and the rest would need `__post_init__` |
| Importing a module in place of a list of its names | It would save up to 525 lines, and remove no code |
| The lab as a second package | It would move the lines, and delete none |

**Lesson.** A search for needless code finds a tenth of a percent here. Only a rule that replaced a mechanism has saved hundreds of lines.
