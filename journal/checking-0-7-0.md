# Checking 0.7.0 against earlier bugs

**Problem.** 0.7.0 replaces several mechanisms with general rules. Each old mechanism had been fixed many times, and a
new rule can undo a fix that no test of its own covers.

A tester, a model that wrote none of those rules, ran the scripts of earlier bugs and new random scenarios. Whatever
failed ran again on 0.6.0, commit `25a1af8b`. The first half ran on `a0de1d08`, and the rest on `677656a7`. Up to 17
scripts shared 11 cores, so their timings mean little. The scripts are not in the repository.
[All of them ran again](#the-scripts-at-the-end) at the end of the release.

## The scripts, early in the release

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
  leaves two jurors. The gateway now refuses queries instead. Its test had passed all along, on a seed in which the liar reads nothing.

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

A later tester traced two of them:

- **Seed 7500004** breaks `completions` on both versions, since [its slow jurors are full](bugs/slow-jurors-fill-up-first.md).
  Two of its five honest hosts read 1,000 tokens a second, and are busy all the time on both. About 130 held hearings
  wait over 20 s on each. On `677656a7` three of 310 queries fail in calm, on `8d9e60bd` two, and on 0.6.0 none.
- **Seed 7500010** has one `answer_disproved` on `677656a7`, and passes on `8d9e60bd`. A cheat that was being fuzzed
  signed a token with the right text and the id 2^32 - 1. Jurors rightly failed it, as in [three known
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

### Four hundred more

Another tester, also a model, ran seeds 5100001 to 5100400 on `8d9e60bd`, at 48 s of CPU each. They had 461,157 queries.
**No check of an ending, an answer, a verdict, a ban or a refusal broke.** We didn't set `shared_operators`, so `private_views` was not tried.
Six broke `completions` or `service_returns`, all for lack of room. We logged why their queries failed, and hosts' busy time or the gateway's uploads.

| Seed | `8d9e60bd` | 0.6.0 | Cause |
|---|---|---|---|
| 5100087 | 1 of 253 lost, and service returns after 17.2 s | 11 of 691 lost | [Full jurors](bugs/slow-jurors-fill-up-first.md), after two gateways wake |
| 5100118 | 13 of 712 lost | 12 of 712 | Full jurors |
| 5100185 | Service returns after 16.6 s | 16.8 s, and 1 of 170 lost | Full jurors, after a batch |
| 5100285 | 7 of 580 lost | 14 of 581 | Full jurors |
| 5100394 | 1 of 233 lost, and service returns after 16.4 s | **Passes** | Full jurors, after two gateways wake. Both versions then refuse tool calls: 17 in 15 s now, and 11 in 7 s before |
| 5100273 | 4 of 177 lost | **Passes** | A full home link, as in seed 7011. On both versions hearings take 72 to 97 of its 125 KB/s, and it has just stalled for 5 s |

In the first five, the slowest hosts are busy all the time, while the fastest mostly have room. We ran only these six on 0.6.0, so we don't know how many of the others it fails.

### After the last fix

A further tester, also a model, ran seeds 5200001 to 5200400 on `d3c3f7fe`. They had 499,826 queries. **Again no check of an ending, an answer, a verdict, a ban or a refusal broke,** and `private_views` was not tried.
Nine broke `completions` or `service_returns`, each for a known cause. We traced them as above, and ran only these on 0.6.0, which fails eight of them.
Losses are those of the queries that broke the check on `d3c3f7fe`, or else on 0.6.0.

| Seed | `d3c3f7fe` | 0.6.0 | Cause |
|---|---|---|---|
| 5200028 | 21 of 720 lost | 22 of 730 | [Full jurors](bugs/slow-jurors-fill-up-first.md), after a long halt |
| 5200037 | 9 of 179 lost, and service returns after 16.7 s | 12 of 199, and 16.7 s | Full jurors, after a batch |
| 5200083 | 11 of 391 lost | 15 of 394 | Full jurors, among five honest hosts |
| 5200155 | 33 of 573 lost, and service returns after 15.5 s | 28 of 581, and 15.4 s | Full jurors, after a gateway wakes |
| 5200224 | 34 of 723 lost | 31 of 723 | Full jurors, among five honest hosts |
| 5200352 | Service returns after 15.6 s | 2 of 605 lost | Full jurors, after most relays were mute |
| 5200020 | 21 of 482 lost | 13 of 481 | A full home link, which had stalled half a minute before. The refusals name it |
| 5200239 | One `answer_disproved` | The same | The lab [fuzzed a cheat](bugs/leads-not-followed.md#followed-and-no-bug), which signed a token with the right text and a wrong id. Jurors rightly failed it |
| 5200079 | One `answer_disproved` | **Passes** | The same |

## The scripts, at the end

Another tester, also a model, ran all 226 scripts and eight saved scenarios on `8d9e60bd`. That includes those that need
Granite, 0.2.0 or another Python. Eleven at a time shared eight cores, and the run took an hour. **It showed no
regression,** but [three scripts fail in some runs](#three-that-fail-in-some-runs), and one of them may have got worse.

| Result | Scripts and scenarios |
|---|---|
| Held as they were | 203 |
| Held in an adapted copy | 28 |
| Failed in some runs | 3 |
| Stopped before their check, even when adapted | 0 |

Twenty more commits had changed the source by `59470ad9`, so 170 of the quicker ones ran again on that. Two of the three
unsteady ones were among them, and failed. One adapted set-up stopped, since it copied a gateway's key without its sides, which a gateway now notices. It
held once mended, and so did all the others.

### Three that fail in some runs

Each is a [known issue](../docs/known-issues.md#refusals-and-delays). The repeats ran in turn with 0.6.0 or beside it,
on cores that other scripts used too. Every run is listed.

| Script, and what it asks | 0.6.0 | `8d9e60bd` | `59470ad9` |
|---|---|---|---|
| `tool_calls_stay_slow_after_overload`: a median of at most 15 s | 17.1, 18.1 | 14.7, 14.9, 26.7 | 27.9, 19.5, 18.0 |
| `starved_relays_starve_their_ledger`: no query of 1,625 refused for want of a lease | 0, 0, 0, 0, 0 | 56, 30, 0, 0, 0, 0 | |
| `deadline_missed_in_burst`: no answer of 60 late | 59, 59, 0 | 0, 0, 0, 0 | 0 |
| ... and some of those complete | 1, 1, 1 | 0, 0, 3, 2 | 0 |
| ... and some of 1,000 short ones | 0, 6, 0 | 0, 77, 77, 77 | 71 |

- **Tool calls** wait behind the overload's backlog on both versions. Each figure is the median of only 18 calls, so
  these runs can't rank the versions.
- **Starved relays** failed only on 0.7.0 here, but [0.5.0 failed two runs of
  three](bugs/starved_relays_starve_their_ledger.md). We suspected that coded blocks cost more CPU. They don't: side by
  side, 30 idle relays took 0.313 and 0.252 of a core, and 0.317 and 0.256 on 0.6.0. Either is more than the script's
  fifth of a core. Under its load they made 9 to 19 blocks of 30, against 13 to 22. We can't rule out a small loss.
- **The burst** is never late now. The gateway ends queries early for that, so on busy cores none may complete.

### What was adapted

Each copy keeps its load and limits, unless its row says otherwise. These met a rule of this release:

| Rule | Script | The copy |
|---|---|---|
| [No reader becomes a carrier early](two-sides.md) | `changed_entries_carry_what_they_read` | Doesn't wait for the gateway to be ready. All ten turns are refused as `no_relays` |
| | `damaged_store_lets_an_entry_read` | Has no standby, so the carriers are named in `entries`. The setting goes at the restart |
| | `new_completion_is_refused_as_no_entry` | Adds six people with only a relay, who can stand by. Any refusal fails it |
| An operator changes sides only after a week | `cut_off_answer_hides_its_reader` | Demands that the host of an entry that has left gets none of 80 conversations |
| Five people have two entries | `power_cut_makes_a_gateway_doubt_its_record` | Switches one of them off. Any refusal fails it |
| | `choosy_cheat_outlives_five_people` | Picks a cheat who runs no entry, and so can write |
| Refuse, and don't weaken a check | `one_liar_takes_all_queries` | Picks such a liar. Refusals take seconds, so after one it asks 16 at a time. The liar wrote none of the last 100, which were all refused as `no_jury`. Service resumed once it was expelled |
| [Every recovery needs a witness](witnesses.md) | `join_erases_the_last_copies` | Starts the hosts after the recovery |
| | `restart_in_a_closed_network_loses_findings` | Recovers with `--witnesses 1`, and kills the gateway, which could file its case again |

These met an earlier release's rule:

| Rule | Script | The copy |
|---|---|---|
| Restarted relays wait for witnesses | `slow_start_answers_the_roll_without_its_votes` | Starts two hosts that have not seen the ban |
| | `leap_keeps_verdicts_of_a_lost_branch` | Restores six hosts with the relays. Only the gateway returns, since the seventh host would rightly stop the ledger |
| No tree gets a third of the seats | `short_link_keeps_relays_down_after_a_power_cut`, `returning_relay_asks_the_dead_for_its_snapshot` | Exempts the founder first |
| Only listed texts are shared | `audits_ignore_private_cache` | Has the stranger list its guesses with `public`. None of 22 left the cache |
| Linking one's conversations is a choice | `own_system_prompt_is_read_for_every_chat`, `system_prompt_before_a_document_is_not_cached` | Sets `cache` to `own`. Both fail by default |
| A request keeps its meaning, or is refused by name | `one_picture_ends_a_conversation_for_good` | Asks for that refusal, where the original asks for an answer |

In the rest, only the set-up was out of date:

| Script | The copy |
|---|---|
| `held_text_never_expires`, `salt_outlives_conversation`, `responses_silent_while_thinking`, `founders_fork_from_genesis`, `follow_up_waits_for_every_verdict_ever_given` | Uses today's names and arguments |
| `system_prompt_reaches_the_bulletin` | Likewise. It fails if the user lists the text, so its check works |
| `entry_without_echo_wedges_gateway` | Follows its path through a middle, and checks that the fault was met |
| `dead_entries_are_kept` | Finds the six entries from the gateway's key, since only three are linked. It is served after 6 s |
| `abstainers_leave_a_cheat_no_jury` | Takes the verdict as proof that jurors judged, since junk now counts as a gross error |
| `jurors_who_cannot_judge_are_counted` | Gives hosts 1 GB. With 0.3 it got no audited answer |
| `one_busy_reply_of_the_hub_stops_a_host` | Gives its six other hosts an empty cache of models |

The last of those stopped twice before its check, after 180 s. Its other hosts found this machine's copy of the model,
and seven self-tests then shared busy cores. 0.6.0 got through in 134 s. The difference may be the low priority at which
models now run, but we didn't test that. The copy takes 37 s.

**Not checked.** We ran no `--control`, and took no fix out to see a copy fail. A script that held as it was may check
less than it once did. `deleted_hashes` still finds a deleted value in SQLite's log, but it tests the store alone, and
gateways [no longer keep hashes](two-sides.md).

## The scripts, after the last fix

The tester of [the last scenarios](#after-the-last-fix), a model, ran all 226 scripts and eight saved scenarios on `d3c3f7fe`, with the adapted copies unchanged. Up to 28 at a time shared 32 cores. **It showed no regression.**

| Result | Scripts and scenarios |
|---|---|
| Held, as they were or in their adapted copy | 231 |
| Stopped in their set-up, and held in one more run | 2 |
| Failed, and was not run again | 1 |

- **`tool_calls_stay_slow_after_overload` failed,** with a median of 15.7 s where 15 are allowed. It [fails on 0.6.0 too](#three-that-fail-in-some-runs), and stays a known issue.
- **The other two unsteady scripts held,** in one run each. Starved relays refused none of 1,625 queries for want of a lease. No query of the burst was late, and 97 of 1,000 and 2 of 60 completed.
- **Two never reached their check.** In `leaders_propose_invalid_blocks`, a host found its port taken. Scripts and test networks claim ports from one range in different ways, so they can collide.
  In `failed_views_end_a_recovery_for_good`, not all of twelve relays had answered after 90 s. That may be the same, but its nodes' logs were not kept, so we don't know.
