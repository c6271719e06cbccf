*Its pace of 16 relays a round is replaced by [asking in proportion](the-roster-at-ten-times.md#witnesses).*

# Witnesses

*In part replaced: [every recovery and waiver now needs a witness](counted-witnesses.md).*

**Problem.** A relay whose disk is rolled back is in a state that it was once rightly in, so nothing on the disk can tell. Release 0.4.0 guessed at copies from inodes,
times of birth and stores' dates, and each tester found a copy that passed. Snapshots always did. Followers showed their later blocks only when the next was overdue, so
the relays usually resumed first, and were stopped only while they still kept the disputed height. A prototype's study had them resume without a saved ban in 59 of 60 rollbacks.

The knowledge exists, on the hosts. So seats that have all restarted ask them first, and one that comes late stops the ledger. `consensus/witnesses.py` is the
relays' side, and `follow/witness.py` the followers'.

## How a host's word reaches a seat

Hosts link only to their doors, so their word must pass through relays, of which 15% lie. These options were weighed by counting, and only the last was built.

| Option | Trouble |
|---|---|
| Each seat counts its own guests | With half of the hosts gone and 30 guests a seat, about one seat in five would see two fifths or fewer |
| Seats add up each other's counts (the prototype) | Unsigned, so a liar adds its whole share. With one of six seats away, three of eight hosts can be 45% of the sum. Hosts that the roster has dropped have no doors to count at |
| Seats name their hosts, and most of a host's doors must agree | Liars forge about 8% of the hosts, and hide 19% |
| Hosts sign their head | The signature from one power cut serves again in the next. A snapshot taken while the relays are stopped, the usual kind, is just that case |
| Hosts sign the date too | Hosts would need right clocks, which they don't today |
| **Hosts sign the seat's nonce** | A round trip through the doors, which hold no state for it. A seat asks 16 relays every 0.5 s, and each asks 32 hosts |

A host signs the *time* of its newest head, not its height. A block that a recovery gave up may be higher than the ledger for a long while, but is earlier at once.

## How many

| Rule | Trouble |
|---|---|
| Over two fifths of those present at the head | They may never return, while the day's hosts do. A snapshot from a night with no hosts would need none |
| Any members, as many as two fifths of those present | Of ten, four that were off would outvote the six that saw the verdict |
| Two fifths of those present or of the peak, and as many as keep the network open | Last night's snapshot resumed on last night's hosts: three of ten, when six had seen the verdict |
| The same, but those present count only after a halt of under an hour | The same loss with a restore within the hour, or with clocks that went back with the disks. A longer cut waited for the peak anyway |
| **Over two fifths of the peak, and as many as keep the network open** | A closed network's ledger doesn't restart without its hosts. Queries are served with fewer, so a cut deep in the night can last until morning |

That last was a real choice. Under 0.4.0 a closed network's ledger ran on after a restart, so its founders could vote to shrink it. Now they must recover it first. But a
small club is closed every night, which is when backups are made. Exempting a closed ledger would have exempted most of its snapshots.

One tester, a model, added the hour, and a second took it out. A night's power cut and a rollback to that night look the same until a host of the day comes, so no rule both resumes the
one and holds the other. The head's age only says which is likelier, and trusts the clock of a machine that was just rolled back. We keep the verdict.

The price is small for honest networks. Queries are served from 76 of 200, 31 of 100 or 4 of 10, and the gate takes 81, 41 or 5. The hour's best argument was that with 86 present, six silent colluders
could stretch any cut until morning. But eleven of their thirty can have every query refused that night, with no cut. A club of ten with one relay and four hosts up pays most, since any restart of that relay waits for a fifth.

## A late witness

A lost block and one that old keys forge are both certified by a past committee, at a height that relays no longer keep.

| Evidence that counts for good | Trouble |
|---|---|
| Any certified head with a verdict that we lack | Every past committee can stop the ledger |
| One whose signers are mostly still listed | It lapses as relays come and go, and a witness may be any time late |
| Each relay's own note of where it resumed | Relays that join by a snapshot lack it |
| One that is dated within a halt, and that a member host vouches for (`28838c51`) | The ledger must know that it halted, and for how long. [It often can't](#a-short-halt) |
| Any old head, with the host's word on its verdicts | Relays can't tell their own old heads from others, so one colluder could stop them with a true one |
| Relays keep every head's digest | 1.4 MB a day, which a relay that joins must fetch and check |
| **One that names a verdict or is a hand-over that we lack, and that a member host vouches for** | Any committee since the last recovery, with one member host, can stop the ledger once |

Each head has a `Past`: the count and hash of its verdicts, and the hand-over before it. Relays keep both for good, so they need no date. A host shows its newest head on every link, and the last receipt of any chain of verdicts
that it has left. If that names a hand-over which the relay lacks, the relay asks for it, and so goes back to the first, which a committee of its own certified. An earlier release's head has no `Past`, and counts if ours had one by its height. Several kinds of witness [went unheard](bugs/late-witnesses-went-unheard.md) at first.

**The price can't be avoided.** In one world, committee C commits a verdict that host H sees, and its machines go back with their memory and clocks. In another, nothing is lost, and C's retired keys later sign the same head for a dishonest H.
Every other node has had the same messages in both. The first must stop, so the second does, and C may be any committee. It takes two thirds of its keys, where 15% collude, and it adds or removes no verdict.

**A recovery ends it.** Evidence must name our last recovery's block or a later hand-over, and be certified by the committee that followed that. Earlier keys can't, whatever date they write. By the same rule, a recovery gives up verdicts that its signers never heard of.

**Who may vouch.** A member host, even a dropped one: in a test the new branch happened to ban the only witness. So may a host whose joining was lost, with an invitation from a member host or from a member that has quota. That inviter could vouch, or have
a key of its own join, so no one gains a power. A retired relay that has quota is such an inviter, as it always was. Rejoining by itself was not built: a host on a lost branch has no fresh time to sign. Invitations count in no tally, since one place of quota signs any number.

That leaves uninvited hosts, and those whose inviter is lost too or is a relay with no quota now. Old keys alone can make such a witness, with a whole branch in which it was invited. So hearing it means that every retired committee can stop the ledger with no member's help,
and we keep that rule. It holds its receipt, and is heard once any member invites it, or [if today's seats signed it](proofs-from-anyone.md).

**Cost.** A `Past` is 49 bytes, or about 81 once there are verdicts. A page of heads repeats it only at a verdict. A follower sends each new link a receipt or two. Going back takes 0.125 s and a round trip for each lost hand-over,
or about 25 s for a day's 144 (computed). Restarts take as long as before the mark: the rows below that `experiments/short_cut.py` runs now give their "Before" figures to 0.1 s.

## Snapshots with memory

They show no restart. With a right clock, a seat sees that it has not run for over a lease, so it waits for witnesses unless about half of the seats stayed in touch. A long pause of most seats thus costs what a power cut does: up to 4 s, or until morning.
If the clocks went back too, each seat is in a state that it was rightly in, and gets the inputs that it would have got had the hosts just gone. It must go on then, so only a late witness helps.

We first had a seat that wakes count as restarted. That skipped its wait for word of a recovery, and a test forked. It also took three quarters of the seats to end a pause, not two thirds.

## When too few are left

Under 0.4.0 the ledger resumed with no host, and after four weeks those who were left could vote alone. With the gate, a network that had lost most hosts and half of its founders never resumed.
Giving up by the clock loses verdicts with no one deciding it (see [below](#what-is-left)). So after a halt of four weeks, each relay's operator may run `hearthnet recover waive`. It takes a quorum of seats, who could fork the ledger anyway,
so it needs no signature and no message. It can be [repeated](bugs/wakers-and-waivers-asked-the-wrong-hosts.md) for eight weeks of running. It settles less than a recovery: a later receipt still holds the seats, and a late witness still stops them. The price is four weeks of halt before the absent begin to lose their say.

## A short halt

This design was replaced, and is at `28838c51`. It missed rollbacks whose first four views failed, whose snapshots caught an earlier mark half decided, or during which the clocks caught up.

A halt went on record only if ledger time showed a gap of over a lease. So a restore within 20 s left none, and nor did one while ledger time was ahead, since that moves 10 s a block at most.
The seats know that they restarted, whatever the clocks say. So a leader may now mark its block, and each voter judges the mark.

| Rule | Outcome |
|---|---|
| Seats whose roll call finds a quorum restarted demand the mark, and all others refuse it | It closed both cases. But three liars of twenty, who told half of the seats that they had kept running, split the vote. With four seats away a 1 s cut took 13.4 s (worst 16.2), not 7.3 (11.1), and no halt was recorded in ten seeds |
| **Any seat proposes and accepts it once over a third have called the roll. A seat demands it if a quorum, less a sixth, say that they restarted** | The two thresholds are two sixths apart. So if one seat demands the mark, enough honest seats have called for all to accept it, whatever colluders tell whom |

While ledger time is ahead, a marked block advances it by half of the whole gap, so that the halt spans the lost blocks. The gap counts as a day at most, since clocks may have been put partly right in it. Once they have passed the head's time it counts as 20 s at most, and [a loss can escape](bugs/rollbacks-that-late-witnesses-miss.md).

Simulated seconds until the ledger serves after a cut of 1 s, with the median and the worst of ten seeds of `experiments/short_cut.py`. One of ten hosts never returns. Liars deny their restart to half of the seats, and send those no roll call.

| Seats | Never return | Lie | Kept running | Before | With the mark | Halts recorded |
|---|---|---|---|---|---|---|
| 6 | 0 | 0 | 0 | 5.5, 8.0 | 5.5, 8.0 | 10 |
| 20 | 0 | 0 | 0 | 5.5, 8.3 | 5.5, 8.7 | 10 |
| 20 | 4 | 0 | 0 | 7.3, 11.1 | 7.3, 11.1 | 10 |
| 20 | 0 | 3 | 0 | 6.4, 10.2 | 6.4, 10.2 | 10 |
| 20 | 3 | 3 | 0 | 7.6, 12.1 | 7.6, 12.1 | 10 |
| 20 | 0 | 3 | 6 | 6.7, 8.5 | 6.7, 8.5 | 10 |
| 20 | 0 | 3 | 13 | 3.2, 4.4 | 5.2, 8.6 | 0 |

In the last row four honest seats restart, and the liars make that a third for only some. A cut of over a lease is marked by its dates, as before.

The other price is that a committee which sat through a short restart now counts like one that sat through a long one: its old keys and a member host can stop the ledger. Any fix has that, since they can make what a true witness holds.
Colluders can bring it about only while over a sixth of the seats are honest and calling the roll. After four failed views, seats stop demanding the mark, so that no disagreement lasts. Such a restart may go unrecorded.

## What is left

The second tester reproduced each limit, in `tests/ledger/test_witness_limits.py`. The first three fixes below were built and run before [the mark](#a-short-halt), and so were those with figures.
The rows on halts, invitations and those who are left have since been answered above. A third tester, also a model, checked the arguments. Only two show that no fix exists: for hosts that take turns, and for a recovery. A snapshot from one shift, restored in the same shift, is in every message a power cut
after which all who were present return. The rest were [fixed later](bugs/rollbacks-that-late-witnesses-miss.md).

| Case | Fix | Why not |
|---|---|---|
| Restored within 20 s | Unless every host has spoken, resume only from a head that is over a lease old | It works, but a 1 s cut with one of ten hosts off took 18.6 s, not 4.2 (three seeds) |
| The same | Record any gap of over 5 s as a halt | It works, and that cut still takes 4.2 s. But with 1.6 s of delay between relays, 30 blocks of 30 became hand-overs, kept for good. Three silent leaders of twenty made one in ten minutes, so most committees' keys would count for ever |
| Ledger time is ahead | Let it advance by half of any gap, not of 20 s at most | It works, but putting slow clocks right throws ledger time ahead again, and that bug's test fails |
| A link skipped the hand-over | Hosts fetch all hand-overs since the genesis | Heads don't chain across hand-overs, so old keys can sign a false one that leads to today's committee. An honest host would vouch for it |
| The same | Take a member host's word without a certificate | It passes that case's test, but then one colluder stops any ledger that has had a power cut. None of the 17 nearest tests noticed, so `test_a_member_host_without_old_keys_stops_no_ledger` is new |
| The witness came after the snapshots | Count any signer | It passes that case's test, but old keys alone then stop the ledger: three cases of `test_old_keys_stop_no_ledger` fail. The host does count once it has joined again |
| The same | It shows its invitation | Not built. The old keys are relays', and those that have quota can sign an invitation, so this comes to the row above |
| Hosts take turns | Count all members, not the peak | Members who have left for good would keep every power cut from ending |
| A recovery | Ask witnesses there too | Founders must be able to recover with no host |
| A founding | Wait for one host at least | It passes that case's test in two lines, but 3 of 72 nearby tests fail, among them that a new network serves within 3 s. A founding whose hosts never come would need a recovery. One host is also far fewer than two fifths, and there is no peak yet |
| Most hosts and founders have gone | Stop waiting after four weeks of running (`experiments/giving_up_on_witnesses.patch`) | With the wait cut to 300 s, two hosts of ten get their ledger back. But rolled-back relays also resume without a verdict that all ten have seen, if none comes in that time. The first that does stops them. Each restart begins the wait again, since a stored count would be rolled back too |

## What went wrong

- A committee can sit twice, so a relay with no keys could leave the hand-overs between out of a newcomer's leap. The newcomer would take those for another branch's. A leap now checks each head's `Past`.
- A newcomer starts with the founding committee, so that committee's keys could show it a block from the far future, which it would wait for at every later power cut. A later
  block now counts only while its signers sit.
- When all relays but one moved, the ledger waited for hosts, and the hosts for the block that has the new addresses. Hosts with no door now name themselves to their scouts'
  relays. Waiting two overdue rounds for that took 17.6 s, where 15 are promised. It now takes one unanswered request, which a short drop of the host's own link doesn't cause.
- Followers now keep every hand-over, so one that a link had taken off a false chain stopped the true one with that chain's. A link now clears the receipts of a node that has seen no verdict.
- A gateway said `no_committee_majority` while the relays were up and waited for hosts. Relays now say so, and it answers `no_jury`.
- A power cut can leave a committed block's certificate only on a host. Seats would have waited for a block that they held in their journals, so they now commit it on that certificate.
- The simulator's story `rollbacks` forked in 3 of its first 1,500 seeds. Relays that were catching up from an intact one paused at the same snapshot, and resumed there. The verdict
  was in it, but only by luck. A seat that said it was further on was merely left out of the count. It now proves it with a receipt, and all 1,500 pass.
- The tester found four more, each with a page in [bugs](bugs/README.md): a host could spend its relays' allowances, hosts of early releases forgot their verdicts, a relay could
  read when a gateway had run, and seats that a recovery drew waited for hosts.
- A resting host's own follower can't keep the vigil: with a lease it would announce the host and take up a juror's duties. It has a second one.

## Cost

Seconds from the end of a power cut until a gateway is served, with the median and the worst run.

| Network | Hosts that never return | 0.4.0 | With witnesses |
|---|---|---|---|
| Simulated, 6 relays and 10 hosts | None | 2.5, 4.4 | 2.9, 3.6 |
| | 5 | 2.5, 4.5 | 6.6, 6.8 |
| Simulated, 24 relays and 60 hosts | None | 2.6, 3.5 | 3.2, 4.4 |
| | 33 | 2.6, 3.5 | 6.5, 6.7 |
| Real processes, 6 relays and 10 hosts | None | 8.0, 9.1 | 7.4, 8.8 |
| | 4 | 7.7, 8.2 | 8.8, 9.0 |

The simulated rows are ten seeds of `experiments/power_cut.py`, and end when the gateway has a lease. The real ones are three alternating runs on three cores of a busy machine, and
end when it is ready. Starting 17 processes took 3 to 5 s of them. The prototype, whose hosts spoke when a block was overdue, took 10 s in simulation.

So witnesses cost under a second when every host is back, and 4 s when some are not, which is the time that the rest are given. Without that wait, hosts that lack a verdict could open the gate
while one that has it was still dialling. With three fifths of the hosts gone, the ledger now waits where it used to run closed.

A follower stores a few hundred bytes for each hand-over, for good. That is 144 a day where there are more relays than seats. The largest power cut was one simulated seed of 60 relays and 200 hosts, of which 90 never returned: 6.0 s.

On real processes, three of four relays whose own folders were moved back after copies had run resumed without a verdict under 0.4.0. They now wait, name the missing block, and regain it
from the fourth. The mutants `resume-unwitnessed` and `two-fifths-are-enough` fork at seeds 0 and 3.
