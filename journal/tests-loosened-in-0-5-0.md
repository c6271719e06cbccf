# The tests that 0.5.0 loosened

*The tests named here are those of commit `25a1af8b`.*

A reviewer, who was a model, listed 38 tests that were loosened or deleted between 0.4.0 and 0.5.0. This is what became of each. T4, T6, T9 and T35 to T38 were run again.
The others were judged by reading, and by that reviewer's runs. Another model later checked that each of the 38 has its row, and that every test named here exists and passes, or fails as it is marked.

| Id | Test | Verdict |
|---|---|---|
| T1 | An outside juror fails a forged step | Put back, and it passes since [K14's fix](bugs/a-sampled-forgery-was-released.md) |
| T2 | Two of six people suspend no host | Decided: they are a third, and beyond the promise. The threat model says so |
| T3 | Starved relays, slowed four times | More capacity is work on speed (K59). `test_relays_that_are_short_of_cpu_keep_the_pace_of_blocks` is its expected failure |
| T4 | A full processor ends all queries in 10 s of 60 | The old test required refusals. Its load is now served whole, in 25.2 s at most, and `test_a_gateway_whose_processor_is_full_refuses_nothing_that_it_has_time_for` requires that |
| T5 | Short queues in an overload | Shedding is gone, since [it refused batches for good](a-queue-that-waits.md). `test_service_returns_within_15_s_whenever_a_random_overload_ends` guards the outcome. On slow networks it is a known issue |
| T6 | A late worker waits under 10 s | Put back. It failed with 84.6 s, and [now passes](bugs/a-late-query-waits-behind-its-batch.md) |
| T7 | Late joins steer no draw | Put back at 12 relays and 4 seats. It passes since [the draw's inputs are frozen](bugs/late-joins-changed-the-draw.md) |
| T8 | One host has a prompt until one fails | The cost of racing a lone decliner, without which a staller avoids a rival. [Routing](../docs/routing.md) states it |
| T9 | At most 10 slots | The cost of [sharing by lot](sharing-by-lot.md). A drawn turn stands for many, and the test draws all 40. It gives 26. `test_a_host_adds_only_its_allowance_however_often_it_asks` bounds widths |
| T10 to T12 | Gross cheats get `FAIL` | Put back as expected failures of [K20](bugs/some-cheats-are-never-dropped.md). [Noise is not proof](noise-is-not-proof.md), so one user's answer may only suspend. `test_slips_on_probes_too_drop_it` guards the drop |
| T13 | Newcomers that stop halt no ledger | Put back as `test_one_members_newcomers_that_stop_as_the_epoch_turns_halt_no_ledger`, which passes. Several members' newcomers that freeze at the last moment are [a known issue](bugs/newcomers-stop-just-before-their-seats.md) |
| T14 | One person's two hosts suspend another's | The old test was wrong: [one person needs a second](one-person-needs-a-second.md). `test_most_of_any_gateways_readers_suspend_a_host_and_under_a_third_of_the_people_do_not` guards the outcome |
| T15 | No jury has a veto of colluders | No draw by lot can promise it: at the edge about three juries in ten have one. `test_a_case_that_colluders_veto_is_filed_again_until_it_convicts` guards the outcome |
| T16 | A copied store vouches for no votes | Most ways of telling a copy are gone. [Witnesses](witnesses.md) don't depend on how it was made. `test_rolled_back_relays_wait_for_a_verdict_that_three_fifths_of_the_hosts_have_seen`, `test_stores_from_before_there_were_floors_start_no_second_ledger` and `test_folders_that_are_moved_back_wait_for_the_relay_that_has_the_verdict` guard the outcome, but for that page's exceptions |
| T17, T18 | No door reads, and no operator has two places | Those rules are gone. With [the middle relay](the-middle-relay.md) a door doesn't learn the entry. `test_however_few_people_run_thirty_relays_no_entrys_operator_reads` and `test_paths_share_an_operator_only_if_too_few_doors_are_left` guard the outcomes. The cost is that a door's operator reads 15 of 40 calls, where it read 5 |
| T19 | A lost recovery stops only its own relay | The cost of [stopping both unless one lists the other](recoveries-list-recoveries.md), which prevents a fork. `test_a_recovery_that_the_founders_forgot_stops_the_ledger_once` has that case |
| T20 | Named entries keep a jury from reading | The rule changed, and the old set-up no longer bars them. The test of T17 guards that no entry's operator reads |
| T21 | Only five hosts outlive a gateway's readers | The old list recorded a bug. Such hosts now have [every answer checked](convictable-or-checked.md), and the test requires that the gateway knows each |
| T22 | The ledger runs while a network is closed | The cost of waiting for witnesses. Queries are refused either way |
| T23 | An upgrade waits for the last committer | The old test was wrong for 0.4.0, whose votes [bind the others to that very block](bugs/an-upgrade-goes-on-without-the-last-committer.md). That page's test guards the outcome |
| T24 | A broken rule is noticed on three schedules | The old form fails on the first, and is wrong there: by the commit that changed it, another rule closes that network, so the broken one does no harm. It must now be caught on over half of 12 seeds at each of three sizes, and the true rule must hold on all 36 |
| T25 | Kept and fresh jurors | Gone. `audit/test_circles.py`, `test_sampled_steps.py` and `test_polls.py` guard the outcomes |
| T26 | Workers that think | The strict form is an expected failure and a known issue (K86) |
| T27, T28 | Four times and a size | The middle relay's cost: 25 to 100 ms, and 141 bytes over the old limit |
| T29 | Frames' sizes show nothing | Each stream has its own phase, so that an entry can't know a host by its clock. Sizes compare only at one phase, and must still be equal |
| T30 | Hearings on a home link | Not loosened: the limit was 50 s of load and 15 s more, and is now 65 s of load. Under the old load, all hearings pass in 52 s |
| T31 | Slips on probes drop a host | The old test was wrong when findings fall in two blocks. The drop is still required within 60 s |
| T32 | An agent's step costs 6.1 times | The cost of previews, whose last token is read twice. It is 0.1% |
| T33 | A host that declines and stalls | With T8's race the query isn't queued again. It must still return to that host only once |
| T34 | A fast host's first choices | Routing changed to give a claim of speed fewer. The bound on a boaster is stricter |
| T35 to T37 | The peak's median, relays' warm-up, three stallers | Put back, and they pass |
| T38 | An answer that begins again | The old set-up is wrong: its one kill continues no answer on another host, so there is nothing to notice |

## Expected failures

Those of `gateway/test_open_overloads.py` and `test_checked_load.py` now fail outright at any ending but the ones that they name. So does the test of starved relays if a lease lapses: its fault is a block of 7 s.
Five hosts complete all 74 calls, in up to 28 s. The club with many new keys fails 17 of 717 queries in three ways, which its row now names. The flash crowd gives 2.18.
The slow network's backlog is over its limit on one seed of 12, with 9. That test has since lost its mark, and `test_such_a_network_drops_a_steep_overloads_backlog_within_15_s` has the bug.

We later ran all 100 marked cases with their marks off, the real engine's too, and read where each test stopped. All failed, and none in its set-up.
Seven accepted any failure of a query, and now accept only their own: in `test_scouts.py`, `test_register.py`, `test_long_examples.py`, `test_slow_relays.py`, `test_broken_grammars.py` and, twice, `test_short_of_cpu.py`.
The last two also fail outright if an ending is late.

On `987d3278` we did so again with 137 cases of 125 tests, of which 17 use the real engine. All marks were strict, and all cases failed. One failed in its set-up, and so hid [a refusal](bugs/silent-colluders-veto-in-a-divided-pool.md).
Eleven more would have taken another failure for theirs, and no longer do. And any mark excused a helper's assertion, such as that of a right answer in `completed`. `tests/expected_failures.py` now forbids that.
Eight tests were missing from their rows of the known issues. Fifteen others show limits of the design, and only the threat model names them.

## Skips

In CI, a test on network namespaces fails if it runs as root on Linux and lacks a program. It skips itself only without root, or where the kernel refuses.
The test of a closed terminal failed under `nohup`, since its host inherited the ignored signal. It now gives the host the default.
