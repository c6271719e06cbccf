# Forks and lost verdicts that are left

**Problem.** The threat model lists ways to fork the ledger or to lose a verdict. Each breaks promise 3, and may stay only with a failed attempt or a proof. Several had neither, or had it spread over many pages.
So we went through them all. Two could be fixed: [a postdated recovery](bugs/a-postdated-recovery-forked-a-ledger.md), and [a recovery after a missed switch](bugs/founders-who-missed-a-switch-forked-the-ledger.md). This page has the rest. [A second reader](#a-second-reading) found that five of its arguments left a fix to try. Three of those worked, and two lost.

**The form of each proof** is two worlds in which the deciding nodes hold the same disks and get the same messages. In the first, the product must go on. So it goes on in the second too.
Each therefore rests on one of these demands, and giving that up is the only cure:

| | The product must |
|---|---|
| A | Go on while under a third of the seats are dead |
| B | Be recoverable by over half of the founders, with any relays that are left, and one host |
| C | Resume by itself after a power cut, once enough hosts are back to serve queries |
| D | Not be stopped for good by strangers, by 15% of its members, or by keys that have long been replaced |
| E | Let a node return after any absence, with only its own folder |

## Recoveries

**1. A quorum returns out of reach of a recovery.** Five of seven relays are cut off from the other two. In the first world those two are dead. In the second, the founders have recovered the ledger with them.
The five hear nothing from the two, or from the founders, in either. By A they go on. By B so do the two, for whom the five might be dead. Hosts don't help: each side may have its own, and B asks for one.
[Two attempts](bugs/returning_relays_keep_a_second_ledger.md) narrowed it: seats that were out of touch first ask around, and both branches stop when they meet.

A ledger that has switched to a later release, and that the recovering founders can't reach, is this case. The branches then meet only once the old one's nodes have that release.

**2. Fewer than a quorum return, and colluders vote on both sides.** If the returning seats and the colluders are a quorum, that side is as in 1, whatever the caretakers sign. With 15% colluding, that is so once over 52% of the seats were given up.
With fewer, the caretakers' quorum overlaps the old one by more than the colluders, unless it would have to be unanimous. [We built that too](bugs/returning_relays_keep_a_second_ledger.md#two-more-forks), and one dead caretaker then stopped a recovery, against B and D.

**3. A recovery loses a verdict that no one who is left has seen.** In the first world the lost relays died just before that block, and in the second just after. Every survivor, signer and witness holds the same. By B it goes on.
Counting a verdict as saved only once more nodes have it would move the line, and whoever is lost could be those.

Where a change of committee was lost too, a witness [shows the keys](proofs-from-anyone.md) that prove its verdict. Where it has none, as in 9, [the word of over 15% of the hosts](bugs/recovery_loses_a_ban_behind_a_change_of_committee.md) holds the recovery up. Fewer could all be colluders, and by D they must not.

**4. A recovery leaves colluders a third of the seats.** Of 14 relays two collude, and four survive. Nothing shows which two collude, since they have behaved like the rest. Any committee of the survivors has at most four relays, and so some
two of them hold half of its votes, however those are weighted. In one world those two are honest, and by B the recovery must go ahead. In the other they collude. The same holds whenever the survivors are at most three times the colluders.

| Considered, and not built | Result, computed |
|---|---|
| Refuse such a recovery | It would take 4 survivors of 7, and 7 of 14. A network that has lost more could never run again |
| Keep enough dead seats that every survivor must vote | No fork while colluders are at most half of the survivors. But any one of those can halt the ledger, against A. And a restart needs three quarters of the seats, which such a committee may not have |
| A larger quorum until the network has grown again | The same halt, and every hand-over would have to name its quorum |

A fork also takes the colluders' cutting the honest survivors apart, and both branches stop when they meet. Founders who distrust a survivor can name it with `--gone`, and inviting relays ends the risk.

**5. Two branches have each replaced their founders, and been recovered again.** One is shown a recovery of the other. Its signers are neither half of this branch's founders, nor a majority of those at its last recovery.
In the first world they are former founders, or thieves of their keys, who made that recovery up today, with caretakers of their own. In the second it is real. The signatures are the same. To stop is to let those keys
do it again after every recovery, against D. [The rule was widened once](bugs/returning_relays_keep_a_second_ledger.md#two-more-forks), as far as D allows.

A recovery from before release 0.5 lists no others, so only its date says what it gives up. No later rule can add to what was signed.

## Disks that are put back

**6. A rollback looks like a power cut.** In the first world every relay and host lost power, and some hosts are back. In the second the ledger went on and made a verdict, all relays went back to snapshots from before it, and the same hosts are on,
having been off meanwhile. Relays and those hosts hold the same. By C it resumes. Clocks don't help, since the power cut may have been as long. The number of hosts is a choice: [it is already over what serving takes at night](counted-witnesses.md),
and any number below all members leaves this case, while all members would let one of them stop the ledger, against D. Hosts that joined after the snapshots are in no roster that the relays have, so not even that would do.

**7. Fewer witnesses, after a recovery or a waiver.** That is 6 with the number that people chose, which B demands. [Allowing none was fixed](counted-witnesses.md).

**8. A snapshot with a running relay's memory and clock.** The relays' whole state is one that they had while the ledger ran, so they act as they did then. All that they can notice is that their hosts have dialled anew, as after any fault of the network.
A host that has the verdict shows it as it links, and stops the ledger. So this loses a verdict only while no such host is on, and serves queries only if enough others are. That is fewer than 6 takes, and [two rules against it lost](snapshots-with-memory.md).

**9. A host that was never sent a change of committee.** Its proof is signed by relays that no snapshot knows. In the other world one colluding host made those keys up. [The full argument](skipped-hand-overs.md#what-is-left) has the three options that were weighed.
Where the relays do know every signer, the second world needs the keys of those relays, which were no quorum of any committee. Anyone's dropped or retired relays have such keys. So it counts only if they hold [over a third of today's seats](proofs-from-anyone.md).

**10. A stranger reports an old loss.** It shows a head that a past committee certified, and that the relays' history lacks. In the first world that committee's keys signed it today. In the second it was lost.
Keys of an early committee may all be one founder's. To stop for a stranger is to let those keys alone stop the ledger, against D. So it takes a member host as well, whom the founders can see and expel, unless [today's seats signed it](proofs-from-anyone.md).
That is a choice between a halt and a loss, and [it went as far towards the halt](../docs/threat-model.md#when-old-keys-are-misused) as one recovery can cure.

## Keys and seats

**11. Old keys show a returning node a false history.** It is one that could have been true, and by E the node must believe that one. [The bug's page](bugs/old-keys-show-a-false-history.md) has the proof, and why keys that evolve don't help.

**12. One founder's tree has a third of the seats, or two thirds.** In the first world a founder has brought in over 70% of the relays, and is many honest people, while all colluders are among the others. Those are under 30%, and the draw must keep
their share of the peak, 15%, under a third of the seats. So the committee needs over 45% of all relays, and over a third of those are the tree's. In the second world the tree is one person. The roster is the same.
[Repeating the small trees' seats](seats-by-tree.md) was built, and [taken out](single-seats.md) because it gave colluders a third. So would [refusing the tree's relays](refusing-relays.md).

**13. Beyond the assumptions,** a third of the seats can fork any ledger that goes on without a third. That is the bound of Dwork, Lynch and Stockmeyer for networks whose delays have no known limit.

## A second reading

A model that wrote none of this checked each argument, by reading. Given A to E, which are our own choices, it found that 1, 2, 4, 5, 6, 7, 11 and 13 hold. So do the first paragraph of 3, and 9 where the relays don't know the signers.
It noted that 4 doesn't weigh a recovery that seats new relays, which would be a feature.

**These five didn't hold.** Each of its fixes has since been built. The new pages' arguments for what is left have had no second reader.

| | Where the argument failed | The fix that it named | Outcome |
|---|---|---|---|
| 3, beyond a lost change of committee | It is not like 9. A host that followed the chain has checked every lost hand-over. It lacked the proof only because it kept digests, and not keys | Hosts keep the keys of recent committees, and one chain that can be checked binds the caretakers | [Fixed](proofs-from-anyone.md#keys-for-3), for up to 32 hand-overs |
| 8 | It doesn't reduce to 6. That takes over two fifths of the peak, while this asks no witness, and serves with fewer: 31 of 100 | A seat that loses all its hosts' links at once asks witnesses, as after a pause | [Lost](snapshots-with-memory.md). A short cut of the night's hosts then halts the ledger |
| 9, where the relays know the signers | The objection is only to retired relays' keys | While relays wait to resume, heed a head that over a third of their own newest committee signed. So many can halt the ledger anyway | [Fixed](proofs-from-anyone.md#one-rule-for-9-and-10), and also after they have resumed |
| 10, where the committee hasn't changed | If a quorum of today's seats signed the head, the first world is outside the assumptions | Heed such a head from anyone, at any age | Fixed, by the same rule |
| 12 | It holds for a given roster, but nothing demands that such a roster be listed | Refuse the relay that would take a tree over 70%, unless the founders exempt it. That limits growth | [Lost](refusing-relays.md). It breaks clubs, and gives the third to colluders |

It also found 3 understated. A recovery resumes once over two fifths of the hosts confirm it, or the number that was signed. So nearly three fifths may have seen the verdict, if they are off until then.
