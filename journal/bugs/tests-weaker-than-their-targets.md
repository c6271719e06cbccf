# Some tests are weaker than their targets

Status: partly fixed

Known as K39. It has no script.

**The flash crowd's limits fit its own seed.** `test_a_flash_crowd_is_spread` runs seed 5. For 0.4.0 its limits rose with
the sharing lot: the crowd's p99 from 1.5 s to 3.6, and the busiest host from twice the mean to three times. At `0e02868`
we ran seeds 1 to 12, each for both the traffic and the network. Every query of the crowd completed, and eight seeds kept the new limits.

| Seed | The crowd's p99, in seconds | Busiest host to the mean |
|---|---|---|
| 1 | **4.27** | 2.60 |
| 2 | **3.70** | 2.52 |
| 4 | **3.604** | 2.87 |
| 8 | 3.41 | **3.06** |
| The other eight | 2.70 to 3.50 | 2.60 to 2.95 |

`tests/lab/test_weak_checks.py::test_a_flash_crowd_is_served_as_quickly_on_another_seed` runs seed 1. Since
[crowds are routed better](a_flash_crowd_piles_up.md) all twelve keep both limits, with at most 3.08 s and 2.81.

| The rest of K39 | Today |
|---|---|
| The limit on an agent's audits went from 4.5 times the host's reading to 6 | Put back: with the three jurors that it was set for, the test holds 4.5. With [a lead of six](../a-lead-of-six.md#limits-that-moved) its limits are the measured figures |
| `test_juries_drop_again_after_a_crowd_has_gone_by_decree_or_in_two_weeks` went from 20 hosts left to 30 | 20 is back in `test_a_fifth_of_a_crowd_drops_hosts_again_by_decree_and_never_by_waiting`, where a decree gives the old result. Waiting no longer does, by design: 20 of 100 could be mostly the colluders, who must not reopen a network |
| The life simulator's referee counted only seated jurors | Mended. It had gained the rule, but no schedule reached it: with the product's own rule switched off, 35 schedules all passed. In `tests/lab/test_life.py` newcomers now go before they have seats, and the referee notices that switch on each of three seeds |
| `fixup` was left out of the cheats' test by name | Put back. It has the other cheats' assertion, and is expected to fail, as a known issue of the product: [the cheat still passes](forgery-that-looks-like-noise.md) |
| Five safety mutants aren't run by the tests | Mended. Each now runs on a schedule that is played by hand, in `tests/ledger/test_rare_mutants.py` or `test_replication.py`. Random storms found three of them, at seeds 81, 128 and 220, and not the two of the roll call in 200 s each |
| The simulator's adversary was weakened until K1 and K3 passed | Mended by two stories. In `ruins` every relay may lose its store or be an old copy, and the ledger must halt; it [found a fork](a-block-is-lost-within-one-sync.md). In `partings` founders recover without blocks that a lost or cut-off quorum has, and the right side must stop. Left out is only the case in which no node has any evidence |


A reviewer, a model, later found that fixes to juries had weakened three more tests.

| Test | Today |
|---|---|
| `night()` had gained a second inviter | Put back. It runs with one, and with two |
| `test_any_host_that_is_served_could_be_convicted` let a carrier vote wherever the court would have refused the rest | Carriers are barred as at first. Five hosts of some 6,000 then need [queries over other entries](choosy_cheat_outlives_six_people_with_one_away.md). The test names those five, so any other fails it |
| `test_whoever_leaves_a_host_is_served_while_a_quorum_can_vote_and_the_night_is_not_too_deep` excused any jury of 15% of the peak | It does so only with a third of the peak away. Serving there would let those voters close the network |

**What is left.** The product misses two of these targets, so their tests are expected to fail: `test_a_flash_crowds_busiest_host_has_under_twice_the_mean_load`, and `test_a_cheat_does_not_pass` for `fixup`.
A third, `test_among_four_people_with_two_hosts_each_a_served_hosts_readers_can_suspend_it`, now passes.
