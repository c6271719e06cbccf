# Three relays of 34 got a quorum, and two a third

Status: fixed

K8. Found by an independent tester, a model, and released in 0.5.0 as a trade-off.

**How it showed.** Beside one tree of 31 relays, guests of three other founders started a relay each, and had over two thirds of the seats. Two single relays beside a large tree halted the ledger by crashing.

**Cause.** No tree could have a third, whatever that gave the others.

**Fix.** [The limit on trees gives way to the bound on colluders](../single-seats.md), and seats no longer repeat. That page has both bounds and the cost.

**What failed.** Our first version let one founder's 20 default invitations buy 9 seats of 13. The ledger now lists no relay that would do that.

**Tests.** `tests/ledger/test_committee_bounds.py`, and two that were expected to fail: `test_three_relays_of_new_trees_get_no_quorum_beside_a_large_tree` and
`test_two_founders_with_one_relay_each_have_no_third_beside_a_large_tree`.

**On real processes,** with epochs of 20 s, the small trees' relays were killed once the seats had settled. Each shape ran once on each release.

| Relays by tree | Killed | Their seats in 0.5.0 | Blocks in the next 45 s | Their seats now | Blocks |
|---|---|---|---|---|---|
| 31, 1, 1, 1 | 3 | 63 of 94 | 0 | 3 of 16 | 21 |
| 21, 1, 1, 1 | 2 | 29 of 64 | 0 | 2 of 10 | 22 |

A network that 0.5.0 left with 13 seats on seven relays, all killed, resumed and went to four single seats.

**Two older scripts** wait for one founder's guests to all get seats: `short_link_keeps_relays_down_after_a_power_cut` and `returning_relay_asks_the_dead_for_its_snapshot`.
In adapted copies the founders first exempt that tree. Both hold, with their controls.
