# Aged keys spoil over 1 in 1,000 of a quiet network's answers

Status: partly fixed

This is K22, from the threat model of 0.5.0. A tester, a model, found it.

**How it showed.** An uninvited cheat [ages its keys with its own queries](../ageing-keys.md#a-cheat-that-adds-load). An old key's answers were sampled at 10%, so it spoiled about 16. Among seven members it spends three keys in
three days, which is 2 in 1,000 at a fiftieth of the peak's load.

**What failed.** We first checked more of uninvited hosts' answers, among six simulated members and 14 honest uninvited hosts. Each cell is one run of three minutes: queries refused, and p99 of the time to a first token.

| Their answers | 60% of the peak, 1,415 queries | The peak, 2,403 queries |
|---|---|---|
| Sampled at 10%, as in 0.5.0 | 0, 1.6 s | 0, 1.9 s |
| Sampled at 25% | 0, 1.8 s | 0, 2.0 s |
| All audited afterwards | 0, 3.0 s | 181, 62 s |
| All passed by a lead of two | 100, 35 s | 653, 92 s |

Only the last two stop such a cheat, and both refuse queries that are served today. At 25% a key would still spoil about six, and queries wait a little. None was kept.

**Fix.** A gateway that has no open case audits a third of uninvited hosts' answers. The cheat's own queries make the ledger's counts look busy, but open no case at another's gateway.
Among seven simulated members, a key then spoiled 3.3 answers on average and 10 at most, in 30 runs. At 10% it spoiled 12.6, and up to 54.

`experiments/audits/idle_audits.py` plays the network above at the peak's rate, with 260 gateways, which is the peak's number for its size. Each cell is one run of 2,417 queries, of which none was refused: audits, and p99.

| Rate while idle | Prompts of 1,000 tokens | Of 2,000 |
|---|---|---|
| 10% | 119, 1.9 s | 180, 2.9 s |
| **A third** | Not run | **452, 2.9 s** |
| All | 662, 2.4 s | 713, 3.8 s |

**Cost.** Those audits, and a second reader for a third of such prompts. A network with far more old keys for each member was not tried at this rate.

**What is open.** A key still spoils a few answers, which is over 1 in 1,000 under about a fiftieth of the peak's load.

**Tests.** `test_a_third_of_an_old_keys_answers_are_audited_unless_a_case_is_open` fails without the fix. `test_a_cheat_that_ages_its_own_keys_spoils_under_1_in_1000_of_a_quiet_networks_answers` now passes at a fiftieth of the
load, and is expected to fail at a quarter of that.
