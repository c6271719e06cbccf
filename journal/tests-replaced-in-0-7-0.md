# A second reading of the tests replaced in 0.7.0

*Old tests are named as in commit `25a1af8b`.*

A test may give way only if it was wrong, its mechanism is gone or its rule was replaced, and then to one of the outcome. A reviewer, who was a model and wrote none of the changes,
read every changed or new file under `tests/` and `src/hearthnet/lab/`, from `25a1af8b` to `677656a7`. Of the eight files that were deleted whole, it read the tests' names. About 210 tests are gone or renamed.
It ran the restored cases, and those below that have figures, and judged the rest by reading.

## Checks that were lost, and are back

| Test | What was lost | Now |
|---|---|---|
| `llama/test_spelt_values.py`, no letter follows an integer | It went with its rule, and nothing tested its outcome | It failed on a real model, and passes since the fix: [row 22E became 220](bugs/a-letter-after-an-integer-begins-an-exponent.md) |
| `ledger/test_captured_juries.py`, colluders keep no cheat listed | An expected failure came to pass by allowing four juries, and not one | One jury is tested too. It **fails** beside 46 and 55 honest holders, where 3 and 1 of ten cheats outlast it, and passes from 70 |
| `ledger/test_held_models.py`, colluders who say that they lack a model | The night of 86 members in 200 became one of 120 | **Fails**: the model is refused with 105 or fewer present. 0.6.0 served on, though it closed at the same counts if they left instead |
| `llama/test_strict.py`, 15 answers each with stops, thoughts and hand-overs | Failed answers came to count. Of finished ones, only 6 and 14 had thoughts | Only finished ones count. Further seeds follow the same 300 until there are enough |
| `models/schemas.py`, an answer fails only if it is wrong | A new excuse for long numbers, which used the gateway's own reader. One answer needed it | No excuse. The validator reads each number both as a float and exactly |
| `ledger/test_framing.py`, a host is served while a quorum can vote | It skipped towns under the roster's own `needed` | It skips only those with under four holders, the smallest pool |
| `audit/test_circles_with_colluders.py`, who draws calls | It compared two halves of the hosts by a list that no longer means anything | No host has twice its share. The most is 9 calls, beside a mean of 6.7 |
| `llama/test_any_order.py`, no key is repeated | It would have passed if every object were refused | The same object completes with two different keys |

## Changed, with a reason that holds

| Test | Verdict |
|---|---|
| `ledger/test_seating.py` and `test_committee_bounds.py`, the odds of a draw | They take the committee's new size for 151, at the same one in a million. The night among 400 relays had given way to one among 600. Both now run, and pass |
| `overlay/test_middles.py`, entries that slander | The list is sent once a link, since a second would now undo it. The limits are the same |
| `ledger/test_follower.py`, a dripping relay, and `test_deltas.py`, a page's heads | The drip takes its one step from the archive, since a page's changes are now packed. The page is packed before the same checks |
| `relay/test_survey.py`, changed by its tester | The names are kept in a sorted list and not a set. The same values are expected |
| `ledger/test_hindrance.py`, any host that is served could be convicted | It has 140 seeds for 80, since one kind of case fell from 93 to 28. Seed 131 then failed, and the rig was changed: 15 s had passed with no door finding a dead host. The old rig fails on that seed under 0.6.0 too. Of 400 seeds, it fails today on one more, 304, with the same gap |
| `llama/test_strict.py`, under a quarter fail | Three in five do, since bounds are no longer masked and the weights are random. Each is checked to be wrong |
| `gateway/test_spent_readers.py`, a last carrier that pleads want of room | It moved to a network with standbys. In the old club, with one carrier dead and the other refusing, 0.6.0 served the call in 8 s. It now gets that carrier's refusal after 91 s, since no reader becomes a carrier early |
| `overlay/test_few_people.py`, and named entries in `test_spent_readers.py` | Two cases failed, and the rig's new key then got an empty disk. It is another user's gateway, and had inherited the first one's readers. No assertion changed |
| `gateway/test_undecided.py`, ties | Six people for five, who now leave as few readers as four |

## Fault tests that changed

| Tests | Verdict |
|---|---|
| `ledger/test_given_up_blocks.py`, a forfeited verdict | It asserted that a follower never *holds* one, and was expected to fail. It now asserts that none is *listed*, after a restart or a lost store too, on the page and in a host's status. That is the outcome, since [a witness must fetch it](listing-under-a-lease.md). Counts still include it |
| `ledger/test_lapsed_recoveries.py`, `test_witness_limits.py`, `test_witnesses.py`, `test_late_witnesses.py`, `test_pending_recovery.py`, and the waiver of `cli/test_recover.py` | Rule: never no witness, and no clock stands in for one. A host stays up, or the founders sign a lower number. Seeds and waits are the same. Two waits are for the relays alone, which were then the only nodes that ran. `test_waivers.py` and `cli/test_recover_witnesses.py` show that with none they wait |
| `ledger/test_changed_committees.py`, a postdated recovery | Stricter: at 590 s there is no fork, and at 1,200 s all still see it |
| `ledger/test_forgeries.py`, `test_absence_rules.py`, `test_stalls.py`: outages of a pool | Rule: no lot. They are outages of a model's holders, with the same 1 in 25,000, for up to 30 days |
| `gateway/test_spent_readers.py`: both carriers die. `test_true_causes.py`: one of five is off | Rule: two sides. A club has no standbys, and five may lose tool calls. The same faults and limits run with standbys, or among six. The club's refusal is tested too |
| `overlay/test_sides.py`'s stories, `test_choice.py`, `test_checkup.py`, and `gateway/test_register_file.py` | The register is gone. An onlooker judges the new stories, and finds six planted mistakes. They assert service only at their end, where the old ones lost no opening. `test_six_people.py` and `test_reused_texts.py` assert that |
| The same, after a restored snapshot | **Weaker.** 0.6.0 noticed a copied register. An old copy of the sides goes unnoticed, which `node/test_sides_file.py` has as an expected failure |
| `audit/test_trusted_jurors.py`, `test_trusted_doors.py`, `test_trusted_backlog.py` | Rule: a trusted juror checks or the answer fails, through any door. Eleven states of it each end as `answer_unchecked`. What doors see is an expected failure |
| The lab | No check lost a line, and `private_views` gained the onlooker. A lost disk now spares the sides, which lie outside `state/`. One of `rollbacks`' four turns in a hundred went to `replays`. Two mutants get round a new assertion, so that the referee must find them |

## The rest

| Tests | Verdict |
|---|---|
| `ledger/test_long_halts.py`, `lab/test_byzantine.py`, and the helpers of `lab/test_ledgersim.py` | A proposal's `block` is now its `parcel`, and the helpers pass options on. No limit, seed or assertion changed |
| The shares of `life` and `clocks` in a campaign of `ledger` | Of 100 seeds they get 10 and 6, for 12 and 8, to make room for two new stories. Neither story changed, nor the seeds that the tests play |
| Five files of `overlay/` on quotes, edits and the register, and its memory | Dead. Their texts are the cases of `test_reused_texts.py`. `gateway/test_memory.py` bounds what a prompt leaves |
| The lot, in `test_epochs.py`, `test_held_models.py`, `test_abstention.py`, `test_judging.py` and `test_fetching.py` | Dead, or the rule that a member without a model counts as absent. A seeded test shows that lacking equals leaving. The peak holds a week, and not a day |
| `llama/test_grammar.py`, `test_listed_values.py`, `test_spelt_values.py`, `test_any_order.py`, `test_form_finder.py` and `test_ranges.py` | Rule: a mask forbids no valid spelling. The same cases go through mask and gateway together. Whitespace and a second's decimals are freer |
| The waiver of a loose schema, and `api/test_misfits.py` | Dead, or stricter: loose calls are checked, and a check that can't finish fails, even for a valid value |
| `api/test_page_flows.py` | Undo and a tab's own chat are dead. The list of chats is tested for the same losses |
| `api/test_aliases.py`, and a dropped search in `test_requests.py` | Expected failures whose replacements assert more |
| `cli/test_hidden_address.py`, `test_condition.py` | Stricter: a command dials only what the gateway does |

Each of the 24 guards that are new or were moved was taken out in turn. One test passed without its guard, since a second check hid it: `test_a_reader_is_dialled_only_after_a_week`. It now also asserts that a refused dial costs no reader.

Every test that is expected to fail is strict, and is named in the [known issues](../docs/known-issues.md) or the [threat model](../docs/threat-model.md). Every test that the known issues name is such a one.

## The testers' own changes

Another reviewer, also a model that wrote none of them, read each test that the testers' fixes changed or deleted, and every such change after `677656a7`. It ran the first six rows, and judged the rest by reading.

| Test | Verdict |
|---|---|
| `models/schemas.py`, an answer may also fail if a number breaks off | A new excuse, and it holds. It was used 79 times in `llama/test_strict.py`, and Python's `json` refuses all 79. Its pattern would also match prose before a call, such as "Step 1.", but no seeded answer needed that |
| `ledger/test_changed_committees.py`, a postdated recovery | Stricter, as above |
| `cli/test_recover_witnesses.py`, a host that is new | It gains a short link, and keeps the file |
| `net/test_sockets.py`, a busy relay turns prompts away | **Weaker** than at `2950090c`, with five rounds for three, since the mechanism that it tested is gone. It is as strict as 0.6.0 allows: both first turn one away at the start of the fifth round, in three runs of three. Five tests of shared stretches now set `serves_clients`, and none asserts that a gateway's process does |
| `llama/test_pool.py`, streams step beside a long prompt | A constant keeps the stream going, since no mask holds a length. No assertion changed |
| The guards of a seat's floor, and of unlisted entries | Both moved, and each test fails without its guard. The floor's check in `replica.py` has no guard now, though its test stays |
| `ledger/test_forgeries.py`, an outage of ten days | Stricter. It passes with the same outage and odds, goes on to 30 days, and asserts that answers are released |
| `llama/test_spelt_values.py`, seat 22E | It passes with the same body. It allows a refusal, so it shows no wrong value, and not that the row is ever given |
| `llama/test_thoughts.py`, a model of an earlier release | It asked for the marks, and now for a refusal at load. No thought is shown either way, but the model is lost until it is calibrated again |
| `models/test_fitting.py`, an unreadable pattern | **Weaker** for a tool that isn't strict, whose invalid value now passes. Before, no valid one did. `llama/test_masks.py` shows that strict schemas are refused, and that the other keywords still hold |
| `llama/test_network.py`, an answer continues after a kill | The same assertions, which never looked at the text. The mask now fixes every character, so the second host has less to choose |
| `gateway/test_undecided.py`, a lying juror among five | The old seed is kept. It passed only because the liar owned an entry, so a second seed is expected to fail |
| `cli/test_start_afresh.py` | Its set-up repeats until all who may read have. No assertion changed |
| `api/test_page_flows.py`, two tabs | The same notice is awaited earlier, since a tab now parts at its first keystroke |
| `net/test_sockets.py`, small reads starve no link | Ten quiet links for one. Each may be read three times on average, and not six, but all together 30 times. That follows their own stretch, which a new test covers |
| `api/test_model_defaults.py`, `gateway/test_queue.py` | One more case, and one more field of a stand-in |

One change came after the second readings. `test_every_call_that_a_host_can_write_is_read_by_gateways_and_passed_by_jurors` now takes a call whose number breaks off for one that doesn't fit, by the same `breaks_off`.
It still demands that the gateway fails such a call.

## Logprobs, drafts, patterns and deadlocks

A tester, a model, read these changes after `06cc766c`.

| Test | Verdict |
|---|---|
| `llama/test_masks.py`, a pattern's alphabet | Dead with its mask. The expected failure of the outcome now passes, and also demands a misfit |
| `models/test_fitting.py`, `api/test_misfits.py`, `llama/test_masks.py` and `test_prompts.py`: patterns that RE2 can't read | Stricter: each is now decided, or refuses its request |
| `api/test_requests.py`, `test_ollama.py`: logprobs are refused | The rule is gone. What is still refused took their place |
| `models/schemas.py`, a number that breaks off | It drops only a leading thought, so it looks at more of the text, and can excuse more. It runs on answers that the gateway has failed |
| `gateway/test_undecided.py`, a liar among five who reads | The same seed and 300 queries. It demanded that all be served, and was expected to fail. By the rule to refuse, it now demands right answers, named refusals and few readings |
| `gateway/test_undecided.py`, the remedy for a deadlock | The tester's own change. Stricter: no restart, ten answers, and a liar who only doubts too |
| `gateway/test_logprobs.py`, the longest answer | The tester's own change. It ends at a size and not a count, so it asks for 15,000 tokens and not 10,000 |

## Documents, apps and memory

| Test | Verdict |
|---|---|
| `api/test_ollama.py`, models can't be managed | `pull` left the list, since a served model can now be pulled. The others are refused as before |
| `api/test_replies.py`, an oversized body | Stricter: three encodings for one. It missed that [the rest was still unpacked](documents-and-long-readings.md#a-second-tester), which now has a test |
| `llama/test_memory.py`, the pool keeps to free memory | It expects the new default of 150,000 tokens beside a card, as closely as before |
| `llama/test_pool.py` and `test_doubts.py` | They gained a sliding pool, which is held to what a hybrid is |
## Slots by load

A tester, a model, read these changes after `06cc766c`.

| Test | Verdict |
|---|---|
| `routing/test_redrawn_lots.py`, a later turn draws no lot | The rule is replaced. `test_later_turns_list_nothing` has the outcome |
| `lab/test_past.py` | The past has later turns now. The same assertions hold of its first turns, with one more |
| `routing/test_slots.py`, a text reaches its new slots | It waits two epochs longer after a deal, which is how long slots now move. The limit on hits is the same |
| `ledger/test_bulletin.py`, `routing/test_duties.py`, `routing/test_router.py` | Only new arguments. No assertion changed |
| `routing/test_router.py`, a middling claim wins no more when every host is a slot | The tester's own change. It went with the even draw, and would fail now. Its successor allows neither a boast nor a middling claim more than 0.6.0's draw gave it |

## Hedging

| Test | Judgement |
|---|---|
| `routing/test_slots.py`, a text that no slot can pin, and two of `routing/test_listed_texts.py` | Weaker: they allowed a second reader. Restored unchanged, and [the system is fixed](hedging.md#readers-come-first) |
| `routing/test_rivals.py`, whatever is said a race is small | Weaker. It allows one new host until a failure, which is less than in 0.6.0, and a second only when a first choice is overdue |
| `routing/test_rivals.py`, a declined prompt with a listed text races two spares | The tester's own change. It now races one, which is a reader fewer |
| `gateway/test_late.py`, `among_stallers` | As strict. Three stallers are its premise, and the old seed happened to draw an honest fourth host |
| `gateway/test_query.py`, a host that stalls is left soon | As strict. Counting waits over 0.5 s tightens the limit of twelve, and loosens only the check that a staller was met |
| `lab/test_routesim.py`, stallers under `lull` | Expected to fail again, as in 0.6.0 |
| `gateway/test_busy_jurors.py`, slow jurors and a batch | Stricter. Seed 1 was marked as failing for a while, but [the system was fixed](bugs/overdue-audits-send-prompts-to-slow-jurors.md) and it passes unchanged. Seed 2 is added |

## A deadlock's remedy and the longest answer with logprobs

A tester changed these two in `b8c5b0eb`, so another model read them.

| Test | Verdict |
|---|---|
| `gateway/test_undecided.py`, the remedy for a deadlock | Stricter in its outcome: no restart, and ten passed answers. But it no longer checked the refusal's code, and it swapped the framing cheat at the usual audit rate for a planted grade with every answer audited. The code is checked again, and the old setting is a test of its own, without the restart. Both pass |
| `gateway/test_logprobs.py`, the longest answer | As strict. The prompt is the same, the ending is exact, and the limit is checked against the tokens' own sizes. Neither version sends a request of the full 1 MiB, which the test before it covers by sums |

## A PDF's reading and other queries

`7223fd85` split a test that had failed on a crowded machine. Another model read the change, and did not run it.

| Test | Verdict |
|---|---|
| `gateway/api/test_pdfs.py`, a reading holds up no other query | **Weaker in time.** The other query had to end within the reading's 2 or 3 s, and now has until the reader has spent 10 s of processor time. A gateway that waits for the reader still fails, but one that it only slows by some seconds passes. `experiments/lateness.py` measures that |
| ... and ends with its request | The same statuses, limits and killed reader, but with no other query beside it |

## The last changes

A model that wrote none of these read them, and did not run them.

| Test | Verdict |
|---|---|
| `overlay/test_growth.py` | A limit is shortened, and no assertion changed. The sides' week now passes within the test, as two other limits do. So it allows a record that grows for a week, as designed, and still fails one that keeps readers for good. By its author's runs, readers grew from 8 to 19 at `06cc766c` too, which passed by the luck of the draw, and now level at 9 |
| `models/test_scheduler.py`, a declined prompt that doesn't return | **Weaker.** Its check that reading stops after 3 s went with [that rule](long-private-prompts.md#declined-prompts), which no release had. The check that it evicts no conversation stays |
| `routing/test_router.py`, the successor for a middling claim | **Weaker** than the test that it replaces, which no release had. A middling claim may again win more than an even share, up to what it wins of unlisted prompts. It adds boasters, but drops the case of a text with 40 slots, whose draw didn't change |
| `cli/test_calibrate.py`, three tests | Only their set-up: `weights.gguf` for `weights`, since a bare name is now Ollama's |
| `ledger/test_answers.py`, `ledger/test_censored_calls.py` | Only their set-up: a fixed order of leaders takes a new argument |

## Three that the full suite found

The second reader was a model that wrote none of these, and ran them.

| Test | Change | As strict? |
|---|---|---|
| `llama/test_branches.py`, branches reuse their trunk | It demanded exactly one cold prompt, and once found none on a crowded machine. By the code, a branch had overtaken a trunk that had read a block, but we could not reproduce that. It now demands at most one, and that all of the trunk was read here | Nearly. A lack of reuse still fails it. A block wrongly shared with another salt no longer must, since the branches' own tokens count towards the sum |
| `gateway/test_guards.py`, a pass by lottery | It waits a second before it looks, since a passed answer now ends in a later turn. Without that it passed with its guard removed | Stricter. It fails without its guard |
| `gateway/test_checked_load.py`, a club with many new keys | Its seed now passes, and keeps its limits. Seed 3 is added as the expected failure | Stricter on paper, but **seed 5 passed by luck, and has since failed again,** with 3 deadlines in 717 queries. Of seeds 1 to 8, two lost 42 queries in all at `46e39e62`, and five lost 25 just before `4cde72ad`. So which seeds pass says little |

## Lines, entries and scans in PDFs

These are in `gateway/api/test_pdfs.py`, and a model that wrote neither was their second reader.

| Test | Change | As strict? |
|---|---|---|
| Damage to a file's structure, an expected failure | Deleted. Its file is read as a viewer shows it, which is [a limit](documents-and-long-readings.md#lines-entries-and-scans). The encrypted half of its row has a passing test | **Weaker,** and we agree that it is a limit: Ghostscript and MuPDF also find no text on that page. A new test demands that the empty page is still counted |
| Entries and comments are read; a form that lost its list of fields | Only their set-up. The comment's icon lay on the entry, and the list's box was too small to show its choices | Yes. With the old set-up, what the icon or the box hides is marked as hidden, as it should be |

## Short later turns

A second reader, a model, finds both sound. The first has a case on each side of its new rule, though its many turns are now a tenth as frequent, for three times the weight.
The second is stricter, and fails for a real reason: seeds 5 to 8 have 2.5 to 3.8 s, where seed 8 has 1.1 s among honest hosts.

| Test | Change |
|---|---|
| `routing/test_slots.py`, later turns widen a text if they are long or many | Its rule is replaced: turns of ten tokens now earn no slot, however many come. The two cases of gaps moved to turns of 2,500 tokens, the lightest that count |
| `lab/test_routesim.py`, stallers who feign a lost pin, an expected failure | Its seed passed by chance, with 2.07 s against the limit of 2.1, where it had 2.50. Three other networks have 2.26 to 2.67, so the bug is open. It keeps its seed and limit, and must now hold on seed 8 too |

## Complaints at doors

A second reader, a model, finds these as strict. The dripper's assertions are unchanged, and the junk is stronger. The case that was dropped from `test_exchange.py` was for the deleted fault.
That reader changed `frame` in `gateway/test_complaints.py` to tell the doors directly, since a gateway now complains only along a request's routes.
A third model found that as strict: both tests that use `frame` fail if doors turn no late host away, and eight other cases fail if doors ignore what comes over the wire.
But **`test_a_staller_soon_reads_no_more_first_turns` passed with every complaint ignored,** and an honest host was turned away just the same. Its six forced queries made the host busy.
With `BUSY_OPENINGS` and `SWAMPED_OPENINGS` out of reach, its five cases fail without complaints, and pass with them.

| Test | Change |
|---|---|
| `gateway/test_late.py`, a host that drips one token | Its second attempt now goes to an honest host. A complaint's random bytes moved the lot to the other dripper, and the first one's rest was over before the answer was |
| `overlay/test_exchange.py`, `overlay/test_middles.py` and `routing/` | `HOST_BUSY` stands for the deleted `HOST_SWAMPED`, and `Crowding.SWAMPED` is now what tolerates anything |
| The routing simulator's `junk` | It reaches a door's whole quarter, and not 23% rounded down. Of 13 hosts that is three, not two |

## Borrowed pins

The second reader was a model that did not write it.

| Test | Change | As strict? |
|---|---|---|
| `models/test_prefixes.py`, borrowed pins leave conversations three quarters of main memory | [That rule was deleted](a-calls-wait.md). The test now holds them to the half that slots' pins have, so it allows six pins where it allowed four | **Weaker,** as the rule is, which 0.6.0 had. It still demands an exact count, and so fails without the limit of a half |

## Kept routes

A second reader, a model, found the history's test as strict. The other would have let the fourth share join one path's entry to another's door, so it now demands three such pairs too.

| Test | Change |
|---|---|
| `overlay/test_exchange.py`, one relay alone turns no query away | Its rule is replaced. Where a door pleads `NO_HOST`, the lone share is now repeated at once, so that case expects exactly four shares, and not three. All four cases still demand three entries and three doors |
| `overlay/test_history.py`, a query that returns uploads none of its text | It was wrong: its limit of 1,150 bytes lay within the random filler's range, and another draw gave 1,162. It now demands the smallest package |

## Upgrades by vote

The second reader was a model that wrote none of these.

| Test | Change | As strict? |
|---|---|---|
| `net/test_sockets.py`, a relay tells its version | The refusal now ends with the release | Yes. It still compares every byte |
| `node/test_process.py`, only a gateway's links share their stretches | Its stub takes the new arguments | Yes |
| `node/test_synced_changes.py`, files change only through one module | It excuses all of `node/programs.py`, for the trial's copy | No: that module also writes `programs` and `release`, which must outlast a power cut. A new test checks that both are synced |

Another model read this one, and ran it. It is stricter: five of the file's seven cases fail if the trial takes the stand-in model, as it did before.

| Test | Change |
|---|---|
| `node/test_upgrading.py`, a trial finds that the new release cannot load the host's model | It was expected to fail, and mocked the engine. It is now in `models/llama/test_trial.py`, with real weights and three faulty builds |

## Private networks

Its author changed no existing test. Its tester, a model, changed the first two. A second tester, also a model, read them and found both as strict.
The first still fails if a relay keeps one number a block, which it ran. The second asks all that it did, sooner. The third is the second tester's.
Another model found it stricter, and saw it fail both if no gate settles and if a founder may add two keys.

| Test | Change |
|---|---|
| `relay/test_memory.py`, relays gain nothing | It first empties [two stores of the interpreter's own](bugs/relay-memory.md), which moved its figure by 2,600 bytes. Its limit, times, network and seed are the same |
| `overlay/test_private_networks.py`, a resting host is told the secret | It is no longer expected to fail. It allows 20 s and not 60, and has three ways to rest and two votes |
| The same file, a founder that withholds closes nothing | The withheld key stayed beside the honest one. Now the honest one must be the only key |

## Volunteers who stay

Its author changed no existing test. Its tester moved two helpers out of a test in `node/test_losses.py`, with the same seeds and assertion.

## Tests that chance decided

The second reader was a model that wrote none of these, and ran them. The first is stricter than 0.6.0's, which was expected to fail and had no bound. It is **weaker** than the unreleased one, in which seed 5 might lose nothing.
The second keeps its limit of 18%, and all six of its runs are over that, with 19 to 26%. The third is as strict. The fourth is **looser by 5 s,** and demands the same standings.
The fifth is that reader's own change, which another model applied. It changes no assertion.

| Test | Change |
|---|---|
| `gateway/test_checked_load.py`, a club with many new keys | Seed 5 had been unmarked when it passed by luck. One expected failure now demands no loss on eight seeds, and a passing test holds seeds 3 and 5 to the one in 18 that the known issues state |
| `lab/test_known_leaks.py`, colluders read no more than their share | It is still expected to fail, with the same limit. It now demands that of three seeds, with false complaints and without |
| `gateway/test_overload.py`, service returns within 15 s | Its body moved to a helper, with the same seed and limits. A new expected failure demands the same of 15 further seeds |
| `audit/test_cheats.py`, colluding cheats are all put out | It read standings as soon as all were out, when one that was suspended had yet to be dropped. It now allows that verdict 5 s, with no further query |
| `gateway/test_complaints.py`, a staller soon reads no more first turns | It passed with complaints switched off, since its own queries crowded the host. Crowding is now out of reach, and it fails without complaints. Its second reader wrote the change |

## Two set-ups

A model that wrote neither read these, and did not run them. No assertion changed.

| Test | Change |
|---|---|
| `end_to_end/test_first_day.py`, changing models | It follows the guide's line for retiring a model, whose blank is now `OLD`. The same model is added and retired |
| `models/llama/check_gpu.py`, the log of a load | Its wrapper passes keyword arguments on |

## The last leaks

Their author changed these with the rules that they test. All are new or changed in this release.

| Test | Change |
|---|---|
| `overlay/test_private_networks.py`, a key works before most founders hold it | It demanded that a second key be listed. It now demands that the first work, and be the only one |
| ... a founder can't mark its guests while most are off | No longer expected to fail. It waits out the grace, in which entries admit anyone |
| ... three tests of offered keys | They read `offered`, since `keys` now has only the good one |
| `gateway/api/test_pdfs.py`, three tests that a scan's text is sent | [That rule is gone](documents-and-long-readings.md#scans-are-refused). The four files of one must now be refused |
| ... a covered scan is not sent | The label that must arrive now has ink. The painted pattern is no longer expected to fail |
| `ledger/test_bulletin.py`, slots move one by one | They must now have moved after 20 minutes, and not 41. So a tenth may move in 20 s, and not in 60, and a text's two must be 160 s apart, and not 300 |
| ... the lasting deal depends on later reveals | It has a second case, for a deal in mid-epoch |
| `routing/test_slots.py`, a text reaches its new slots | It waits two epochs for the move, as in 0.6.0, and not four |
| `models/llama/test_logprobs.py`, a lone token half a nat off | No longer expected to fail. A tenth of a nat is |

## A disk for the real tests

| Test | Change |
|---|---|
| All on real processes | CI [runs them by themselves](bugs/a-stalled-disk-stops-a-node.md), and no longer beside its other stages |
| `lab/test_checks.py`, a record reads back | It is marked `real`, since a thread now writes the record |

## A lost record of sides

| Test | Change |
|---|---|
| `node/test_sides_file.py`, a restored copy | It passes, for the whole folder and both kinds of copy. A new expected failure has a reader who joined after the backup |
| ... a write is confirmed only once the disk has room | It expects a fourth write before that, of [the file `used`](two-sides.md#a-lost-or-restored-record) |
| `end_to_end/test_trial.py`, no file can be unreadable unnoticed | It leaves out `used`, which is empty and never read |

## The last day's second reader

A model that wrote none of them read every change to an existing test, and to `.ci/run`, since `8d9e60bd`.

| Test | As strict? |
|---|---|
| `overlay/test_private_networks.py` | Yes. The test that now waits out the grace checks the same mark. A new one pins the threshold from both sides |
| `gateway/api/test_pdfs.py` | Yes, for the new rule. Dashes are tried in 24 forms, where one was expected to fail |
| `node/test_sides_file.py`, `cli/test_start_afresh.py` | Yes. A restored copy must also keep its carrier. The fourth write is `used`, and still comes before the confirmation |
| `end_to_end/test_trial.py` | Yes. Nothing reads `used` |
| `ledger/test_bulletin.py`, slots move one by one | **In part, on purpose.** They now move in 7.5 minutes, and not 20. So under a tenth may move in 20 s, not 60, and a text's two slots move 160 s apart, not 300. In return all must have moved within two epochs |
| `routing/test_slots.py`, a new deal | Stricter: it waits 90 s, and not 180 |
| `gateway/test_undecided.py`, a silent juror's share | Unchanged but for its mark. It passes because [most queries are refused](bugs/one_liar_takes_all_queries.md#silence-costs-the-juror-too), and not because others answer them |
| `models/llama/test_logprobs.py` | Stricter: half a nat must no longer pass |
| `lab/test_checks.py`, `node/test_condition.py`, `node/test_forked.py` | Yes: a mark and a name |
| `.ci/run` | It runs the same targets, and fails if any does. Real tests lose the chance load of the other stages, simulated tests included, which no assertion relied on |

Six expected failures moved from the known issues to the threat model, under limits that the design had already accepted:

| Limit | Tests | Agreed? |
|---|---|---|
| How many prompts colluders read | Two, unchanged | Yes |
| ... on a night when most hosts only judge | One, unchanged | Yes, but it is a choice: [closing such nights](volunteers-who-stay.md#a-floor-on-writers) would end it |
| What a shared cache's timing shows | Two, unchanged | Yes |
| Near ties | Logprobs a tenth of a nat off. Half a nat is now caught | Yes. In 48 honest answers of SmolLM2-135M to odd prompts, the new doubt stood at none of 2,494 tokens |

Every other entry that left the known issues had its test pass.
