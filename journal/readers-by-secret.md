# The gateway's secret draws the readers

In part replaced: [circles](circles.md) have no fresh reader, and ask slow jurors last. [One pool](one-pool.md) judges every model.

## The problem

A held answer was read by its host's jury, which is public. Forgeries passed under 1 time in 25,000 only on average over juries. [Those that were drawn](thresholds-by-presence.md#what-is-left)
gave 1 in 12,100 in one hour. A cheat that waited for its best jury in 1,000 passed 1 try in 83 at night, and one whose friends reached the set number passed them all.

## The rule

- An answer that a user waits for is read by the host's **bench**: everyone present in its model's pool, but for its operator's hosts. The gateway ranks them by a hash of its secret, the
  conversation and the juror. Neither host nor epoch is in that hash, so a conversation keeps its readers, and colluders get one draw for it.
- At most 90 are asked. Where the bench is larger, only the lead releases. Otherwise most of the readers do too, if they are more than all colluders.
- Fails and doubts count against the lead as silence does, and it takes the same lead to withhold an answer. The first of them opens a second case, with the host's jury, which three passes end.
- Where the bench is the jury, up to 46 hosts, there is one case.

## What we measured

`experiments/audits/forgeries.py` has the real ledger and pass rule, and no honest juror is heard. "Unaided" is the share of honest answers that pass while every colluder is silent, given time.

| Present, of the peak | Jury: lead | Forgeries, on average | Unaided | Bench: lead | Forgeries, for every host | Unaided |
|---|---|---|---|---|---|---|
| 200 of 200 | 6 | 1 in 80,000 | 100% | 6 | 1 in 79,700 | 100% |
| 120 of 200 | 9 | 1 in 167,000 | 100% | 8 | 1 in 36,700 | 100% |
| 86 of 200 | 11 | 1 in 30,000 | 100% | 11 | 1 in 37,100 | 100% |
| 76 of 200 | 13 | 1 in 55,000 | 60% | 13 | 1 in 59,600 | 100% |
| 39% of about 1,400 | 18 | | 19% | 19 | 1 in 31,200 | 67% |

Over a day of 1,000 hosts (`--members 1000 --samples 4000`) the worst hour is 1 in 25,236, and 5 of 104,000 sampled forgeries passed, where 2 or 3 are expected.

Among 100 simulated whole hosts, of whom eight failed honest answers and seven were silent, all 30 honest answers passed, for 10.4 hearings each. All four forgeries failed, and their hosts were out within 30 s.

On real processes, with 60 stand-in hosts of whom six forged and lied and three were silent, all 400 held answers were right, and all six were dropped. Six more hosts were killed meanwhile.

## Options

All were weighed by argument. Only the chosen one was built.

| Option | Why not |
|---|---|
| Keep the jury, and raise the lead for its worst draws | Eleven readers by day, not six |
| Ask at most 45 | With 76 of 200 present, the honest gain a lead of ten in 45 places, and need 13 |
| Let three quick doubts end a reading, as in a jury | About 1 conversation in 20 has three colluders among its six readers. With one order for all hosts, only colluders could then answer it |
| Let the jury unseat a reader that it contradicts | A cheat with one colluding jury could collect the whole pool's fails, and unseat them all |
| A lane for each host at every juror | 450 colluders would have 450 shares of the time that convictions need |
| One lane for all who are off the jury | One cheat could fill it everywhere |

We nearly missed that a key ages by its jury's word, and that jury now reads almost none of its answers. So one of the jury hears each answer of a young key after it has passed.

We also tried to drop `Plan.foreseen`, so that no held case bars its host while it waits for the uplink. Only 133 of 450 queries then completed in
`test_plain_queries_whose_answers_turn_out_to_be_held_do_not_swamp_a_home_link`, so it stays.

## What it costs

- **A liar off the jury keeps its seat.** Each lie costs about two more readers, and its answer three of the jury. Silence always cost the first of those for nothing.
- **A young key's answer** has one more reader, whom no user waits for.
- **CPU.** Among 907 hosts, ranking takes 0.9 ms for a case, and listing the bench with its mark 1.1 ms for each step. Both grow with the pool. New odds take about 9 ms.
- **Any verified host's answers can be sent to any juror of its pool.** They share 32 lanes, or 32 others if the host is uninvited, and memory apart from the jury's. One cheat's flood meets another host's hearings
  at one juror in 32. Some dozens of operators can fill most lanes of a juror, which then reads as a silent one does.

## What is left

- The odds are a conversation's. Colluders who are all of its readers can tell, and then risk only the fresh reader of 2 to 10% of steps. No rule that keeps readers can hide that.
- On a large network's deepest night, silent colluders withhold a third of conversations' held answers from honest hosts, and can pass their own hosts'. Asking more than 90 would cure that only for users who can wait for them.
