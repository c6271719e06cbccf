# The formats of 0.5

**Problem.** Each change of a format costs every volunteer an upgrade on the same day, and the project a migration that it must keep for good. This release changes paths, the cache,
juries, following and founders' votes. So their formats are agreed together, and get one set of numbers: link 5, store 7 and transcript rules 5.

## Rules

1. `Genesis`, `Parameters`, `Model` and `Verdict` never gain a field, since they are hashed into ids and chains. What founders can change is state, and not genesis.
2. A record is an array, so one that is stored grows only at its end, by fields whose defaults mean what the last release did. A tag is never given another meaning.
3. New rules of the ledger begin at the upgrade's block. Stored blocks keep their meaning, and nothing rewrites them.
4. Messages that are never stored change freely. No code reads an older link.
5. Only released formats must open. A store of an unreleased commit need not.

## Who changes what

| Work | On the wire | Stored |
|---|---|---|
| Witnesses, seats and young keys | The roll call, an `Inquiry` that names who has been heard, `Vouch`, a frame's mark, and requests for receipts and skipped hand-overs | Trees, exemptions and ages. A head names its verdicts and the hand-over before it. An operator's waiver is in `ledger/waived` until it is spent, and `ledger/waivable` has the epoch before which another needs no wait |
| The middle relay | A third box, a cell for its hop, and sealed faults | Nothing |
| Listed texts | A request names its listed texts, and a drawn one carries its gateway's tag. It may leave such a text out. Slots ask each other for texts | The bulletin's entries. Those of 0.4.0 lasted minutes, and are dropped at the upgrade. No text is stored |
| Circles | The petitions `Preview` and `Poll`. A hearing may leave a listed text out | Nothing. A circle is drawn from the gateway's secret |
| The ledger's lane | A connection says first whether it is for the ledger | The same store, which the ledger's process now owns |
| Following | Short forms of changes, with tags 64 to 68. `Heads` leaves out what follows from the head before. `WantOutlook` and `Outlook`, 31 and 32, for a resting gateway | Blocks keep the short forms, and heads hash them. So the order of `Node`'s fields and the words of an admission's verdict are fixed for good. Earlier releases' blocks keep whole changes. `Registers.unswept` is the sweep's place. `Registers.crowd` replaces `Account.at_peak` and `Registers.peak_epoch` at the upgrade. A follower's verdicts have gaps where it dropped old admissions |
| Invitation links and voted parameters | A link's key signs a card, and a late witness may show that in place of an invitation. Three more kinds of transaction, and one of decree | Spent and revoked links, and overrides, in the ledger's state |
| Models | Nothing. A juror that lacks a file says so with `Abstain` | Settings, which an older file lacks, and the file `paused` |

[The protocol](../docs/protocol.md) describes those that are built.
