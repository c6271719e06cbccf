# One lab, and scenarios that no one wrote

*The simulators that this page leaves apart are now [stories](stories-in-one-lab.md). Old names here are those of commit `707f28b`.*

**Problem.** The first release had four simulators, five load players, five record formats and four judges. All were green while
38 faults stood that lose data, give wrong results or collapse. Each harness met only the adversary that its author had in mind: every
cheat gave up the stock code's excuse for a stall, no load called a tool, no link had a rate, and no outage of hosts left colluders up.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| What a query's record holds | Its text, with the reference run afterwards (the fault run); or how it compared (the benchmark) | How it compared. A million texts can't be gathered from a cluster, and the adapter between the two had to invent the strings "the right answer" and "another answer". Lost: a violation no longer quotes the differing text. A seed replays it instead |
| Who builds the request for the reference | The gateway's own parser, from the body; or the player | The player, which also spells the body. A parser that drops a field is now a wrong answer, where before it agreed with itself |
| A cheat | A table of 24 kinds; or independent choices | Choices, named by words joined with `+`. A draw has 6 flaws, 6 moments, 3 endings, 5 biases and 2 quotes. The released names keep their meaning, so `stall` is still silent and `stall+quits` has the stock excuse |
| A cheat's key and absences | More words; or faults | Faults (`new_key`, `kill`, `pause`). They happen to a process and not to an answer, and honest hosts need them too |
| What a random fault may cost | Expect nothing but safety; or work out each fault's impact from its size | The impact. Half of the release's faults were collapses, which only a check of service after the heal can see. Faults that overlap are never minor |
| Signatures in the simulated world | BLS; or the ledger simulator's cheap stand-in | The stand-in. BLS was 5.6 s of a 13 s profile. The process backend runs the real one |
| One poller for small and large runs | One; or two | Two. A scenario asks each node twice a second, and a run of 30,000 nodes can afford every 10 s. They write the same events |

## What the search finds in the release

Seeds 1 to 400 of `hearthnet lab run random` ran in the simulated world against commit `7f14646`, which is the release with its modules
renamed, with the lab laid over it. 118 broke a check, a few of them [unfairly](#where-the-lab-itself-was-wrong). A find was cut down with `--shrink` until its cause could be read off. The
generator was written with the list of faults at hand, so its *ingredients* are no blind test. No scenario was written for any fault, and its odds
were changed twice before this run: towards long and large outages, and to make runs cheaper.

| Fault in the release | Check | First seed | What was left after shrinking |
|---|---|---|---|
| Colluders take the committee during an outage | `honest_committee` (6 seeds) | 140; 148 shrunk | 3 of 13 relays paused for 81 s. Two usurpers end with 2 seats of 2 |
| A fast clock halts the ledger | `completions` | 79 | 11 of 13 relays an hour ahead. No service to the end |
| Queries are served with most hosts gone | `outages_refuse` | 21; 36 shrunk | 34 of 40 hosts killed, and answers after 30 s |
| Colluders pass each other's held answers | `held_answers` (2) | 223 | 34 of 40 hosts away for 12 s. 13 of 196 held answers wrong |
| An answer that outlasts its epoch is disproved | `completions` | 34 | No fault and no cheat: answers of 190 s |
| A slow honest host is suspended | `honest_hosts_stay` (2) | 128 | Hosts behind a 4 s queue |
| A convicted operator returns | `bans_hold` (33) | 3; 31 shrunk | One cheat and a new key |
| One stall of an uplink collapses a gateway | `service_returns` | 1; 23 shrunk | 10 s at 40 kbit/s, and 65 s to return |
| Long answers starve light users | `completions` | 29 | One surge. 127 of 521 chats at other gateways fail |
| A batch job loses documents | `completions` | 5; 13 shrunk | A batch beside a light load, with 600 s deadlines |
| A stop cuts answers with no error | `one_ending` | 17, on processes | |
| A burst ends past its deadlines | `within_deadline` | 38, on processes | 774 of 774 late, by up to 0.8 s |

The last two need a process, so they ran on the release itself, without their cheats. Their seeds were picked as the shortest under 100
that draw a `stop` or a burst. Today's code keeps every check on both.

**Repeated a release later.** The lab's own commits (`89ad52a`, `7b67a62`, `bc9e85d`, `d49b966`, `4809b4b`, `5aa4574`,
`71913d3`, `6780c12` and `ca907f3`) were picked onto `7f14646`, with stubs for five names that the release lacks, and the usurping relay written again for its
consensus. Ten of the twelve came back, each under the same check: seeds 140, 79, 21, 34, 3, 23, 29 and 5, and on processes, under 0.2.0's lab and with only the stop and the burst, 17 (2 answers cut) and 38 (722
late). Seed 128 broke only the checks of a home link, but seed 256 found its fault instead: with nothing but a 4 s queue, three honest hosts were suspended. That makes eleven.
Seed 223 broke nothing, so the colluders' held answers rest on the first search alone. Of 262 seeds from 41 up, 65 broke a check.
The surges of seeds 42 and 43 break nothing once their other faults, among them a home link, are left out.

**Seen, but not told apart.** The jam after too many tool calls showed only behind a home link (seed 42), where the uplink's collapse
explains it as well. One wrong answer completed 11 s after its host was dropped (seed 199).

**Missed.**
- Colluders who drop honest hosts after a long outage, a case closed short of its quorum, a junk part that a colluder continues, and
  held audits that hang in the smallest network. The generator can draw each, and 400 seeds didn't, or not so that a check could tell.
- A staller that declines. It breaks no promise, and shows only as a figure: 21 of 798 queries over 1 s late, and 4 today.
- What needs an act that no scenario has: a founder's recovery, a network that outgrows its founders, a flood of joins, grinding for a key,
  stuffing one's own jury, naming another model, probing a cache, a flipped bit, a dead IPv6 route.
- What no check looks at: memory under a full disk, the cost of a tool call (a figure only), untested guards, guides and request parsing.
- Everything about real models.

## What it found in the new code

347 seeds ran against the new code while it was being written: 1 to 125 at `542341b`, 126 to 193 at `efddcc4`, and 401 to 554 at `b96120e`.
14 broke a check. None showed a wrong answer beyond the bounds, a fork, a lost verdict or a banned honest host. A seed replays only on the same code.

| Seeds | What broke | Afterwards |
|---|---|---|
| 5, 36, 39, 96, 151, 470, 511 | After an outage, a gateway on a home link refused everything for up to 95 s. Its waiting cases all uploaded to their jurors at once | Six pass. In 96, at `f50d24c`, service returns in time, and 19 of 137 queries are refused later |
| 137, 170 | With every answer audited, a batch job's own overdue audits were taken for a missing jury | Both pass |
| 29 | A surge of long, audited answers starved light users: 37% of their queries failed | 10.05% at `9738096`, where 10% may. It passes at `1e5fb3d` |
| 13, 133 | Tool calls and chats were refused as overloaded, with a host down or after a pause | Both pass |
| 182 | An attempt began after the lease had lapsed, during a round of quotes. No byte left | It passes |
| 473 | With every host paused, two refusals said `overloaded` | It passes |

The scenario `audits` kept every check over 19,011 queries, in a quarter of an hour of one busy core. Each of the ten cheats that gave a wrong answer was
banned within 45 s of its first, and 198 wrong answers completed.

**The search of 0.3.0.** 445 seeds ran while its last changes were made: 2000 to 2073 at `46bfe72`, 58 from 3000 at `8551f88`, and 313 from 4000, each on the
newest commit up to `7632f51`. Six stopped at something.

| Seeds | What broke | Afterwards |
|---|---|---|
| 4090, 4270 | Most hosts went while the ledger was halted or limping, and queries were served up to 36 s into their outage, one wrongly | Both pass since `82adf8f`. [Why they broke](when-the-ledger-stalls.md#an-outage-that-no-block-counts) |
| 4009, 4033 | The fuzzer gave a forgery to its own host's follower, which had begun to read them | The fuzzer sends them past it |
| 3032 | `bans_hold`, [wrongly](#where-the-lab-itself-was-wrong) | The check is mended |
| 4202 | The last host, a cheat that was fuzzing, came off the roster. `outages_refuse` then took a true `no_verified_host` for a wrong cause | The check now [reads the host's own status](#five-checks-that-had-loosened) |

Scenario 96 had [one more cause](checks-under-overload.md#after-an-outage-on-a-narrow-link). `audits` kept every check at `a24d7ab`.

## Where the lab itself was wrong

- **It blamed the gateway for its own queue.** In a burst of 800 requests the load's process sent some 0.3 s late, and their deadlines were counted
  from when they were due. Fixed code had 253 late endings. Counted from when the request leaves, it has none, and the release still has 774.
- **Rounding.** A Unix time has steps of 0.2 µs, so a query that a kill ended could seem to end before the kill.
- **A bound on the wrong total.** `held_answers` first allowed 3.1% of all held answers, where the design allows that of the cheats' own. An
  independent reading found it, after the search above.
- **Unfair scenarios.** A new key for an honest host of six leaves too few jurors for good. A gateway with no load after a heal can't be seen to return.
- **A pardon dated an hour ahead.** With the relays' clocks fast, `bans_hold` took a lifted suspension to last another hour (seed 3032). A verdict whose date lies
  after it was listed now goes by when a node first held it.
- **Two runs from one scenario.** `epoch_seconds=30` and `30.0` gave different networks, so a scenario played differently from Python and from its file.
- **A guess that was wrong.** A scenario that took minutes looked like a storm of hearings. Counting them showed about 1.5 for each query: with
  every answer audited, the run was just dear. The generator now overloads only small networks.

## Every check of the old harnesses

`tests/lab/test_checks.py` doctors a history for each check, and `tests/lab/test_replies.py` a reply for each shape.

| Old harness and check | Now | Strictness |
|---|---|---|
| Fault run, `one_ending`: the reply's shape | `ReplyReader` in `bench/http.py`, and `one_ending` | The same shapes. The benchmark's client, which stopped reading at an error, now checks them too. A reply that a client hangs up on must be sound up to then, as before |
| `within_deadline`, 1 s of slack | The same name | Stricter: none in the world, 0.25 s over HTTP. The test on processes keeps 1 s, for busy machines |
| `right_answers`: text, finish reason, known hosts, wrong text with no cheat in service | The same name | Stricter: the finish reason must be the reference's own, and a wrong answer may not complete 10 s after its host's drop |
| `right_answers`: an audited answer is wrong with under three cheats | `held_answers` | The same, and a bound with more cheats, where there was none. Tool calls count too |
| `nothing_on_disk`, `one_order`, `one_committee`, `verdicts_survive`, `fresh_rosters`, `silent_when_stale` | The same names | Unchanged. Ids are cut to 12 digits |
| `bans_hold` | The same name | Stricter: also a dropped operator's later keys |
| `honest_hosts_stay` | The same name | Stricter: also a lost place on juries |
| `outages_refuse` | The same name | The same where one outage is on. A second cause [needs evidence](#five-checks-that-had-loosened). Stricter: a gateway's own trouble allowed any code, and now allows two. A held answer must fail at once only when under three hosts are left, which was the old scene |
| `service_returns` | The same name | The same, for each gateway that is asked within the 15 s. A failure in mid-stream is still no refusal |
| `completions`, 99.9% | The same name | The same, but for right text that [promise 1 forbids completing](#five-checks-that-had-loosened) |
| The 33 scenes, and the quick and long plans | `scenes.py` | Unchanged. The load has the same mix, but later turns follow a pause and not a lot |
| Three sabotaged systems are noticed; a seed replays | `tests/lab/test_scenarios.py` | Unchanged |
| Benchmark: a wrong, unended or twice-ended answer; seven checks on large runs | `Player`; all 17 checks | Stricter: `completions` now judges large runs too |
| Audit trial: honest hosts banned or unseated; a query after a verdict | `honest_hosts_stay` and `bans_hold` in the scenario `audits` | These were figures, and are now checks. Lost: the guess at why a query came 5 s after a verdict |
| Audit trial: cheats' careers, and the cost of audits | `cheats_are_caught`, `readers_per_query`, `model_seconds_per_query` | Figures as before, and a check |
| Audit trial: a gateway cut off as its host is convicted | `bans_hold` and `silent_when_stale` in the `gateway_cut` and `gateway_deaf` scenes, whose cheats enter as scenes open | `tests/audit/test_cheats.py` aims the cut at a conviction, of every link or of the ledger alone. A sabotage shows that a gateway which ignores its lease is noticed |
| Audit trial: a hostile gateway forges, stuffs and complains | `tests/audit/test_innocents.py` | In the simulated world only. Loans, and so their traps, are gone |
| Audit simulator: forged findings, barred operators, dockets, challenges, full juries | `tests/audit/test_cases.py` | On whole nodes. Cheats of two models are in `test_cheats.py`, troubles and new keys in the scenario `audits`, and the month in `hearthnet lab ledgersim --month` |
| Ledger simulator: its storm, referee and mutants | `hearthnet lab ledgersim` | Kept |
| Privacy: five searches of what nodes saw, with cancellations and a host killed in mid-answer | `private_views`, in the scenario `privacy` | The same. The kill was lost for a while, since a scenario named its victims beforehand. `busiest-host` is now found when the fault begins, and the test sees its answer continued |
| Privacy: disks, logs and pages of real processes, after marked queries of which over half gave an answer | `nothing_on_disk` and `private_views`, after every scenario on processes | The same. The least number of answers was lost for a while, and the marked queries had shrunk to five |
| Fuzzing in flight, of engines and of limits | The fault `fuzz`, and `hearthnet lab fuzz` | Stricter: all checks judge the run. [Guided fuzzing](fuzzing.md) is gone, and its test's counts are kept |
| Routing simulator: an overload's refusals within 3 s | `tests/lab/test_routesim.py` | The same without the gateway's queue, which the release didn't have. With it, 3 s more than its 5 s |
| Ledger simulator's costs: an idle gateway under 2 KB/s | `tests/ledger/test_follower.py` | The same limit, beside 3,000 hosts |
| Ledger simulator's outages: service within 15 s of each, with 13 relays | `service_returns`, in the scenes of `long` and in drawn scenarios | The same limit, on whole nodes. One test has 13 relays, two of them dead, and reads their leases too |
| The kernel's own partitions, in namespaces | `tests/end_to_end/test_partitions.py` | The same network, scenes and slack. Stricter: the suite runs it, under all 18 checks |

## Five checks that had loosened

A comparison with `707f28b` found five checks looser than they had been. Each new rule was tried on the
recorded histories of 155 drawn scenarios, picked for overlapping outages and for cheats that truncate or seldom cheat.

| Check | Why the old rule can't simply return | Now |
|---|---|---|
| `completions` set apart any disproved answer that a cheat had read | A host that truncates shows right text, and its part then fails. A host that seldom cheats can be dropped in an honest answer. Promise 1 forbids completing either | The cheat notes each answer that it spoils. Otherwise a cheat must have been banned between 30 s before the query and its end. Of 83 such answers, 63 were spoiled and 20 met a ban |
| `outages_refuse` accepted the cause of any overlapping fault | A refusal has one code, and can't name two outages | A lost majority needs harmed relays and a stale head at that gateway. No relays needs a third of them silenced. No host needs each host silenced or banned, or harmed and by its own word not ready |
| The routing simulator allowed 8 s for a refusal | The queue waits 5 s by design. At 1.5 s, p99 is 2.9 s, but a light user then loses queries to a passing hold-up | Both: 3 s without the queue (0.86 s measured), and 8 s with it (6.4 s) |
| The test of growth idled 12.5 s before each sample | A finished call is kept for 10 s, and looked like a leak | No idling. Only a finished call within its time is left out. A sweep that skips a quarter of them is noticed |
| The kernel's partitions were gone | It can | A test of five minutes. In its first run, 6,838 queries broke no check, and service returned within 3 s of each heal |

"Harmed and not ready" is the one case that the old rules didn't allow, and it ends the false alarm of seed 4202. At first it was too wide: a real host's
status also says "not ready" while the network is closed, which every outage of jurors brings about. That cause no longer counts. The hosts' notes don't say *which* cheat took a query,
so the ban in the first row may be another cheat's.

Two of the 155 break one of the two new rules, and both broke the rule before it. Seed 4090 is [above](#what-it-found-in-the-new-code). In seed 2431, with every host paused, a gateway behind a 4 s queue
refused four short queries as `overloaded`, for its uplink. **That stands,** and the check has no excuse for it.

## Size

The test bed and the experiments were 14,338 lines, and the aim was about 10,000. They were 12,647 at `f50d24c`, 14,643 at `46bfe72` after two new designs had brought
their own simulations and checks, and 13,764 at `138c60b`, which the table divides. So the aim is missed.

| Part | Lines |
|---|---|
| Scenarios, faults, the two backends, history, checks and report | 3,250 |
| The ledger's simulator, with absence | 2,380 |
| Test networks on processes, and the demo | 1,840 |
| The benchmark | 1,760 |
| Privacy checks and fuzzing | 1,720 |
| Adversaries | 1,000 |
| The routing simulator and its scripts | 960 |
| The simulated world | 600 |
| Scripts for real models | 260 |

We expected a review's estimate of 1,500 lines from unification, and were wrong. One watcher now measures the nodes for the benchmark, scenarios and large runs, where there
were three meters, and side by side the old and the new gave the same CPU and bytes a query within 1%. It saved under 100 lines. The rest of the fall is deletion: seven scripts, and the guided fuzzer.
What is left could go only with what it checks:

- The ledger's simulator loses, repeats and reorders single messages, and plays 100,000 schedules. A whole-node scenario takes a minute.
- The routing simulator is ten times quicker than whole nodes, and every choice of routing rests on it.
- The checks of names, hostile nodes, guessing and limits each need a stimulus that no other has. As scenarios they would keep nearly all their lines.

A second pass looked for more. A search for repeated runs of lines found only one signature and a few lines of error handling, and one for unused names found nothing to delete.
Scenes of one blow became a table, and two launchers, three readers of a status and two choices of a lying relay became one each. Seeds drew and replayed byte for byte as before. That
paid for the stricter checks above, and no more. These merges were weighed by reading, and not built:

| Merge | Lines saved, estimated | Why not |
|---|---|---|
| The benchmark's records as a history's events | 100 | Records of 0.2.0 would no longer open, and a cluster's would be several times larger |
| The simulated network built from a `Plan` | 30 | Every key changes, so no saved scenario or seeded test would replay |
| One poller for scenarios and large runs | 25 | One is a task for each node twice a second, and the other a pool of threads every 10 s |
| Emulated distance through `Uplink`'s queue | 20 | It changes the timers that every published figure was measured with |
