# Scenarios of change

**Problem.** Many of 0.3.0's bugs lay in what people do on purpose: changing a model, moving relays, restoring one, recovering a
ledger. Tests played some of these on quiet networks. No scenario did, so the eighteen checks never saw them under load.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| What a change is | A new part of a scenario; or a fault | A fault. Most are a restart with something altered, as `old_disk` is, and the checks already know what a fault may cost |
| Who draws them | `random`; or scenarios of their own | Their own: `turnover`, `switch`, `moves`, `growth`, `restores` and `recovery`, whose seeds draw sizes and colluders. Adding to `random` would have changed every recorded seed. So a change meets other faults only in a file that someone writes |
| Where they run | Both backends; or the simulated world | The world. A turnover takes six minutes even with epochs of 20 s, and 15 s simulated. So they don't try the commands, only what those do to the ledger and the stores |
| A query for a retired model | Stop the load in time; or let it run | It runs to the end. A 404 counts as an explicit ending only once the vote has begun, and the other model must complete 99.9% meanwhile. At first [any failure was excused from then on](bugs/a-retirement-invites-a-retry.md), which hid a bug |

## What they found

- **[Relays that move together closed the network](bugs/host-stranded-when-its-doors-move.md)** for half a minute, since hosts didn't look for their doors.
- **[A retirement invited retries](bugs/a-retirement-invites-a-retry.md)**, which showed only once a reader had narrowed the checks.

Two first failures were the lab's own. It cast a founder's two votes on one block, where one is lost, and didn't try again as the
command does. And it expected a host's new model after four epochs, but with short epochs an answer can be judged for three minutes.

## The search

Seeds 710001 to 710510 of `hearthnet lab run random` had not been run before. They sent 575,698 queries, on the newest code of the moment. The first 45 met the old checks, and the other 465
[the stricter ones](bugs/checks-excuse-too-much.md). Eight broke a check. None showed a wrong answer beyond the bounds, a fork, a lost verdict or a banned honest host.

| Seeds | Code | Broke a check |
|---|---|---|
| 710001 to 710045 | `c0aef9e` | 710037 |
| 710046 to 710182 | The same nodes | 710052, 710079 |
| 710183 to 710323 | `bc2d746` | 710236 |
| 710324 to 710451 | `c6a3837` | 710372, 710374 |
| 710452 to 710510 | `e58a92c` | 710452, 710463 |

| Seed | Cause | Today |
|---|---|---|
| 710037, 710052 | Tool calls fill the jurors: in calm, where hosts were 63 to 100% busy, and after a pause's backlog. The generator sizes a load for two jurors an answer, and a held one has six. With a lead of two both pass | 710052 [passes](bugs/a-pauses-backlog-is-taken-for-an-overload.md), and 710037 [still fails](bugs/slow-jurors-fill-up-first.md). We left the generator, since mending it would lighten a fault test. 710052 also showed [a false cause](bugs/deadline-in-a-pause-blames-the-committee.md) |
| 710079, 710236 | [The lab called a surge over too soon](bugs/a-drawn-surge-outlasts-its-fault.md) | Both pass, 710236 after [a further fix](bugs/long-held-answers-crowd-out-queries.md) |
| 710372 | [The lab dated an operator's bar too early](bugs/a-bar-is-dated-from-a-suspension.md) | It passes |
| 710374 | [Hearings kept queries off a home link](bugs/hearings-kept-queries-off-a-home-link.md) | It passes |
| 710452, 710463 | [Refusals beside very long held answers](bugs/long-held-answers-crowd-out-queries.md) | Both pass |

The six scenarios of change ran 108 times from seed 101 at `bc2d746`, and 126 times from seed 201 at `7ee24c2`. `moves` 118 showed the stranded gateway. In `growth` 217 the
lab had a dropped cheat invite a relay, which was rightly never listed. Both pass now, and nothing else broke.
Our first repair of `growth` let no colluder invite at all, which lightened the scenario. Now only a founder that is dropped or off the roster is passed over.
Those runs of `turnover` and `switch` had the wide excuse for a retired model.

## Before 0.5.0

| Seeds | Commits | Broke a check |
|---|---|---|
| 1500001 to 1500233 | `39dfa0c6` to `ced62f8c` | 1500188 and 1500228, which are [fixed](a-queue-that-waits.md). 1500008, through [slow jurors](bugs/slow-jurors-fill-up-first.md). 1500140 and 1500211, where [the check is wrong](bugs/leads-not-followed.md) |
| 1600001 to 1600200 | `c2dda6ef` | 1600031, 1600151 and 1600196, which we have not traced. In the first two, about one query in 70 fails in calm, the first an agent's as `overloaded`, as with slow jurors |
