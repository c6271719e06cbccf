# Upgrades by vote

**Problem.** Releases can't talk to each other, so each had to be installed by everyone in the same minutes, users too. 3,000 volunteers can't do that.
Colluders must be able neither to block a switch nor to halt the ledger with it, nothing may download, and no code for an old protocol may stay.

**Decision.** Founders vote for a release. Owners name its program to their nodes, which try it on a copy of the folder. The first epoch that ends with enough
nodes ready removes the rest, and every node hands its process to the new program. [The ledger](../docs/ledger.md#switching-to-a-release) has the rules.

## When to switch

| Option | Why not |
|---|---|
| Announce an hour by decree, about 200 lines | If a third of the seats miss the hour, the ledger halts |
| Let gateways lag one release, about 1,000 lines | It keeps an old protocol |
| Switch once enough of today's seats are ready | See below |
| Switch in mid-epoch, and deal the late relays' seats again | Colluders would choose the moment with the seed known. It would save ten minutes at most |
| **Switch at an epoch's turn, and draw from the ready alone** | Chosen |

The first guess was a threshold on seats. All seats restart, and a roll call takes 75% of them. With 15% feigning, 90% must be ready. With 15% withholding,
only 85% can be. Without the roll call the window is from 82% to 85%, which a tenth of late volunteers closes. And a drawn committee may have up to a third of
colluders. It also fails one epoch later: the next draw seats late relays, and a halted ledger can't expire them.

So the switching block unlists the relays that aren't ready. That is the same as their leaving, for which the draw has a rule already: the list must stay
long enough to be safe. Feigning only keeps a colluder on the list, where the rule assumes that it is. Late hosts are withdrawn too, or jurors would suspend
them for silence. A word counts only from a node that has renewed in that epoch.

Three quarters is asked beside that, so that those who switch can carry the load. These figures are computed, with 15% colluding, all of whom feign and then
stop, and no one ready beyond the threshold. They leave out the limits on trees.

| Relays | Safe list | Must be ready | Honest | Seats | Halts, with a roll call | Halts, without |
|---|---|---|---|---|---|---|
| 7 | 4 | 6 | 6 | 6 | Never | Never |
| 30 | 13 | 23 | 26 | 23 | Never | Never |
| 300 | 145 | 225 | 255 | 151 | 0.35% | Never |
| 1,000 | 689 | 750 | 850 | 253 | 0.7% | 8 in 10^11 |
| 3,000 | 2,251 | 2,251 | 2,550 | 253 | 1.7% | 4 in 10^8 |
| 30,000 | 23,236 | 23,236 | 25,500 | 253 | 1.2% | 6 in 10^8 |

Five relays need four, which outlasts one of either kind. With four, no threshold does: three lets a feigner halt it, and four lets one block. It takes four,
since a switch that waits harms no one. At night the honest may be too few, and the switch waits for the day.

## No roll call

The last two columns are why a seat skips it. A roll call is for a disk that may have been replaced. A process that replaces its own program knows that it was
not. So it passes on its height and the time, in the environment, which no restart and no copy of a folder has. The new program uses that once, if its store
is at that height. A gap of over a lease counts as a pause, as it would in one program. In simulation, with 3 of 10 seats feigning, the ledger goes on. With
the roll call it stayed halted, on both seeds tried.

A file would have been simpler, and wrong: a snapshot would bring it back.

## A node that missed the block

| Option | Why not |
|---|---|
| Believe relays that name a release in their refusal | One liar strands the node, since there is no way back. A gateway has few entries, and all may collude |
| Put the switching block's certificate in the refusal | It freezes the formats of heads and certificates. And a laptop that slept for an hour doesn't know the committee |
| Have the founders sign the release | That proves the vote, and not the switch |
| **Have the new program look** | Chosen |

The new program speaks the new format, and checks every hand-over from the folder's checkpoint, as any command does. So no message has to last. A node that has
no program yet can only pass on the release that most refusals name, and says that it is their word.

A node that knows of the switch and lacks the program runs no core at all. It only answers on its local address. Keeping the cores running would have needed a
guard in each.

## The trial

The copy gets new keys. Copying the keys and deleting them would leave them behind after a kill, and links to them would let the new program sign. The running
node repeats the owner's trial, since only it has the service's user, sandbox and command line. A relay's trial replays its store.

The first trial gave a host the stand-in, since two copies of a model may not fit, and had a list of checks for what a start passes over in silence. A tester
found what that missed: weights, and a relay's `floor`. Two rules have replaced the list.

**The start is the real one, but for what the running node holds.** A host loads its model and passes its self-test, with the hub's client offline.

| Option for the weights | Why not |
|---|---|
| Load a second copy | It may not fit, and could get the serving host killed |
| Pause the host, and load them as it will | Each hour, every host would be away, and all at once at the vote |
| Only read the file's header | It misses a build that dies or computes wrongly |
| **Map the file, with 1,024 tokens of context, one stream and no GPU** | Chosen. The GPU's code stays untried, and so does llama.cpp's rearranging of weights, which copies them |

A serving host never maps its weights, since they could change after their check. A trial signs no answer, so it may. Measured once each, with two threads on
five cores, as the peak of both its processes' anonymous memory:

| Model | Weights | The trial's memory | Its time |
|---|---|---|---|
| SmolLM2-135M | 145 MB | 253 MB | 11 s |
| Granite 3.3 2B | 1,478 MB | 274 MB | 68 s |

At that rate an 8B model would come close to the old limit of 300 s, so a trial now gets 1,800. One of 70B may need more threads to pass. That was not run.

Four relays and five hosts of SmolLM2-135M then ran as real processes, once. Three builds were refused, each with its cause: one that can't open the weights, one
without llama.cpp, and one that fails the self-test. A sound one passed, and the network switched. Of 47 queries, one every 2 s, 40 gave the same text and 7
failed, all within 30 s after the switch. None failed during the trials.

**Any warning of that start is a failure.** A real start does without a damaged `floor`, `checkpoint` or totals, and now says so. A test garbles each file of each
role's folder in turn, and wants the trial to fail. The trial had also left out `scope`, `programs` and `release`, which it now reads, and `secrets` and
`invitation`, for which it gets random ones. Those two have no checksum, so a build that misreads them without an error still passes. `source` is read only by `--join`.

At first the switching block took a snapshot, so that the new release would run no old block again. That is gone, since every block that is too large to keep
as effects now takes one. A gap remains, which was read and not run: with thousands of late hosts the switching block is that large, and a relay that missed it
may be sent its body. If the new rules run it differently, that relay must wait for the next block, and fetch the snapshot.

## The run

`experiments/upgrade.py` makes a second build, with another handshake, ledger byte, transcript rules and store format. It runs 30 relays, 60 hosts on the `peak`
profile and 10 gateways as real processes on one machine, with epochs of 60 s and 30 queries a second of 120 tokens. A tenth of those are held for jurors.
Ten nodes are late, two are off from before the vote, and three relays and three hosts are killed within 15 s of the switch. Two cheats are dropped before it
and one after, under load that is not counted. Every answer is compared with `hearthnet reference`, and every list of verdicts that any node shows with the rest.

| Seed and cores | Answers | Wrong | Failed | First and last failure | All ready nodes back | Verdicts before, and at the end | Lost, or honest hosts banned |
|---|---|---|---|---|---|---|---|
| 1, on 32 that other work shared | 2,814 | 0 | 581 | 0.1 s and 26.2 s | 26.6 s | 3 and 6 | 0 |
| 2, on 5 shared | 2,757 | 0 | 982 | 0.1 s and 52.7 s | 53.1 s | 6 and 9 | 0 |
| 3, on 5 shared | 3,051 | 0 | 844 | -0.1 s and 50.1 s | 51.0 s | 5 and 7 | 0 |

These are all the runs of that size, two at `05be282b` and the third at `0bde9987`. On five cores, 120 processes that start at once take twice as long.

Failures are timed from when a relay was first seen to have the switching block, at gateways that were ready. Twelve seconds of them are the wait in which old programs pass the block on and
finish their answers. Followers ask for news every 10 s, so a shorter wait would send many the slower way, through a look.

A private network of 12 nodes also went through a cancelled vote, two upgrades in a row, and a restart of every node by its first command. A host that was off
for the second vote and switch followed by itself. That was one run, and is no test.

Not run: several machines, colluding relays on real processes, Windows, and a committee that is drawn. The last is tested on the state machine alone.

**From 0.7.0 to 0.8.0,** the script ran under `e990cdb1` with `--quick` and `--program`, on seeds 1 and 2 and four shared cores. Of 21 nodes, three were late, two were off and two were killed in the switch.
They gave 375 and 460 answers, and no wrong one. 110 and 86 queries failed, the last 15.6 and 15.8 s after the switch. Each run had three more verdicts after it, none was lost, and no honest host was banned.

**Nodes that miss a vote.** `tests/end_to_end/test_missed_votes.py` takes a club through a change of model, `private` and a switch of wire format, in a drawn order. At each, a relay and two hosts are off, resting, restored or short of disk.
Seed 1, which CI runs, found [a relay that never joined again](bugs/a-switch-was-noted-before-it-was-durable.md). Seeds 1 and 3 to 5 have passed since that fix, and seed 2 before it. It has no gateways and no load.
A host that is restored from its keys, with a retired model in its command, is refused and told which to name.

## A tester's findings

The tester was a model that wrote none of this. It broke none of the five promises. What it found lay around the switch, in the commands that people type: the
runs above start their nodes by a test command, which has no options.

| Found | Now |
|---|---|
| After a switch, the `hearthnet` on a person's path is still the old one. `leave`, `network`, `recover` and `status --network` failed, and asked for the upgrade that had been done. `doctor` offered to have a running relay's store deleted | The new program runs them. Without it they say what to install, so a late founder can't draft a recovery of the old ledger. `upgrade` and a plain `status` stay behind, since they must mend a broken program |
| A member whose model is retired goes on judging, and counted as ready. But no program can start it. So changing the model and then upgrading could close the network | It takes its word back, and says why |
| The new program got the old command line, and so ran `--join` again. A gateway waited 10 s for a lease before it listened, and a relay can wait as well, for a ledger that needs it | It gets only the folder, where the options are saved. The trial still checks the whole line, for later restarts |
| Words outlived `cancel-upgrade`. A second vote for that release could switch before anyone had tried the program again | A node takes its word back, and needs a new trial |
| The network's own release could not name itself for a late node | It can |
| During the switch, gateways told users to start them again | They say to wait |

**In simulation,** 67 networks of 6 to 13 relays and 8 or 12 hosts switched with no more ready than it takes, and each node at its own moment. Relays feigned
or lied. Ready ones were killed, all at once too, paused, wiped or slow to start, and the first holders of the block were cut off. In seven runs of ten, the two
releases could not talk. None forked, lost its verdict, banned an honest host or gave a wrong answer. In 62, refusals ended within 47 s. In four, all of eight
hosts, held answers stayed refused, since the late never came. In one, a gateway's entries were a late relay and a liar, so it had no path. Thirteen more seeds
were left out, since their cheat was not dropped in time before the vote. The script is not kept.

Those five were run again and traced. All are the rule of sides, and no fault of the switch. Each failing gateway had lost an entry
that was late, and had begun to rest a replacement. In the four, that left three of six ready hosts that may read: a writer and two jurors, where three must
pass. In the fifth it left one entry, where a query needs two. Serving would have meant moving a reader to the address side early. Once the late nodes were
started, none of 90 held queries failed, on any of the five seeds. Counting gateways' entries in the threshold is not possible, since the ledger doesn't know them.

**On real processes,** once each:

- A private network switched, with a relay, a host and two gateways that had joined by links.
- Two upgrades in a row passed, with a paused host, a late relay, a host that was off and had lost its store, and a gateway that missed both. A stream that
  outlasted the 12 s ended with an error. The same passed where the first upgrade kept the wire format. The four switches took 22 to 46 s, on three cores.
- Two of six seats were killed for good at the switch. Nodes that had been off switched into the halt, and none went back. Queries were refused until the
  founders recovered the ledger, with the old commands.
- Six hosts of SmolLM2-135M on three cores answered again within 42 s, with the same text.
- No role's trial opened a network connection, by `strace`.
- The run of 100 nodes, at `4359e81e`, with seed 4 and on 32 shared cores, gave 2,604 answers and no wrong one. 713 queries failed, the last 31.6 s after the
  switch. Verdicts went from 6 to 9, none was lost, and no honest host was banned.

**A recovery after a missed switch** was then run, on five relays and six hosts. A late relay drafted it with `--witnesses 1`, folders from before the vote signed,
and a late host confirmed the halt. Both ledgers ran, at blocks 84 and 236. That is worse than the usual limit of few witnesses: the running ledger was in reach,
and no witness could ever stop the old one, since they can't talk. `recover` had taken a refused handshake for silence. It now stops at a relay that names a later
release. A liar can say that too, so `--gone` overrules it, as it does any relay that answers. Where the wire format was kept, the late relay saw the switch by itself.

**Left:**

- Relays that have gone stay listed once a third have, and count as unready. With 7 of 20 gone, the switch waited until the founders voted for `shrink`.
- Read, and not run: on Windows, `exec` starts another process and ends the first.
