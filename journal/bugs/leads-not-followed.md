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
| Presence | A host whose five doors all die may be stranded for as long as a gateway without entries was |
| Following | Roster changes of over 512 KiB arrive as snapshots, so a gateway in a large network may skip verdicts without sleeping. [The fix for sleep](sleep_disproves_honest_answer.md) applies to any snapshot, but was not tried at that size |
| Routing | Under audit load, hosts declined a prompt of 480 KB up to 20 times, and the one that took it was called late (seen) |
| Privacy | With under 30 relays, a host's `STALE_KEY` makes the gateway poll its entries at a moment of the host's choosing. `overlay/client/exchange.py` still hurries the ledger on it |
| Schemas | `minProperties` is met by a repeated key (seen) |

**Not tried by those testers:** four-week lapses, `hours` and `daily_gb`, `shrink` on a closed network, an upgrade killed
in its conversion, floods of transactions, pools of over 46 jurors, and a trained thinking model.
