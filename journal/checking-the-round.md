# Checking a release from outside

*The final code is that of commit `fcb16c3`. The recorder and judge are not in the repository.*

**Problem.** The last release's checks passed because they tried one fault at a time, and the lab's checks share their authors'
assumptions. So a model that wrote none of the product listed the promises from the manual, wrote its own recorder and judge, and
combined faults where this release changed most.

## Method

Each of eight machines runs its nodes, its share of a seeded schedule of faults, and a recorder that judges nothing. On one
computer the machines are network namespaces, with 12 relays and 20 hosts. On eight virtual machines of three cores there are 36 relays and
40 hosts, with 70 ms and 0.3% loss between two sites. Six gateways serve users. The model is the stand-in, epochs last 8 to 40 s, and a run
takes three to five minutes. Up to 15% of hosts and of relays collude.

| Question | Options | Chosen, and why |
|---|---|---|
| Who asks | Raw HTTP; the official clients | Both. Only raw HTTP shows how a stream ended, and only a client shows what a user is told. Three APIs, with tools, stop strings, held and private answers, hang-ups and deadlines from 2 s |
| The right answer | Today's `hearthnet reference`; release 0.2.0's | The release's, so that a fault in the model can't pass itself |
| When the ledger was halted | The schedule; the heights that nodes showed | The heights. Overlapping faults halt it in ways that no schedule foresees |
| What a node saw | Its counters; a tap on all that it decrypts | The tap, and a search of each relay's memory and of every folder, debug log and status page |

The faults were kills, stops, pauses of 0.4 to 200 s, old, empty and full disks, a dead or paused ledger process, clock jumps, partitions in
one or both directions, floods, and votes to expel. The virtual machines added power cuts, a slow disk, a 3 Mbit/s uplink and 15% loss.

**The judge can fail.** Faults planted in a running network broke ten of its checks: a lease without end, a late deadline, doubled
tokens, text in a relay's layer and in a log, and an address as the salt. It also noticed each of 19 single changes to a record that had held.

## Results

Three small fixes landed after the first of these runs, so runs were repeated on each commit.

| Commit | Runs on one machine, and on eight | Queries | Faults, and hosts' short pauses | Promises broken |
|---|---|---|---|---|
| `f0b9c2d` | 10, 6 | 44,134 | 858, 1,517 | 0 |
| `70332ef` | 10, 3 | 38,249 | 614, 844 | 0 |
| `fcb16c3` | 4, 3 | 19,275 | 375, 723 | 0 |

| Promise | In those 36 runs |
|---|---|
| 1. One ending, in time | 65,319 complete, 31,531 explicit errors, 2,114 hang-ups, and 2,694 lost to a gateway that was itself down or paused. The latest ending came 0.10 s after its deadline, where HTTP is allowed 0.25 s. Every honest answer was right, with 2,966 continued by another host, and 3,020 won by a host that was not the last asked |
| 2. Address or prompt | Of 12 million decrypted messages, none showed a relay a prompt, or a host a user. Nor did 720 relays' memories or 1,896 folders. No salt served two conversations or two hosts. Strangers got no cache hit in 1,623 tries, and 647 of 655 own repeats hit |
| 3. One order | 303 verdicts in one order in 13,310 listings, through 64 halts and 36 power cuts of a machine. No ready node lacked a verdict over 30 s old |
| 4. Bans | 118 hosts banned, with 529 queries open at them. The last query reached one 1.7 s after its verdict, and the last answer completed after 6.1 s. No honest host was punished, except by a vote |
| 5. Refusal | None of 5,983 queries was served without a majority, nor of 3,526 without a jury. All 4,240 calm queries ended well once the faults were over |

Cheats completed 473 wrong answers before they were caught, none of them a held one. A tenth of the queries ended as
`deadline_exceeded`, nearly all because the load asks for long answers in a few seconds.

Shorter trials, on `f0b9c2d` and `70332ef`:

| Trial | Result |
|---|---|
| A stranger guesses a field, in nine shapes, after missing with the one try; or sends 24 guesses at once | Found in 3 to 11 of 100 |
| `members_only`, while members pause and die | Uninvited hosts read 0 of 280 |
| The ledger's store is searched for a part's tag | A popular part is there. A private one, a rare one and one user's batch are not |
| `entries` and `proxy`, while they are down, under `strace` | No other dial |
| A recovery while the missing relays only sleep, then bans, then their return | One order, and all 13 seats |
| 26 malformed, refused or reset requests | Nothing in any log |

## What broke

| Fault | How it showed | Now |
|---|---|---|
| A gateway with `entries` was cut off for good once those relays had expired. On their return it learnt of the expiry from them, and hung up before they were listed again. A restart didn't help, and 0.2.0 does the same | The trial of dials passed, but its gateway never served again | Fixed: served 3 to 6 s after their return |
| A complaint took fresh paths at the moment of a retry. In a small network its entry's operator also read the prompt, in 18 of 180 queries. Quotes had this fault | The script for quotes, widened to every path, with stalls | Fixed: 0 of 180 |
| `hearthnet devnet` never finished resuming once a relay had been expelled | A power cut after a vote | Fixed |
| In a partition, a few light users were refused as `rate_limit_exceeded` | Reading the causes | Left. The refusal is right, and its cause misleads |
| One ending came 0.29 s late, in a flood on an overloaded machine | 25 earlier runs, of 63,359 queries | Not seen after gateways began to pace their work |

Two things are as designed, and worth knowing. Under repeated faults one long answer had 13 readers. And newcomers count only
once they sit: with 6 founders, 6 seated colluders and 28 honest newcomers not yet seated, an outage of all the honest left the network open,
and colluders served 20 of 20 queries. With the newcomers seated it closed.

## The last release's scripts, and the releases

On the final code, 41 of the 46 scripts of known faults pass unchanged, and so do the six saved scenarios. Five pass only as copies:

| Script | The whole change |
|---|---|
| `idle_flood_blinds_jurors` | The tier `IDLE` is now `MAX_TIER`, and is still 31 |
| `held_text_never_expires` | It reads the new cache's items directly. After 60 s in place of an hour, it does find the text |
| `quotes_skip_exposure` | `Ping` becomes `Question`. There are no quotes, so this shows little, and the trial of complaints replaces it |
| `dead_relays_keep_the_network_open` | Its liars call no host, where they used to report all as present |
| `jurors_who_cannot_judge_are_counted` | `--memory-gb` is 0.6 and not 0.3, so this one changes a limit. The cap now covers more, and under 0.3 no juror loads the model |

Networks that real 0.1.0 and 0.2.0 processes made, and were killed in, resume with every verdict. Those founded by the guide served 4 s after the
upgrade, and kept an open vote, an unused invitation and their join links. A 0.2.0 network of `smollm2-135m` resumed on the two earlier commits, and passed
nine audits of nine, four of them of tool calls.

## Where the checker itself was wrong

- **The tap first saw nothing,** since test nodes are forked and not started. The check that an answer's host had read the query showed it.
- **Three cache hits by strangers were false alarms.** A host that declines reads the prompt meanwhile, so two queries found their own text
  on returning, in requests that carried none. The third was a cheat's word.
- **The first guesser counted blind guesses,** and found 16 of 60. Seven guesses at once then found 20 of 100, since the one try is worth a seventh.
- **A vote that didn't carry** had been refused, with a cause, during a halt.
- **A gateway whose six entries all died** was refused for up to 26 s, with epochs of 30 s. Nothing promises better, since a gateway must not be
  pushed onto new entries.
- **Two starts failed on `70332ef`.** The 0.1.0 half of a resume had not dropped the intended cheat. And the unchanged script with 0.3 GB didn't
  get its network up, for a cause that was not found.

**Not checked:** epochs of the default length, real models under faults, networks of over 82 nodes, and the 15 s within which service should return.
