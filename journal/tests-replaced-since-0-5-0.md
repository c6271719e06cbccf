# A second reading of the tests replaced since 0.5.0

*The tests named here are those of commit `25a1af8b`.*

A test may be replaced only if it was wrong or its mechanism is gone, and by one as strict about the outcome. A reviewer, who was a model and wrote none of the changes,
read every hunk that removes a line from a test, from `636448a9` to `8d36cee2`. The lab's checks have lost no line.
It ran the old files' changed tests on `197db741`, but for those of the commands and of llama.cpp. Three files no longer import, and many tests stop at a changed function. Those were judged by reading.

## Checks that were lost, and are back

| Test | What was lost | Now |
|---|---|---|
| `gateway/test_overload.py`, jurors | After the count of completions failed with 73 of 74.07, a kinder measure replaced it | Both are asserted. The count failed in one case, until [a fix](bugs/an-overload-completes-73-calls.md) |
| `gateway/test_short_of_cpu.py`, a burst past half time | Doors were mocked once it failed | It runs both ways, and is expected to fail with real doors |
| `gateway/api/test_endings.py`, an overdue answer | That it is overdue 0.1 s before its deadline, and the case of two overdue choices | Both pass |
| The lab's `lopsided` storms | No storm ran on repeated seats, which an upgraded ledger has for an epoch | One does in `ledger/test_repeated_seats.py`, and passes. The story of a recovery on them is not back |
| `routing/test_slots.py`, shares of slots | A model that no member serves | Its texts have no slots, and that is tested |
| `routing/test_slots.py`, rations | That one asker can't spend another's ration | **Fails**, and is [a known issue](bugs/one-asker-spends-a-texts-ration.md) |
| `models/llama/test_spelt_values.py` | 3e-150 in a range up to 1 became 1e-150, and the test of ranges now expects such numbers to be denied | The old case **fails**, and is [a known issue](bugs/grammars-changed-values.md) |

**The overload's measure.** On seeds 1 to 8, 0.5.0 counts 74 to 78 calls (mean 76.8), and the new code 74 to 81 (77.0). So it was no slower on `197db741`. Moving the window by up to 3 s moves a count by up to 8,
and 0.5.0 itself fails on seed 7. But shares of service come out 0.6 and 0.9 higher under the same limit, so they are not as strict. The count stays, though a change that only shifts the random stream can fail it.

## Weaker, by a rule that was chosen

| Tests | Verdict |
|---|---|
| `ledger/test_seating.py`: a tree's third, by invitations, a departure or a death, and after the upgrade | The old forms that assert no third fail: one founder's default invitations can buy 6 of 10 seats. [Colluders now come before trees](single-seats.md). Two tests have one guest fewer for that reason. `test_committee_bounds.py` guards both bounds |
| `audit/test_circles.py`: fifty steps | A sampled step may [wait 2 s more](bugs/a-sampled-forgery-was-released.md). The old form happens to pass |
| `audit/test_borrowed.py`: a stranger spends a host's ration | Keeping the text was the leak K35. The outcome, that an entry sees no length, is now tested within one of three padded sizes |
| `routing/test_duties.py`, `test_slots.py`: uninvited hosts | They have no slots. The bound on free keys is stricter, and a host may take two more looks |

## Accepted

| Tests | Verdict |
|---|---|
| `ledger/test_seating.py`: any trees, safe sizes, counts of seats, untried relays, dusk, notices | Repeats are gone. The search of every limit is stricter, and two expected failures now pass |
| `ledger/test_draws.py`, `cli/test_lopsided.py`, `ledger/test_repeated_seats.py` | The same outcomes, and 60 random schedules. One `leave` that was allowed is now refused |
| `ledger/test_bulletin.py` | A wish for several slots was K42. Allowance and narrowing assert what they did |
| `routing/test_listed_texts.py`, and the rest of `test_slots.py` and `test_borrowed.py` | Keys replace tags, and three expected failures now pass |
| `gateway/api/test_choices.py`, `test_replies.py`, `test_delivery.py` | Their mechanism is gone. `test_endings.py` has the outcomes, over a real core |
| `audit/test_readers.py` | Passes now include a sample's. Held hearings are the right count of a circle's readers |
| `ledger/test_rolled_back.py`, `test_witnesses.py`, `test_late_witnesses.py`, `cli/test_recover.py` | Their set-up lost a verdict without a forfeit, which was the bug. Same assertions |
| `ledger/test_framing.py` | It asserted K29. One person can still have the host suspended there |
| `net/test_private_addresses.py`, `models/test_standin.py`, `test_fitting.py` | They asserted K52, K102 and K97 |
| `ledger/test_invitation_links.py` | A redemption now has an effect, and can be revoked until its node joins. No one else gets in |
| `overlay/test_choice.py`, `test_growth.py` | `test_register.py` has the lost disk, and a table that overflows |
| `cli/test_condition.py` | A resting host now follows the ledger, so its figures must keep up |
| `models/llama`: downloads | A server replaces mocks, which is stricter |
| `models/llama`: required calls, loose tools, control tokens, raw prompts | What they now ignore is dropped by the gateway, and tested there. The loose tool's test moved there too |
| All others | Only mocks, arguments, further cases, or marks removed from tests that now pass |

**A mark hid a regression.** Beside one user's overload, a light user lost 93 of 320 tool calls on `197db741`, and 29 under 0.5.0. It came with `5176f539`. [That bug's page](bugs/a-heavy-user-outwaits-light-ones.md) has the figures. That commit's change to doors is undone, and the mark now excuses only a fifth of the calls.

## Later changes

Another reviewer, also a model, read every hunk that removes a line from a test or marks an old test as failing, from `44ae5eaa` to `b5b402f5`. It wrote none of them. The lab's checks are unchanged.

| Test | Verdict |
|---|---|
| `models/llama/test_any_order.py`, an optional key that nothing fits | **Eased** in `f4b21a6d`: its keys now follow the schema's order, and the old form fails. Such a schema [keeps its order again](bugs/grammar-fixes-brought-four-faults.md), as in 0.5.0. Another order for it is back as an expected failure, among the unusual objects |
| `relay/test_crowding.py`, an even burst | **Now an expected failure**, with the same assertions, since its fix was [undone](bugs/a-heavy-user-outwaits-light-ones.md). It is a known issue |
| `gateway/test_open_overloads.py`, a light user's calls | Stricter. All four seeds now run, and over 32 refusals fail despite the mark |
| `node/test_failed_starts.py`, a failed `stat` | Accepted. It compares the same files, and those in folders too. It would no longer notice a new empty folder |
| `gateway/api/test_bursts.py` | Accepted. Requests gained a `max_tokens`, which the scripted core ignores. Counts, timing and limits are the same |
| `models/llama/test_compiler.py`, `test_crafted_requests.py` | Accepted. Set-ups became functions that new expected failures share. Cases and assertions are the same |

## The texts of the test of quotes

After seed 5 failed, the seeded test of `overlay/test_quotes.py` changed from the benchmark's prose to independent letters. A second reader, a model, checked that.
**The test was wrong, but its failure also pointed to a bug, which the new texts cannot show.**

- The test was wrong to take its texts for private. That prose is cut from one corpus, so a text can lie wholly inside a template. No rule can then both keep it from its readers and refuse no template.
- But the reason given was that all *sampled* pieces lay in the template, and that also happens to a text with words of its own. We added private characters to a template of 2,000, and sent an edit in an outage.
  A reader carried it in 5 of 8 runs with 200 of them, 3 with 500, 1 with 1,000 and none with 2,000. The new texts never put a private field in a template.
- The first generator was never committed, so we can't say which of the two seed 5 was. Two reconstructions passed all 12 seeds.

The new generator stays. `test_no_reader_of_a_field_in_a_long_template_carries_it_after_an_edit` has the lost case, and failed until [a fix](bugs/pieces-missed-texts-and-refused-templates.md).

## A race in the test of a kill

`test_an_answer_continues_on_another_host_after_a_kill` failed once on a very crowded machine: the answer was whole, and had one host. The test asked seven hosts in turn which had a stream, and killed that one.
Nothing kept the writer from finishing first, which takes it under 4 s. With the kill put off until then, the test failed in the same way. A rival that outlasted the writer would look alike, and the failed run's log can't tell the two apart.

Now the first writer keeps back its last token, and the gateway says which host that is. The request and all four assertions are unchanged. It passes with the late kill too, though the gateway may by then have left the writer for its silence.
The reviewer of the later changes wrote this one, so it has had no second reader.

Another reader, also a model, accepted the replacement of `test_an_answer_continues_on_another_host_after_a_kill`, by reading. Its request and assertions are the old ones, and its writer can no longer finish before the kill.

## From `70bee101` to `a1383f33`

A second reader, a model, read these changes, and did not run them. The old form of the test of aged keys is back beside the new one, with its expected failure.
Two changes came later. A mock in `test_marks.py` gained `leaping`. And `test_lopsided.py` failed once when `leave` was rightly refused by its second check, so it now takes either check's words.

| Test | Old | New | Reason | Verdict |
|---|---|---|---|---|
| ledger/test_witness_limits: a_late_witness_stops_snapshots_from_a_recovery | 40 s running, 30 s outage | 15 s and 5 s | older snapshots no longer resume, which the set-up needs | **A fault test's timing changed: against the rule's letter.** Same assertion; the old timing remains in snapshots_from_a_recovery_wait_for_witnesses with a stronger outcome. Acceptable as a replacement |
| ledger/test_open_collusion: a_cheat_that_ages_its_own_keys | 16 spoiled answers a key; load 0.02 xfail | 1.6 / IDLE_RATE = 4.8; 0.02 passes, 0.005 xfail | a third are now audited; measured 3.3 | **Less strict, by 3.3 times.** 0.02 passes only through the test's own constant. It assumes that no gateway has an open case, even at load 0.1, which held with 16. Keep 16 there |
| audit/test_cases: only_routine_audits_spare_the_slowest | Rate 0.25: no juror spared | Case removed; rate 1.0 spares; four new cases don't | the old rule caused 50072 | **Reversed.** A change of design. Same tolerances; no case here covers the alarm's rate |
| llama/test_spelt_values: a_number_with_an_exponent_is_allowed_just_if_it_is_in_range | Mantissa bounded on the outer side | On both sides | Made-up exponents | **Less strict:** more valid numbers may (must) be refused. 2.5e3 is an xfail and in the known issues |
| gateway/test_heavy: text_flows_at_the_pace_of_its_frames | Also under half of the signature checks | That assertion is deleted | batching is gone (K49) | **Less strict** on cost, which nothing here now bounds. Timing the same. Justified |
| lab/ledgersim/storm `_redial` | A follower with only dead twins stays cut off | One link moves to the living twin, after the storm | real links redial | **Eases the scenario**, but no checker, limit, fault or random draw changes. Only if all entries are dead, and the new one is a liar too. Acceptable; the storm can't show a real failure to redial |
| ledger/test_invitation_links: a_link_belongs_to_the_first | 20 s offer; joins after expiry | Day's offer; joins three epochs later | late admission was the bug | **Workload changed, outcome reversed.** Other assertions the same, and a new test holds the boundary. Acceptable |
| routing/test_old_blocks | Plain passes, thinking xfail | Both pass; four cases that passed after 1be5e42b are xfails since 31496d8b | | Stricter than 70bee101, but less so than 1be5e42b. In the known issues |
| gateway/test_heavy, other tests | MANY_CIRCUITS patched | 300 more circuits counted | | As strict |
| relay/test_crowding: a_burst_that_is_spread_evenly | xfail | Small shares pass, long ones xfail | | As strict |
| relay/test_crowding: few_of_a_burst (added since the base) | No warm-up | Deleted in 2817e388; back with 10 s of warm-up in fe68c406 | it passed without the rule | Same limits; stricter by the journal's counts (424 against 1,067) |
| gateway/test_busy_jurors: slow_jurors_do_not_keep_a_batch | Default seed, xfail | Seed 1 passes, seed 3 xfail | | As strict; the bug is still open |
| cli/test_open_starts: a_host_starts_as_a_witness | Mock, xfail | Deleted; real processes in test_host_model. File renamed | | Stricter |
| ledger/test_forgeries | MAX_READERS seats | most_readers(roster) | | Same target; follows the product |
| audit/test_lottery helper | No `busy` | busy=True | | As strict; the idle rate is in test_old_keys |
| lab/checks/answers | 1 in 10,000 | 1 in 25,000 | | Stricter |
| lab/operators apply_recovery | Undated | Dated by the machine's clock | None given | Follows the new argument; no excuse. Recoveries applied through it are always fresh |
| Mocks in cli/test_departures, node/test_leaving | folder.permitted | visitor.permitted | | Same |
| net/test_sqlite_store: damage_anywhere | Skipped a raised format number | No skip | | Stricter |
| Seven xfails: scouts, long_examples, slow_relays, broken_grammars, short_of_cpu (two), register's twin | Any failure | Only the named one | | Stricter; same loads |
| overlay/test_register: a_chat_that_has_left_its_twin | xfail, outage | xfail, outage and new `entries` | | As strict |
| overlay/test_repeated_openings: no_reader_of_a_second_question | no_entry | Also disjoint sides | | Stricter |
| gateway/test_true_causes pause_a_reader | First unbarred host | Skips paused ones | | Same for one pause; a second now pauses another |
| gateway/test_queue: service_returns_within_15_s_on_a_network... | xfail, with a hard stop at 16 | Plain, under 8 | None given | Stricter |
| ledger/test_recoveries_and_founders: two_recoveries_stop | xfail; any node stops | All stop | None given | Stricter |
| ledger/test_given_up_blocks: a_follower_..._misled_goes_back | No hand-over | 0 or 2, and a further asserted wait for the same committee | None given | As strict; the last limit is still 20 s |
| cli/test_strange_entries | xfail | Plain, and must name the setting | None given | Stricter |
| api/test_pipelined_arrivals: a_third_request | xfail | Plain, and checks the second's wait | None given | Stricter |
| gateway/test_overload's parameters; overlay/test_sides' fixture; test_register's `known` to `found` | | Rearranged | None given | Same cases |
| api/test_open_lists | | Renamed test_long_lists | | Same |

## From `d3854254` to `217e1ae3`

A model that wrote none of these changes read each one that removed or altered a line of a test. It didn't read those that only add lines, or run any against older code.

| Test | Change | Verdict |
|---|---|---|
| cli/test_departures: behind_entries | Simulated relays replace a mocked count | As strict for dead and frozen relays. The hint's test and the case of an unknown count are gone |
| cli/test_dead_proxy | Takes the refusal after the host has stopped | As strict, since a plain test now has the command work while it runs |
| gateway/test_unpaid_retries | 400 whole queries in 15 s replace a budget's count | Stricter |
| ledger/test_slow_disks | Its disk holds back writes that no one awaits | Same limits, on a model that follows the store's new rule |
| node/test_failed_starts | Trusted juror A, and then B, leaves B and not none | As exact, but it accepts that a failed start replaces a juror |
| Five guards in overlay/ | Each runs with two lengths | Stricter |
| The others | Lost an xfail mark, gained cases or share a set-up | As strict, or stricter |

## From `72f41927` to `b021877a`

A model that wrote none of these changes read them all. It ran the changed tests on `b021877a`, where each passed or failed as expected, but not on older code.
No test was deleted, and none that passed is less strict. One expected failure has a new workload.

| Test | Change | Verdict |
|---|---|---|
| ledger/test_forgeries: silent_colluders_withhold_no_held_answer_at_night | The xfail case has 100 hosts present, not 86, at which it failed in its set-up | **Workload changed.** Acceptable: the four passing cases are the same, and 86 stays in `test_a_divided_pool_takes_held_answers_deep_in_the_night`. That asserts only that there are enough readers, so restore the old case once it passes |
| ledger/test_forgeries: the two outages of one pool | Share a helper | Same assertions. The mark no longer excuses a refusal |
| audit/test_polls: floods; gateway/test_undecided: an_honest_part; overlay/test_checkup: smallest_shares | `lost_to` with one code | Stricter. Every failure still counts, and the mark excuses only that code |
| ledger/test_lease: ends_20_s; overlay/test_register: twin; overlay/test_scouts: all_moved; relay/test_crowding: spread_evenly; gateway/test_batches: slow_start | A side assertion became `pytest.fail` | Stricter. Same conditions and limits, which the mark no longer excuses |
| gateway/test_batches: workers_think; api/test_delivery: strict_validation | A refusal, or an invalid field other than `finish_reason`, fails outright | Stricter |
| audit/test_trusted_jurors: usual_lead; overlay/test_register: `send`; overlay/test_repeated_openings: carrier | Set-up calls `Sides.add`, since the sets are frozen | As strict. The same records get the same operators |
| audit/test_trusted_doors (two), ledger/test_witness_limits, node/test_failed_starts, overlay/test_quotes (two) | Lost their xfail marks, and one gained cases | Stricter |
| Every xfail, through `tests/expected_failures.py` | A mark excuses only a failure in the test's own body | Stricter |
