# Leads that nobody has followed

Status: open

Testers, who were models, left these on 0.3.0. They come from reading the code, unless marked as seen. None has a script
or a test, and none has been tried on 0.4.0, so each may be a bug or nothing. Leads that were followed have their own pages.

| Part | Lead |
|---|---|
| Upgrade | A vote for `add-model smollm2-360m` that 0.1.0 opened can't be completed by name afterwards (seen once) |
| Ledger | Relays that turned an epoch on a second ledger may not rejoin by deleting `state/` |
| Ledger | [Relays that return after a recovery](returning_relays_keep_a_second_ledger.md), with colluders among them |
| Ledger | [Many failed views](failed_views_end_a_recovery_for_good.md) outside a recovery. The fix bounds every proposal, so it should cover this |
| Following | Roster changes of over 512 KiB arrive as snapshots, so a gateway in a large network may skip verdicts without sleeping. [The fix for sleep](sleep_disproves_honest_answer.md) applies to any snapshot, but was not tried at that size |
| Routing | Under audit load, hosts declined a prompt of 480 KB up to 20 times, and the one that took it was called late (seen) |
| Privacy | With under 30 relays, a host's `STALE_KEY` makes the gateway poll its entries at a moment of the host's choosing. `overlay/client/exchange.py` still hurries the ledger on it |

**Not tried by those testers:** four-week lapses, `hours` and `daily_gb`, `shrink` on a closed network, an upgrade killed
in its conversion, floods of transactions, pools of over 46 jurors, and a trained thinking model.

## From the readers of 0.4.0's fixes

They were models too. All of these were read and not shown on real processes, unless marked.

| Part | Lead |
|---|---|
| Ledger | `seen_by` counts forfeited verdicts (seen), and compares only counts |
| Ledger | A damaged `floor` overwrites the store's good mark |
| Ledger | Two thirds of a committee of the last few hundred blocks can stop the ledger by signing a rival block, until the founders recover it |
| Ledger | Set-aside and damaged stores have no limit, and no test covers the guard "today's founders" in `contradicts` |
| Ledger | The founder guide's step that compares `/verdicts` meets a 503, since a forked node has no lease |
| Joining | Any failing `https` address lets a joined node start its old network, with a note |
| Juries | A member that never takes its new model's challenge judges for good (in the book's rig) |
| Juries | `test_any_host_that_is_served_could_be_convicted` lets a query's carriers vote, so it can't see [what they cost](choosy_cheat_outlives_six_people_with_one_away.md) |
| Audits | A probation's lead shrinks to those who may read, down to one, and a pass of an older case lifts it |
| Entries | One silent host changes the choice of doors. Standbys that were once used bar their operators' hosts until a restart |
| Relays | A liar overwrites a true guess at a relay's address on each of its turns. `doctor`'s check may displace a running relay's link |
| Commands | `invite` of an expelled node says that it is a member, and exits with 0 (seen). Several who leave at once may all be told that others have gone (seen) |
| Tests | One test of `tests/end_to_end/test_machines.py` or `test_main_job.py` failed in one of seven runs on a loaded machine, and was not traced |

## Followed, and no bug

| Lead | Why not |
|---|---|
| A `function_call` that is sent again beside `previous_response_id` is refused, where 0.3.0 took it | 0.3.0 showed the model two calls and one result, which is not the conversation that was meant |
| A `maximum` of 10^18 forbids 10^18 itself, and a union's tag is required wherever its definition is used | Both only narrow what a model may write, and all of that fits |
| With `Hearthnet-Whole`, a stream's status took 55 s | That header asks for the status of the ending. The manual lacked the exception |
