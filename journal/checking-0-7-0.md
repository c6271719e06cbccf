# Checking 0.7.0 against earlier bugs

**Problem.** 0.7.0 replaces several mechanisms with general rules. Each old mechanism had been fixed many times, and a
new rule can undo a fix that no test of its own covers.

A tester, a model that wrote none of those rules, ran the scripts of earlier bugs and new random scenarios. Whatever
failed ran again on 0.6.0, commit `25a1af8b`. The first half ran on `a0de1d08`, and the rest on `677656a7`. Up to 17
scripts shared 11 cores, so their timings mean little. The scripts are not in the repository.

## The scripts

| Result | Scripts |
|---|---|
| Held as they were | 175 |
| Held in a copy whose set-up was adapted, with the same load and limits | 8 |
| Failed or stopped on crowded cores, and held when run again | 4 |
| **Held on 0.6.0, and failed now** | **2** |
| Failed on both | 5 |
| Stopped before their check on both | 11 |
| Stopped before its check, and not compared | 1 |

The two regressions:

- [A whole call came with `length`](bugs/one_call_is_asked_for_and_two_are_written.md), since no mask ends an answer after
  a text argument. That is fixed.
- [One lying juror writes every answer among five people](bugs/one_liar_takes_all_queries.md), since their second entry
  leaves two jurors. That is open. Its test had passed all along, on a seed in which the liar reads nothing.

The rest, by name:

- **Run again:** `outage_hands_juries_to_colluders` served 83% and then 100%, where 90% is asked.
  `many_messages_make_other_queries_late` failed on both versions when crowded, and held twice on each with four cores.
  `repaired_relay_says_it_is_copied` didn't meet its damage once, and `one_schema_makes_a_gateway_refuse_everything` lost
  a port.
- **Failed on both:** `tool_calls_stay_slow_after_overload` (16.3 s, and 22.7 s on 0.6.0), `deadline_missed_in_burst`
  (none late, but none of its long answers complete), `system_prompt_before_a_document_is_not_cached`,
  `own_system_prompt_is_read_for_every_chat` and `one_picture_ends_a_conversation_for_good`. The last two are
  [no bugs](documents-and-long-readings.md#two-scripts-that-fail-are-no-bugs).
- **Stopped on both,** so they check nothing now: `dead_entries_are_kept`, `audits_ignore_private_cache`,
  `short_link_keeps_relays_down_after_a_power_cut`, `returning_relay_asks_the_dead_for_its_snapshot`,
  `restart_in_a_closed_network_loses_findings`, `slow_start_answers_the_roll_without_its_votes`,
  `system_prompt_reaches_the_bulletin`, `responses_silent_while_thinking`, `held_text_never_expires`,
  `salt_outlives_conversation` and `jurors_who_cannot_judge_are_counted`.
- **Not compared:** `json_mode_garbles_keys`, whose network of Granite hosts didn't start.
- **Not run:** those that need an earlier release or another Python, most that need Granite, and the whole records
  against every promise.

## Random scenarios

| Seeds | Runs | Broke a check |
|---|---|---|
| From 7300000 | 9 | None |
| From 7400000, with `shared_operators` | 44 | 7400023 |
| From 7500000 | 17 | 7500004 and 7500010 |

**Two are not traced.** Seed 7500004 breaks `completions` on both versions with one refusal behind a home link. Now
three more of 310 queries fail in calm, the first a tool call that runs out its deadline. Seed 7500010 has one
`answer_disproved`, which 0.6.0 lacks. It falls while the fuzzer runs among cheats, as in [three known
seeds](bugs/leads-not-followed.md#followed-and-no-bug).

**Seed 7400023** breaks `outages_refuse`, which 0.6.0 keeps, but the refusals are true. Full disks and colluders halted
the ledger. Block 49 came at 100.5 s, block 50 at 119.5 s, and block 51 at 135.5 s. Block 50 left gateways without a
lease, presumably because it was proposed long before. The check counts a head's age from when it was first seen, so it
doesn't accept `no_committee_majority` for five queries. We left the check as it is.

**Seed 7011,** with `shared_operators`, lost 49 queries where 0.6.0 lost 32, and was 1.5 s late in `service_returns`. We
suspected the two sides. But one gateway's home link is full on both versions: it sends 122 of the 125 KB/s that it has.
After that link stalls for 7 s, the backlog decides which queries are shed. `service_returns` counts from the last
refusal, and one at 204.7 s that 0.6.0 happened to serve makes the difference. The same scenario with other seeds shows
no trend:

| Seed | 7011 | 1 | 2 | 3 | 4 | Sum |
|---|---|---|---|---|---|---|
| Queries lost, 0.6.0 | 32 | 71 | 56 | 30 | 50 | 239 |
| Queries lost, `a0de1d08` | 49 | 61 | 51 | 31 | 62 | 254 |
| Slowest return in seconds, 0.6.0 | 10.2 | 16.1 | 15.5 | 5.0 | 14.7 | |
| Slowest return in seconds, `a0de1d08` | 16.5 | 15.7 | 13.8 | 11.0 | 8.8 | |

Each version is late on two of the five.
