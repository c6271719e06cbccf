# A lost file made a relay forget verdicts, or a recovery

Status: fixed

Neither has a script. Independent testers, who were models, read them in the code, and the tests showed them.

| Lost | What followed | Fix |
|---|---|---|
| `checkpoint`, beside an old store | The ledger [halted](a-lost-checkpoint-voids-the-floor.md), but the mark had lapsed and was overwritten. So `recover` saw no later verdict, and asked for no `--forfeit` | `recover` counts a lapsed mark's verdicts, and the mark keeps that number until the relay has rejoined |
| `state/`, after a recovery | The recovery's date went with it, as it may be missed in a leap. A [join file that stayed in the command](kept_join_file_undoes_a_recovery.md), and had never been needed, then took the relay to a given-up block | A link is noted as given even if it is not needed, so none counts twice |

A node that is given such a file for the first time, and knows of no recovery, still takes it. It is like a newcomer then, and a newer link cures both.

**Tests.** The last three in `tests/node/test_copied_folders.py`.
