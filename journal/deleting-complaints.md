# Deleting complaints at doors

**Problem.** In 0.7.0 a gateway [told a late host's doors](complaints-at-doors.md), which turned new conversations away from their worst hosts. A complaint cost nothing and proved nothing. So colluders chose whether the
mechanism worked for the network or for them.

## Options

These are simulated, on 60 hosts of which 15% betray their queries, with seeds 8101 and 8102.

| | Conversations that colluders read | p99, s |
|---|---|---|
| Complaints, and colluders don't abuse them | 16, 17% | 4.1, 3.1 |
| Complaints, and they do | **42, 45%** | **5.2, 4.8** |
| No complaints | 29, 35% | 3.6, 3.5 |

The first row is the one that 0.7.0's benchmark showed, since its stallers never complain. But an adversary picks the second. So deleting them improves the worst case, though the benchmark's row for stallers will get worse.

- **Forgiving honest hosts' mishaps** removed the 0.14 s that complaints cost an honest network, and nothing of the leak. It had also failed a test of overloads.
- **Delays that a door times itself** can't be forged, but a door can't tell a token from padding, or a long prompt from a stall. We did not build it.
- **A complaint to a host's jurors stays.** It only brings probes, and jurors see a silence for themselves.

## What it costs

Stallers that don't abuse complaints keep their conversations. Among 80 simulated hosts they read 20% of them, and not 6%. `test_stallers_lose_most_of_their_conversations` passed for such stallers, and is now expected to fail.
On real processes, 0.6.0 had no complaints and a p99 of 2.1 s among stallers, where 0.7.0 had 1.5. This code has [2.0](repairing-sooner.md#stallers).

Honest networks should regain the [0.14 s](complaints-at-doors.md#what-honest-networks-pay). An entry no longer sees that a host was late, by a complaint's size. The source lost 150 lines and three tuned thresholds.

## What colluders read now

    hearthnet lab routesim --traffic peak --hosts 60 --seed 8101 --cheat CHEAT

Each cell has seeds 8101 and 8102, in percent. 0.7.0's are [its worst with or without false complaints](bugs/colluders-read-more-than-their-share.md#measured-again-for-070), on the same seeds.

| `CHEAT` | Queries read | Conversations read | 0.7.0's conversations |
|---|---|---|---|
| None | 18.8, 21.1 | 23.9, 25.4 | 24.2, 28.0 |
| `refuse` | 11.6, 11.1 | 30.1, 31.7 | 19.5, 30.3 |
| `betray` | 12.7, 20.1 | 29.0, 35.0 | 41.9, 45.1 |
| `greedy+hoard` | 25.5, 20.1 | 27.3, 20.8 | 29.2, 20.8 |
| ... `+doors+widen+junk` | 30.9, 27.1 | 32.1, 29.6 | 31.5, 25.2 |
| ... `+spoil` | 40.6, 33.4 | 42.7, 34.4 | 40.8, 33.9 |
| All of those, with `--load 3` | **56.2, 67.3** | **67.1, 77.2** | 72.9, 79.8 |

Who has the popular texts' slots moves these by about 4 points, so only the gap for `betray` is clear of the noise. In an overload colluders simply have the spare room, which no rule of doors changes.

## Tests

The tests of the mechanism went with it: the gateway's file for complaints, seven of `tests/relay/test_crowding.py` and two of `tests/routing/test_rivals.py`. One of them also showed that doors leave out hosts that only judge, which
`test_hosts_that_only_judge_make_no_writer_look_crowded` now does by the outcome.

A second reader, a model, went through every test that this and [the one peak](one-peak.md) changed. It found that replacement weaker than the original, since eight writers of 20 set a door's limit either way. With four it fails on the mistake that it is for. The rest were as strict, or tested only what was deleted.
