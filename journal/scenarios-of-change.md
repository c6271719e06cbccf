# Scenarios of change

**Problem.** Many of 0.3.0's bugs lay in what people do on purpose: changing a model, moving relays, restoring one, recovering a
ledger. Tests played some of these on quiet networks. No scenario did, so the eighteen checks never saw them under load.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| What a change is | A new part of a scenario; or a fault | A fault. Most are a restart with something altered, as `old_disk` is, and the checks already know what a fault may cost |
| Who draws them | `random`; or scenarios of their own | Their own: `turnover`, `switch`, `moves`, `growth`, `restores` and `recovery`, whose seeds draw sizes and colluders. Adding to `random` would have changed every recorded seed. So a change meets other faults only in a file that someone writes |
| Where they run | Both backends; or the simulated world | The world. A turnover takes six minutes even with epochs of 20 s, and 15 s simulated. So they don't try the commands, only what those do to the ledger and the stores |
| A query for a retired model | Stop the load in time; or let it run | It runs to the end. A 404 counts as an explicit ending only once the vote has begun, and the other model must complete 99.9% meanwhile |

## What they found

- **[Relays that move together closed the network](bugs/host-stranded-when-its-doors-move.md)** for half a minute, since hosts didn't look for their doors.

Two first failures were the lab's own. It cast a founder's two votes on one block, where one is lost, and didn't try again as the
command does. And it expected a host's new model after four epochs, but with short epochs an answer can be judged for three minutes.

## The search

Seeds from 710001 up, of `hearthnet lab run random`, had not been run before.
