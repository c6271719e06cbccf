# Leads that nobody has followed

Status: open

Testers, who were models, left these. They come from reading the code, unless marked as seen. None has a script or a test, so each may be a bug or nothing.
Leads that proved to be bugs have their own pages.

| Part | Lead |
|---|---|
| Privacy | Among stallers on real processes, colluders read at most 31 to 45% of queries, where the simulation has 20 to 22%. The two are not reconciled |
| Gateway | Behind a very large hearing on a slow link, queries may run late where they were refused early |
| Juries | Among seven people, three faults in a row refused a long held answer (seen once). [Other refusals in clubs](small-clubs-refused-after-one-fault.md) have a page |
| Juries | Beside its own batch of 120 audited answers, a gateway refused 6 plain queries as `jurors_full`. With no host left, 4 refusals took up to 3.6 s (all seen) |
| Audits | Jurors' slowness is a median, which ignores up to half of them, though a held answer waits for six. The uplink scans a lane on each call, which is quadratic in a long backlog |
| Real models | The 4 s that a host has to prepare a request include its wait behind up to 16 others, of up to 0.9 s each. In a burst of slow schemas an honest host may be late |
| Lab | The load of `hearthnet bench` prints "Task was destroyed" for a dial at its end (seen) |
| Real models | On crowded cores, five honest hosts in a row were called late while continuing an answer under a pattern (seen) |
| Real models | Where a model has one host, a schema that breaks in mid-answer may still end as `no_verified_host`, though its message now tells of the refusal |
| Clubs | A restarted gateway once said that the ledger could lose a seat that had just been killed (seen) |
| Ledger | With 2.2 s between relays, 18 of 120 queries were refused once, on a machine with twice as many busy processes as cores. On a quiet one, two runs refused none, as did two of 0.4.0 (seen) |
| Lab | Seed 1200063 broke `outages_refuse`: 2 of 193 refusals said `no_jury` while the committee's majority was down. Nothing was served, and 0.4.0 passes that seed. So does `33b24590`, which fixed [a like fault](a-woken-seat-blamed-the-hosts.md) (seen, not traced) |
| Cache | About 24 s after halts, [3 uses of a listed text missed](../checking-0-5-0.md#the-record) (seen, not traced) |
| Real models | With `tool_choice: "none"` after a call, Granite wrote a call as text (seen) |
| Gateway | An answer that was continued after its host was killed reported its whole new prompt as cached (seen) |
| Sleep | No real machine has been suspended, so Linux's signal of waking has never been received |

**Not tried by any tester:** four-week lapses, `daily_gb` across midnight, floods of transactions, pools of over 46 jurors, and a trained thinking model.

## Followed, and no bug

| Lead | Why not |
|---|---|
| Seed 912350 of `ledger-restores` ends with no progress, on 0.6.0 too | The story keeps the disk of a relay that notarized and finalized the last block. This one had voted only for a repeated proposal, which carries no body, and the other five lost their stores. All six then say to recover with `--afresh`, as they should. The story should keep a relay that holds the block. A tester, who was a model, found it. It is a known issue of the lab |
| So does seed 61252 at `bb47f71c`. [Changes of timing](../returning-sooner.md) made both pass, so no test holds them | Three of four relays kept only their keys. The fourth holds the last block, which has a verdict, among its votes, and its join link names that block without a certificate. Such a relay is no caretaker until the recovery forfeits the verdict, which the story never does. Letting it finish the block instead was not tried |
| Seeds 1500140, 1500211 and 2200038 break `completions` with one `answer_disproved` each | Each was a cheat's answer while the fuzzer changed its tokens, and the honest jurors failed it. The gateway was right. The check sets such answers apart only if their cheat notes them, which the fuzzer doesn't. We left the check as it is |
| A `function_call` that is sent again beside `previous_response_id` is refused, where 0.3.0 took it | 0.3.0 showed the model two calls and one result, which is not the conversation that was meant |
| A `maximum` of 10^18 forbids 10^18 itself, and a union's tag is required wherever its definition is used | Both only narrow what a model may write, and all of that fits |
| Under `format: uri`, München became Munchen | A URI has no such letter, and validators such as Ajv refuse it. The same holds for `email` and `hostname`. A plain string takes any |
| With `Hearthnet-Whole`, a stream's status took 55 s | That header asks for the status of the ending. The manual lacked the exception |
| Many failed views end the ledger outside a recovery too | `test_no_message_grows_with_the_views_that_have_failed` fails over 150 views with and without one, and the ledger goes on |
| Relays that return after a recovery fork it with a colluder's help | Within reach of an honest survivor they follow it. Out of reach the colluder only counts towards [the known two thirds](returning_relays_keep_a_second_ledger.md) |
| A recent committee can stop the ledger by signing a rival block | True, and needed: that block is all that a real second branch can show. It takes twice the seats that can halt or fork the ledger anyway |
| Set-aside and damaged stores have no limit | Each may be the last copy of a block, so none is deleted. Peers can cause one in a run, and any other takes a fault of the disk or a link from the operator |
| No test covers "today's founders" in `contradicts` | The guard was right, and `test_an_old_recovery_stops_no_one_once_its_signers_are_under_half_of_the_founders` now covers it |
| The guide's step that compares `/verdicts` meets a 503 | A forked relay lists the verdicts that it has, and answers 503 only at their end. The guide now says so |
| A member that never takes its new model's challenge judges for good | It does, but a seat goes with membership, and a host that declines every query keeps one too. We tried suspending such members after a day: three of six then stopped the other model |
| Roster changes of over 512 KiB arrive as snapshots, so a gateway may skip verdicts without sleeping | With that limit lowered, a drop in a snapshot fails its host's answer and no other: `tests/gateway/test_large_changes.py` |
| With under 30 relays, a host's `STALE_KEY` makes the gateway poll its entries at a moment of the host's choosing | True, and part of [what an entry and a reader can link there](an-entry-and-a-reader-link-a-query.md). Without the poll, a gateway with an old roster would fail its query |
| `--proxy` is not saved if a start fails on another option, or for want of `--join` | Nothing of that command is saved, no folder is made, and it says so |
| A short deadline shows in the patience to a quarter of a second | True, and the threat model now says so. It is the time that is left, and rounding it down by half would refuse queries that fit |
| `shrink --relays N` is refused unless N is under usual, though the floor follows the peak too | The floor is never over usual, which we computed for every size up to 2,000. So it keeps no relay beyond an N that is refused |
| `leave` of a stopped node skips the second look, and may slip out beside other leavers | A stopped node serves no one, and is withdrawn or expired whether it leaves or not. The look showed [the opposite fault](a-stopped-relay-is-told-that-it-is-needed.md) |
| In a halt, any newcomer with a card is taken for a restored relay | It gets the genesis and the last certified block, as from the sender's join file, and then says that the ledger has halted |
| `recover` waits only 3 s for a starting relay's status | It reads that relay's store and mark itself, and a relay that is starting knows no more than those |
| Under a key pattern that RE2 can't read, a cheat's wrong value is shown unless it is audited | As is any wrong value that fits. The gateway's check is for what an honest host's grammar can't see, and a grammar does see this. Refusing instead [failed right answers](unreadable_key_pattern_fails_right_answers.md) |
| A snapshot ends queries as `model_not_found` without a lease, so perhaps for a model that is newer than it | By reading: a query begins only if the roster has its model, and only a higher snapshot is installed. If that lacks the model, it was retired |
| A query that once waited for jurors gets 10 s in its later outages too | True. It is what an answer under way gets, and never passes the deadline. The manual now says so |
| Queries that fail or are cancelled count as served, and so end shedding | They got through the queue, which is all that shedding asks. The manual now says so |
| A batch of one prompt with many seeds looks like a client that retries | Each refusal now excuses one arrival, and an overload has more arrivals than refusals: `test_an_overload_of_one_prompt_is_shed_as_any_other`. Such a batch that does retry is [a known issue](workers-that-nap-are-refused-for-good.md) |
| The committee's limit looks only at the largest founder, and stops once all of its guests sit | No other can be past it: a second with a third means a first with one, and then both are held only under a quorum, which the second can't have. Sitting guests are [taken one an epoch](../drawing-blind.md) |
| Relays and hosts under several operator keys change the bar for suspending | The lower bar counts just the jurors whom gateways bar, and those go by the same keys. It is never under two fifths of the voters, or 15% of the peak |
| A person who founds with a relay and a host under two keys is two people to the court | True, and two founders in every vote. The genesis is all that says who is who, so the guide has founders check the number of operators |
| A drop on one person's word also burns the inviter's quota | That word drops only the person's own hosts and guests, and the uninvited. So the inviter is that person or a guest, or else the person's own inviter, whose quota the person could burn by cheating: `test_a_drop_on_one_persons_word_burns_no_quota_of_another_founder` |
| Kept jurors who all collude stay when their conversation moves | Their order is a secret lot that no host affects, so each answer meets six colluders as seldom as before. Drawing again would give colluders another try at each move |
| With over half of its jurors paused, a case is overdue before it asks others | With four of the first six paused it passed in 1.7 s, and with them mute in 4.6 s, in six simulated runs. Its host was never barred. The longer wait is for jurors who say that they are at work, and queries then wait too |
| `_disputed` goes by a jury's quorum, and not by the number that suspend | Over 19,672 states of juries of 4 to 15, that changes a result only if over two fifths pass and as many fail, among voters who are under three fifths. No jury has such a state |
| Shorter prompts may use up the time that a long prompt has for audits | They get only a tenth beyond its patience. In five simulated runs with 90 short prompts first and then tool calls, no host was late. Slower hosts were not tried |
| Any node without a link or a lease may leave unchecked, and not only a resting host | True. After 20 s of that it serves no one, as a stopped node does not. We read this, and did not run it |
| A join file's name is noted as typed, and one that may not be read counts as absent | True, and meant: the same command must start a member, which says that it starts from its folder and why |

## From later testers

- With thinking and `tool_choice: auto`, Granite once invented a tool's result after its call.
- `/api/chat` ignores `prefix: false`, which is no field of Ollama's.
- A key pattern that matches only a listed key can leave a grammar with no way on. A fuzzer saw that.
- After one outage on crowded cores, service took 19 s to return. Five repeats took under 15.
- `leave` may skip its check of tool calls while another leaver is turning back. A tester could not reproduce that.
- Of 150 lists of prompts under 150 keys, none completed in one run on crowded cores, and nine in another.
- After a pause of 6 s by all hosts, 176 queries of a batch once waited out their deadlines, and were not refused at half time.
- By reading, `leave --force` still reports a failure if its proxy is dead and its host has no lease.
- A tool conversation of over 150 kB missed a deadline of 90 s on four tries, in a loaded club under faults.
- With two of four disks at 2 s, a restart of all relays took 68 s, where 0.5.0 took 49. Each ran once, on crowded cores.
- `expel` once counted on a relay whose ledger process had just frozen.
- Zod 4's `record` and `duration` schemas are refused as formats of an answer.
- If a chat can't reach its trusted juror, and the usual jurors are full or slow, a call that 0.5.0 served may fail.
- In a club of six, a trusted juror checked none of six calls, and `status` said nothing. Its operator probably ran an entry.
- By reading, a failed start may still widen `entries` if a relay has moved since the last checkpoint.
- By reading, a remedy's `status --network --dir` may go round the proxy if it is run on a host's folder.
- With epochs of 40 s and pauses of 25 s, 19 of 1,453 queries ran out their deadlines.
- By reading, if one person's usual folders are of two networks and one has switched, its program also runs commands that are meant for the other, unless they have `--dir`.
