# Aged keys spoil over 1 in 1,000 of a quiet network's answers

Status: partly fixed

This is K22, from the threat model of 0.5.0. A tester, a model, found it. The scripts below are in commit `e990cdb1`.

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

**What is open.** A key still spoils a few answers, which is over 1 in 1,000 under about a fiftieth of the peak's load. That misses the design's rule.

## Four general rules, tried for 0.7.0

No node can tell a cheat's own queries from a user's. So a rule must either ration spent keys whatever the load, or let no uninvited answer complete unchecked. We built two of each.

**Rationing.** `experiments/audits/spent_keys.py --days 3 30` runs the real ledger with seven members. Each cell has the keys spent, and the share of the peak's load above which 16 answers a key are under 1 in 1,000.

| After an old key's conviction, the others are checked | 3 days | 30 days |
|---|---|---|
| For a week divided by the members, as now | 3, 4.0% | 29, 3.8% |
| For twice as long each time, with no cap | 2, 2.7% | 5, 0.66% |
| For good | 1, 1.3% | 1, 0.13% |

Both tend to nothing in the long run, and the last would pass both expected failures. But the first key always spoils its 16, so neither holds at every load. And an honest machine that fails is convicted as a cheat is.
One such would end all sampling of uninvited hosts under the last rule. Under doubling, twelve would give 3,000 members a term of five days, where it is three minutes now (computed). A term that forgets
is only a longer constant, which a cheat waits out. So in any large network both become the next rule.

**Checking.** `experiments/audits/idle_audits.py --check always`, or `idle`, has an old key's answer pass two jurors before it completes: always, or whenever its gateway has no open case. A key then spoils under 1 in 23
(computed). Each cell is one run of three minutes, among six members and 14 honest uninvited hosts: failed queries, and p99 of the time to a first token.

| Gateways | Prompt | Load | Sampled, as now | Checked while idle | Always checked |
|---|---|---|---|---|---|
| 60 | 1,000 tokens | 60% | 0 of 1,436, 1.8 s | 0, 2.1 s | **126**, 2.9 s |
| 60 | 1,000 | The peak | 0 of 2,370, 2.1 s | 0, 2.9 s | Stopped unfinished |
| 260 | 1,000 | The peak | Not run again | **22** of 2,417, 4.6 s | Not run |
| 260 | 3,000 | 60% | 0 of 1,417, 4.2 s | **50**, 8.0 s | Not run |

The first two rows made checking while idle look free. But 260 is the peak's number of gateways for this size, and so many are nearly always idle. All the failures were `deadline_exceeded`. We didn't trace them.
A checked answer costs members two readings of its prompt, where writing it costs one, so such hosts would take more room than they add. And a colluding juror can keep a gateway's case open, and so have it only sample.

None was kept. Each makes uninvited hosts useless to a busy network, which `members_only` and `restrict` already offer.

**Tests.** `test_a_third_of_an_old_keys_answers_are_audited_unless_a_case_is_open` fails without the fix. `test_a_cheat_that_ages_its_own_keys_spoils_under_1_in_1000_of_a_quiet_networks_answers` now passes at a fiftieth of the
load, and is expected to fail at a quarter of that.

## Always a third

A colluding juror can keep a gateway's cases open, and so had it audit only a tenth. The test for idleness is gone, and [young keys are rationed too](../caught-cheats.md#young-keys). What is left is the quiet network above.
