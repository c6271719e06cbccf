# A recovery or a waiver lowers the number of witnesses, but never to none

**Problem.** In 0.6.0 (commit `25a1af8b`), silence counted as consent for a minute after `recover apply`, and for a week after `recover waive`.
[We had argued](fresh-recoveries.md) that some such window must remain, since a recovery has to work with no host. A design review then showed that these two timers
were behind two of the four known ways to lose a verdict or to fork.

The wrong step was the premise. We had weighed asking the usual witnesses against asking none, and never against asking *fewer*. A ledger with no host can serve nobody, so one host is little to ask.
And a host is just what a snapshot lacks: a memory that was not rolled back. It makes a recovery usable once.

## Options

| Option | Result |
|---|---|
| Shorter timers | A disk just after `apply` is the same at a first start, after a restore and when it is cut off. Any window loses |
| Numbered eras, with the highest winning | Not built. An old quorum never hears the number, and a snapshot rolls back the record that it was used. The losing era's verdicts vanish unseen. etcd and CometBFT give a restored cluster a new id, which only renames the fork |
| Always ask the usual number | A club that has shrunk could never be recovered |
| Always ask one | One colluder, or one host that has long been off, would confirm any stale halt |
| The review's prototype: founders sign a number, and a waiver makes it one | It deleted 57 lines, and the first three cases below waited. But in simulation it resumed on one host of ten under a waiver 200 days old, and it never resumed once all hosts' stores were empty |
| **That, with a week's lapse, and hosts with empty stores counted by name** | Chosen |

| Case | 0.6.0 | Now |
|---|---|---|
| A caretaker starts at once, out of reach, and its recovery has lapsed | Commits it | Waits |
| Snapshots return within a minute of their recovery | Resume without the ban | Wait |
| Snapshots hold a waiver from this week | Resume without the ban | Wait |
| Caretakers that never stopped are cut off, and are shown a recovery | Commit it | Wait |
| One host is left | Recovers | Recovers, with `--witnesses 1` |
| Every host has lost its store | Recovers | Recovers, with `--empty-hosts` |
| Half of the seats return beside a colluder | Forks | Forks. It is a [limit](../docs/threat-model.md#verdicts) |

`tests/cli/test_recover_witnesses.py` plays the first three, and the two recoveries, with the real commands on real processes. `tests/ledger/test_waivers.py` and the story `ledger-replays` do so in simulation.
On 0.6.0, those three real tests each fail with "it resumed". 390 new seeds of eight stories of recoveries and restores broke no check.

The testers' script `join_erases_the_last_copies` recovers with every host off, and so now waits. With the hosts started, and nothing else changed, it holds.

## What the prototype had not seen

- **Caretakers that never stopped asked no one.** Only a restarted seat held a roll call. The relay that is given a recovery passes it on at once, so where the others were a quorum, they committed it unwitnessed.
  Now taking up a recovery is itself a reason to ask, with a new nonce, since what hosts said at an earlier restart says nothing of this halt.
- **Our first cure for that caused a fork.** It let such caretakers vote as soon as the witnesses had answered, without the rest of the roll call. That took half a second, in which a whole committee that was returning
  heard from them that nothing was afoot. Both sides went on, in 3 of 3 seeds of `test_seats_that_restart_together_follow_a_recovery_by_relays_without_seats`. So there is no special case: every caretaker holds the same roll call, which tells the old seats.
- **A host with an empty store hid what it had seen since.** It sent a code in place of a time. Once such a host counts, it must not confirm a halt after it has fetched later blocks. It now signs both the time and that its store began empty.
- **A new host's relays need not know that it is named,** as when one of them has not waived. So the inquiry carries the names.

## Smaller choices

- The week counts from the draft, whose date the founders sign. The date of `apply` would let anyone who holds the file renew it. This clock can only make relays ask for more.
- Names don't lower the number. If three of five hosts are named, three must answer.
- A banned host doesn't count, even if it is named.
- The new fields are signed only if they are used, so older recoveries keep their bytes and digests. One that 0.6.0 had applied asks for the usual number, and its waiver for one.

## Cost

- A recovery takes up to 8 s longer where its caretakers never stopped, since they now wait for the relays that it gives up.
- Founders who overlook that their hosts are gone must sign twice. So `draft` says how many hosts it will take, and a relay's status gives the options to use.
- With the number at one, a host that lies or has been off since the halt can confirm a snapshot for a week. A named host vouches for nothing before its start: there, the founders' word is all that says that no verdict is lost.
- Witnesses know only the blocks that reached them. Our first test on real processes stopped the hosts in the very second that the old committee resumed. They later confirmed the lapsed recovery in good faith, before that committee had dialled its caretaker, and it was committed.
  That is the limit of any rollback that no host has seen, and the test now waits until the hosts have the new blocks.
- A network that has never had a member host has no usual number to lower, and asks no one.
- The source did not shrink. The timers' 55 lines went, but naming hosts and the two options took more.

## What a tester found

A tester, a model that had not written this, read it and tried to break it.

| Find | New with this rule | Now |
|---|---|---|
| **A clock still stood in for a witness.** A host confirms a halt if its newest block is no later than the draft, and founders sign a draft that is up to ten minutes ahead. With one 2 minutes ahead, hosts that had seen the recovery commit confirmed it again to its snapshots, which committed a second block at that height | No | Caretakers ask no one until the draft's date |
| **The guide's way back failed at its first step.** With every host gone, it says to start a new one with a link from `network share`. A short link refused any new node in a halt. The test had used a file | The need for it is | A host with no invitation may join at the halt |
| Status advised `--witnesses 2` where both were named hosts, so the new draft counted none, and the founders had to sign a third time | Yes | The advice keeps the names |
| New hosts that start before the vote for a smaller size are verified only at their next renewal | No | [Open](../docs/known-issues.md). Verifying them at the vote would change who gets a seat with no challenge |

For the first, we also weighed having a relay stop when it is shown its own recovery's block. That needs no clock, but a door can drop the block and pass on the testimony, and it misses an old committee that goes on inside those minutes.
A draft that is over ten minutes ahead of a caretaker is not waited for. Most founders' clocks were then wrong, and a wait for a date next year could be ended by no later draft.

**What held.** 631 simulated stories of 16 random steps each, on 1 to 7 relays: stops, partitions, pauses, read errors, lost stores, snapshots, and recoveries with random options. None tripped an assertion.
In 83 of them no relay had a lease at the end, and a recovery at one relay brought each back, at once or with the options that its status gave. These stories did not check for lost verdicts, since their recoveries may forfeit any.

**Not tried:** colluding relays, networks of over seven relays, and a real wait of a week.
