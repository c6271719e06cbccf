# Aged keys spoil over 1 in 1,000 of a quiet network's answers

Status: open

This is K22, from the threat model of 0.5.0. A tester, a model, found it.

**How it shows.** An uninvited cheat [ages its keys with its own queries](../ageing-keys.md#a-cheat-that-adds-load). An old key's answers are sampled at 10%, so it spoils about 16. Among seven members it spends three keys in
three days, which is 2 in 1,000 at a fiftieth of the peak's load.

**What we tried.** We checked more of uninvited hosts' answers, among six simulated members and 14 honest uninvited hosts. Each cell is one run of three minutes: queries refused, and p99 of the time to a first token.

| Their answers | 60% of the peak, 1,415 queries | The peak, 2,403 queries |
|---|---|---|
| Sampled at 10%, as now | 0, 1.6 s | 0, 1.9 s |
| Sampled at 25% | 0, 1.8 s | 0, 2.0 s |
| All audited afterwards | 0, 3.0 s | 181, 62 s |
| All passed by a lead of two | 100, 35 s | 653, 92 s |

Only the last two stop such a cheat, and both refuse queries that are served today. At 25% a key would still spoil about six, and queries wait a little. None was kept.
Auditing more only while the network is quiet was not built, since the cheat's own queries make it look busy.

**Test.** `tests/ledger/test_open_collusion.py::test_a_cheat_that_ages_its_own_keys_spoils_under_1_in_1000_of_a_quiet_networks_answers` is expected to fail.
