# Halting, not forking

Its ways of telling a copied folder, but for the date of `floor`, have been replaced by [witnesses](witnesses.md).

**Problem.** Under 0.3.0 a restore, an old disk or a recovery could start a second ledger with no colluder, and no node noticed. The rule now is that a ledger
which may have lost a verdict halts and says so, and that each such halt has a way out.

## A floor at every block

| Option | Written | Leaves |
|---|---|---|
| The checkpoint, once an epoch (0.3.0) | The whole roster, every ten minutes | Stores up to an epoch old, and the first epoch |
| The checkpoint, at each verdict too | The whole roster, every 12 s at the peak, where 300 hosts join an hour | Forks of blocks without verdicts, which strand followers. A block's work grows with the roster |
| **A mark, at every block** | A head, a count of verdicts and a certificate: a few hundred bytes | Disks that are rolled back. [Copied folders](bugs/old_disks_overwrite_a_saved_verdict.md) show in the file's times |

The mark is the file `floor`. It names the checkpoint that it goes on from, so a join link that takes a relay off a false chain makes it lapse with no further rule.
It holds the block's certificate, so a relay that lacks only that block still tells the roll call that the height is decided.

## Lost disks say so

The plan was one bit, "whole", with about half of the seats needed. But then five relays that have lost `state/` would halt even after the sixth has given them every block up to their own marks, which
0.3.0 survived after its first epoch. So there are two degrees. A relay that has its mark has lost only votes, and counts if every seat answers. One that is restored from its keys never counts.
The flag lies in the mark, not the store, and is cleared when the relay's nonce is committed. A store of an earlier release needs no conversion, since no mark means no loss.

## Two branches

| Evidence that counts | Trouble |
|---|---|
| Any certified block that differs | The keys of any past committee can stop the network, for good |
| Only a recovery, which then wins | A fork by old folders is never noticed, and verdicts of the other branch vanish unseen |
| **Any block at a height still kept, and a recovery of any age** | For four to eight minutes after a fork, either branch stops the other |

A recovery above the disputed height settles it, so the way out needs no new message or command. Followers keep no evidence on disk: their relays do, and give no more blocks.

Tried on real processes: five of seven relays woke while the two that had recovered were paused, and made a second branch.
All seven had stopped 1 s after they met, and every follower a lease later. The founder guide's steps brought all sixteen nodes back, with the ban.

## The ways out, on real processes

Each halt was brought about on six to eight relays, and ended by the manual's steps.

| Halt | Way out | Result |
|---|---|---|
| Five of six folders are old copies | Start the sixth | All had the ban again |
| The same, and the sixth is gone | `recover`, which refused, and then `--forfeit 1` | Service returned, without the ban |
| Five of six are restored from their keys | `recover` | Service returned, with the ban |
| Every floor is above every store | `recover`, and a new link | The same |
| A block is decided, and no one has it | `recover --afresh`, and a new link | The same |
| An upgrade from 0.1.0 waits for a dead seat | `recover` | Service returned, with all verdicts |
| Two branches, each with a ban of its own | `recover`, which named the other's ban, then `--forfeit 1`, and a new link | Service returned, with the chosen ban |

## What went wrong

- A relay that was being cured by a join link showed its false blocks to the true network, and stopped it. Below its floor a relay now vouches for nothing.
- Since a store that is merely below a link is kept, one on a lower false chain could never leave it. It is set aside once over a third of the link's relays send blocks that don't follow.
- The simulator's new story `restores` failed 3 of its first 300 seeds. In one, a block that only a join link named was decided anew, so an answer to a roll call now names the head that its sender expects.
  In the one of the other two that was traced, marks said that a block was final, and no one had the block. A finalize vote now journals it too, and a recovery can be drafted
  [afresh](bugs/recovery_loses_a_saved_verdict.md). The story was also wrong: it promised to leave one voter of the last block whole, and sometimes left one that had voted for another, or without the block.
  It now picks one that voted twice for that head, and the two cases are played by hand in `tests/ledger/test_restarts.py`.
- A join link made the mark lapse, and with it the knowledge that the store was old. A lapsed mark now still shows that.

Afterwards 3,000 schedules of all stories passed (`hearthnet lab run ledger --runs 3000`), with 519 recoveries, 477 slow starts and 66 upgrades among them.
