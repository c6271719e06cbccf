# Checking 0.4.0 after its last fix

*All of this ran on commit `b26ae285`, whose source is the release's. The recorder and the scripts are testers', and are not in the repository.*

**Problem.** Many fixes brought a new bug, which only the next tester found. So the checks had to be repeated after the last one.

## The record

A tester, a model that wrote none of the product, built a recorder and a judge from the promises. Six networks of real processes ran side by side for 23 minutes, with default epochs,
6 to 31 relays and five cores between them. They had cheats, power cuts as a ban commits, lost and old disks, partitions, a recovery and sleeping gateways: 53,097 queries and 160 faults.

| Check | Broken, of |
|---|---|
| No single, explicit ending from a live gateway | 0 of 51,991 |
| An honest host's answer differs from the reference | 0 of 42,523 |
| A node's verdicts aren't the start of the one order | 0 of 5,590 |
| Answered by a host that was banned 30 s before | 0 of 21,124 |
| Served 20 s after the last block, or 30 s after losing the jurors | 0 of 2,267, and of 978 |
| Users' text in a relay's memory, or their address in a host's | 0 of 453, and of 579 |

In all 99 checks held, and three did not:

- Of 592 queries whose gateway was paused, 52 ended late. That is a stated limit.
- Among eight people, [a drop lost one answer](bugs/short_drop_loses_held_answers_beyond_seven_people.md). That is a known issue, which the README had put at seven people.
- The judge called one refusal's cause untrue, so the run exited with a failure. The query's trace has it refused during the halt that it names, and its client read that 20 s later. We take it for the judge's error, and did not change the judge.

It doesn't cover real models, held Markdown, wrong clocks, slow links, several models, votes, upgrades or the pages.

## Random scenarios

Of seeds 731000 to 731399 of `hearthnet lab run random`, 399 broke no check. Seed 731357 [refuses too many queries in calm](bugs/slow-jurors-fill-up-first.md).

## What this doesn't show

Testers did not run out of bugs. The last three who searched freely found twelve, and those who then tried the fixes found more, down to [the very last one](bugs/true_limit_is_still_sometimes_no_relays.md). The finds got narrower, but more testing would find more.
