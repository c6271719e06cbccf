# Reading the source for needless code

**Problem.** The source was to stay within 80,000 lines, and had 83,605 at `04fc86be`. Only needless code could go: no comment, no check, no
documented command, and nothing that reads users' stored data. [Two](one-mechanism-for-each-job.md) [searches](where-the-lines-went.md) had found little,
but the last had left `relay`, `host`, `routing` and much of the ledger unread. So this time a model read nearly all of `src/`.

**That aim was missed: 18 lines went, and none was moved.**

## Where the growth came from

Net lines since 0.7.0, which had 78,999.

| Part | Lines |
|---|---|
| Reading PDFs | 1,273 |
| `ledger` | 839 |
| The rest of `gateway` | 713 |
| `models` | 472 |
| `node` | 366 |
| `lab` | 267 |
| All others | 676 |
| All | 4,606 |

## What went

| Step | Lines |
|---|---|
| The preparer's copy of `fulfil`, which keeps a work's result or error | 11 |
| The length of an outbox, which nothing asked for, and a second `Cancel` | 5 |
| A host that five functions of the court and the jury passed down and never read, and a like parameter in the lab | 2 |

`ledger-storm` with its trace, and `random`, printed the same for seed 7 before and after. The tests of these steps met [a bug in a cache](bugs/a-simulation-spoils-a-cache.md).

## Guesses that were wrong

| Guess | Found |
|---|---|
| Rival designs still live in the lab | None. Each story, simulator, cheat and mutant belongs to a command in [the lab's manual](../docs/lab.md) |
| Complaints at doors left code behind | None. The complaint that remains goes to jurors |
| Old calls and wire protocols did | None. Each mention of an earlier release reads stored folders, votes, links or descriptions of models |
| Logic is written twice | 168 pairs of six lines or more are signatures, fields, constants and imports. No two functions have one body, even with other names |
| vulture would find dead code | At 60% confidence it gave only false alarms |
| Functions that only forward can go | Cheats and tests override them, or they bind late |

A search by coverage was stopped after two thirds of the simulated tests, with 8,045 of 14,445 blocks reached. So it shows nothing about the rest.

## Weighed and kept

| This | Lines | Why |
|---|---|---|
| The router's simulator | 768 | `hearthnet lab routesim` is documented |
| The lab's stocktaking, and its witnesses' records | About 150 | Large runs write and read these records |
| Migrations, and retired fields of stored records | | Data of every release must open whole |
| Timers that are set again by hand, where `Alarm` might do | About 0 | Two would save what the import costs. The others change their callbacks, or would keep a prompt alive in a cycle |
| Four lines that the follower has twice, and five like calls that read a GGUF header | 0 | A helper is as long |
| `Slots.__contains__`, `Evidence.unexcused_margin` and `build_host` | A few each | Tests, experiments and the recorder of releases would each need a copy |
| The lab's reading of `/proc`, where psutil might do | A few | It reads one file for a process's children, where psutil looks at every process |
| Our HKDF, in place of cryptography's | About 1 | Not worth a change to the handshake |

**Lesson.** Three searches have found 220, 122 and 18 lines, so a fourth would probably find less. The features that the first lists as
possible to give up come to 1,200 lines, a third of the excess. The rest needs a rule that replaces a mechanism, or a product that does less.
