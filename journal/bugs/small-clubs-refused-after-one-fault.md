# Small clubs refused queries after one fault

Status: partly fixed

K75. Testers, who were models, saw each of these once, and left no script. Our first runs, in the table below, missed the first two.
The [second](#relays-that-return-one-by-one) and the [third](#the-unchecked-streams) have repeated, and are fixed. The first has [a likely cause](#a-death-after-a-standby-has-served), which is a known issue.

| What was seen | What we ran, with six people and four or six relays |
|---|---|
| One machine's death had 24 of 54 tool calls refused | Seven deaths on real processes lost none of 728 queries. Nor did 36 simulated deaths, pauses and restarts lose any |
| With all relays down for 5 s, 17 of 18 answers ended as `no_jury` | In 24 simulated outages of 5 or 8 s, every answer under way completed. On real processes one run lost none of 32, and one lost 10 as `no_relays` |
| Plain streams ended as `answer_unchecked`, with two of seven people cut off, or with entries at their limit | Both repeated in simulation, the first with seven people |

The ten ended 10 s after the relays died, which is as long as an answer waits for any outage. The machine was crowded, so the relays were probably slow to start. A simulated outage of 10 s loses answers too.
0.5.0 passes the first two tests of `tests/gateway/test_club_faults.py` too, so that load simply missed both faults.

**Again, on real processes.** Six people had four relays and three gateways. Each run had 270 streamed turns in a minute, of chats and of conversations with tools, with deadlines of 90 s. One person's host and relay met a fault after 10 s.
We ran two deaths, three freezes of 40 s (one of a person with no relay), one of 7 s, a kill with a restart, a stop with a restart, and a host's `pause`. None of the 2,430 queries was lost, and the slowest took 9.1 s.

**Again, in simulation.** In 160 seeds, one of six people's machines died, lost power, paused or restarted, for 1 to 35 s or for good. In 54 it ran an entry. None of 8,836 turns of chats and tool calls was lost, even before the fixes below.

**Nearer to the sightings, and on 0.5.0 too.** In simulation, six people with four to six relays sent three or six queries a second. Before the fault came one of: nothing, the network's start, an entry's restart after 2 s or after 40 s, or eight audited answers.

| Seeds that showed the fault | 0.5.0 | This release before the fix below | After it |
|---|---|---|---|
| A machine dies or falls silent, and 54 tool calls follow | 0 of 60 | 0 of 60 | Not run |
| The same, but a restart takes all entries, and every other victim runs an entry | 4 of 30 | Not run | The same 4 |
| All relays are down for 5 s, under 18 answers | 3 of 60 | 4 of 60 | 0 of 60 |

The last row leaves out queries that were refused as `no_relays` 3 s into the outage, which is how long one without a token waits.

## Relays that return one by one

One seed ended 17 of 18 answers as `no_jury` in both releases, just as was seen. Our earlier simulations had restarted all relays at the same moment.

**Cause.** A relay that restarts has a new key. The gateway fetched the first block after the outage, which had one or two of the six. That renewed its lease, so it asked for no more for 10 s.
Meanwhile it sealed its paths with old keys, and they failed. Retries used up their budget, and cases became overdue, which barred every host.

**Fix.** An exchange that finds no path asks for the ledger's news, as one with a host's stale key did already. A follower that awaits news doesn't ask again, so the cost is one small request at a time while paths fail.
We first suspected the barring of standbys, and then the budget for retries.

**Test.** `test_they_outlast_relays_that_return_one_by_one_with_new_keys` loses 11 to 18 of 18 answers without the fix. Its seeds are among the 7 of 16 that lost any. It was not run on real processes.

## A death after a standby has served

All four seeds are among the twelve in which all entries had been down, and each refused all 54 calls as `no_jury`. In the one that we traced, three operators were barred as entries or recent ones. The death of a fourth left a writer and one reader, where two must pass a call.
That is the known issue of `tests/gateway/test_true_causes.py::test_a_club_of_five_serves_tool_calls_with_one_off_after_an_entry_s_restart`. We can't tell whether the tester met it, since only 24 of their 54 calls were refused.

## When every host pauses

A tester, who was a model, saw plain queries end as `no_jury` while all hosts were paused. In simulation, all 120 queries that were sent after the last pause ended as `no_verified_host`.
Only queries that were already open ended as `no_jury`, saying that the network was closed and how few hosts were present. That is true, and the API lists both codes as "no service now", so nothing was changed. The loss of such answers is the known issue of `tests/gateway/test_closing_pause.py`.

## The unchecked streams

**Two of seven cut off.** In three of twelve seeds, 2 to 6 of 35 plain streams ended so. In one, 16 more queries were then refused as `no_jury`.

Both people were readers, which leaves two where a held answer needs three. So tool calls ended undecided, and their honest hosts got a probation. That asked a held answer's lead of every plain answer, which the same two could never give.

| Option | |
|---|---|
| No probation for absent jurors | Not built. A cheat whose jurors are kept away would go back to being sampled |
| Let two passes end a probation | Not built, since it would weaken every probation |
| **While the roster has too few readers for a held answer, ask a lead of two** | Kept, only for a host that no juror has doubted. A check that was open when readers left is made again. The probation stays |

The cost is in odds. At such times these hosts used to be skipped. Now colluders can pass up to 1 in 24 of such a host's wrong plain answers, as with marked ones. A host with no probation is only sampled. Held answers are refused as before.

**Entries at their limit.** A hearing that the user's own entries refused counted as no finding on its way, so its case ended after 30 s. An answer that has been shown now waits for them, as it does for full jurors.
If they stay full, it fails later, at its deadline.

**Tests.** The two of `tests/gateway/test_club_faults.py` about few readers, and the one about entries at their limit, fail without these fixes. Neither fix was run on real processes.

## A lone reader

A tester, who was a model, found it with `lone_reader_stops_a_clubs_plain_answers`, on 0.5.0 too. Two of a gateway's four readers die during tool calls, and the undecided cases put both survivors on probation.
Each then needs a lead of two and has one reader, so all of the last 30 plain queries were refused as `no_jury`.

**Fix.** Without a probation, that lone reader's pass is enough. So it now is for a member that no juror has doubted, whose probation stays. The cost is that one colluding reader can pass such a host's wrong plain answer, as it could any other member's there.
A doubt in a case that is still open now rules out the smaller lead too. It used to count only once its case had ended or stalled.

The script and its control each lose none of 60 plain queries. `test_a_lone_reader_checks_plain_answers_on_probation_as_it_does_without` and `test_a_doubt_rules_out_the_smaller_lead_while_its_case_is_still_open` fail without these changes.
