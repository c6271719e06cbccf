# Witnesses that skipped a hand-over, and the founding

**Problem.** Two rollbacks lost a verdict in spite of [witnesses](witnesses.md). A tester, a model, reproduced both in `tests/ledger/test_witness_limits.py`.

- Relays that go back can check only the first hand-over that they lost. A host that a join link had taken past it held heads that no relay could check. So did one that had
  lost its store, or had run a release that kept few receipts.
- Snapshots from before the first block resumed without asking any host.

## Skipped hand-overs

Only the last was built. The others were weighed by argument.

| Option | Trouble |
|---|---|
| Count a head whose signers include over a third of one of our committees | A third of a past committee's keys could stop the ledger, where it takes two thirds. One signer that the relays don't know spoils the sum, since a made-up key can cancel the others, and followers hold no proofs of possession. It fails once the relays have been replaced |
| The link carries the hand-overs | The same bytes, but before the host may start, and for gateways too. Links of earlier releases have none, and a lost store has no link |
| Fetch them forwards from the genesis | Old keys can sign a false hand-over that leads to today's committee. An honest host would vouch for it, and stop the true ledger. The likeliest to be lost come last |
| **Fetch them backwards, each named by the next** | Earlier releases' heads name none |

`follow/lineage.py` asks a host's doors in turn for a page a second. It keeps no cursor, since the gaps show in the receipts. A head's digest doesn't cover its certificate, so each is checked too, against the committee that the hand-over before it seated.

Earlier releases' hand-overs do come forwards. That is safe there, since a relay counts such a head only from the height of its own upgrade on, and a host keeps only those below. A false one can
thus stop no relay of the host's own branch. But any relay can leave out the hand-overs between two sittings of one committee, with no keys at all. So each door is asked for all of them, and none can undo what another has brought.

We first planned to have the upgrade's block commit to a digest of all earlier hand-overs. A relay that had leapt under 0.4.0 may have such gaps itself, and would then vote against the upgrade for good.

### Cost

With 151 seats among 300 relays and real signatures, a page of 31 new hand-overs is 39 KB, and takes 0.08 to 0.11 s to check. Each takes 469 bytes to keep. The rest is computed, at 144 hand-overs a day.

| Skipped | Fetched in | Download | Disk |
|---|---|---|---|
| A day | 5 s | 0.2 MB | 0.07 MB |
| A week | 33 s | 1.3 MB | 0.5 MB |
| A year | 28 min | 66 MB | 25 MB |

The disk is what a host that had run all along would use. Earlier releases' hand-overs cost five times the download and time, once. Where every relay has a seat, hand-overs are rare, and take a page or two.
The host serves meanwhile, so availability is as before. Gateways fetch nothing, and nor do hosts while the roster lists them as uninvited.

### What is left

A host may never be sent the lost hand-over: the relays go back before it has fetched that far, or while it still runs an earlier release. Take two worlds.

1. The relays were replaced, the host joined by a link of 0.4.0 and saw a verdict, and all disks went back.
2. Nothing was lost, and the relays had a power cut. One colluding member host made up relays' keys, a link that seats them, and their heads.

In both, the relays and the other hosts hold the same, and that host holds nothing new that any key they know has signed. So every message can be the same. To stop in the first is to let
one colluder stop the second, and any ledger, at will. `test_a_member_host_without_old_keys_stops_no_ledger` forbids that. A host that followed nothing until it had fetched all would lose the same verdicts, by never seeing them.

The argument is weaker where every signer of the host's head is a relay that the snapshots know. The second world then needs those relays' keys. Such a head [now counts](proofs-from-anyone.md) if they hold over a third of today's seats, which gives old keys nothing.

For earlier releases' hand-overs, a door with old keys can also bury the true ones among false ones. Both lines are properly signed and lead to the link's committee, so the host can't tell them apart.

## The founding

The genesis names the founding hosts, so they count as those present at block 0, and the rule for every restart holds: over two fifths of them. That deleted the exception. The first block makes them
the network's usual size, so no query was served with fewer anyway. A genesis with no host waits for none. Hosts that were admitted later are unknown to such a snapshot, as to any.

The rule alone made a simulated founding 0.4 to 0.5 s slower, and seven tests failed. Two showed that the simulator's stand-in witnesses never heard a lone relay. The rest passed once the delay was gone. It had two causes:
a seat counted testimonies only at its next roll call, and a host that linked just after a round of inquiries waited for the next. Now the last testimony closes the roll, and a host that links joins the round under way.

Four simulated relays with ten hosts now serve after 0.74 s, as before. With one host missing they take 4.6 s, not 0.7, since it gets the same 4 s as at any restart (one seed). With three fifths missing there is no ledger, where it used to run closed, so founders who want to go on without those hosts must found again or recover.
