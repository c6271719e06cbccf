# Late witnesses went unheard

Status: fixed

It has no script. A tester, a model, found the first case on real processes, the second by reading, and the third among 160 random rollbacks in simulation.

**How it shows.** The ledger has resumed from old disks without a verdict. A member host that has it returns, and the ledger runs on.

| Case | Cause | Fix |
|---|---|---|
| The host's checkpoint is past a lost hand-over | It can't check the relay's first page, and closed the link within 5 ms. The relay asks for the hand-over after 125 ms. The host dialled again several times a second, and said that it was cut off | A host that is not following keeps a link whose ledger message it refuses |
| The lost branch is still higher, and the new one has another committee, as when a relay never returned | Only heads up to our own height counted, and a higher one was checked against today's committee. Week-old disks stay lower for a week | A head counts unless it may follow ours: higher, later, and past our last hand-over |
| The relays' clocks went back too, and have yet to reach the host's head | They kept it as a later block, which held only seats that had restarted | A running seat that holds a head two or more blocks ahead fetches and doesn't vote, and shows it to the others |

The tests missed the first because the ledger's simulated links never close. Having the relay hold back its pages would not do, since its forwarder repeats them from a cache.

**Cost.** A host with no lease no longer hangs up on a lying door, which it would have dialled again at once. An uninvited host on a lost branch now reports a halt.
A seat that is two blocks behind loses no useful vote, since a quorum has its next block. In the third case, a recovery may need the clocks put right first: a head of the same committee that names a higher hand-over still looks like a later block.

With no message lost, 300 of 300 random cases then ended rightly. But a relay that is behind drops followers' messages. With 30% of those lost, 5 of the 160 rollbacks, of which about a third were lossy,
ran on for the 70 s that we watched. A second tester, also a model, reproduced what was left in simulation, and found the third row below by reading. The random cases were not run again.

| Case | Cause | Fix |
|---|---|---|
| Every door drops one answer | A relay asked a link for each hand-over once an hour | It repeats an open question after 1 s, and doubles that pause. Forgetting questions sooner would start several walks on one link, and two use up its allowance |
| Every door drops the receipt of a host that follows the new branch | It was shown once a link | It is shown each epoch too |
| The host reaches none of its doors | A scout's link is anonymous at first. The relay asked then, got a receipt with no voucher or none at all, and didn't ask again once the host had named itself | A link that begins to vouch is asked anew |
| The same, with many hand-overs lost | Each round of scouts closed the links, and the walk began again | A host keeps a scout's link while its relay asks for older receipts. It still names itself to new ones, so no relay can keep it to itself |
| The clocks are still back, and none of the host's doors has a seat | Only seats spread a later head | So does a relay that was shown one while leased. With every relay spreading them, a newcomer passed on what it was shown as it caught up, and `test_old_keys_hold_up_no_relay_that_was_shown_their_block_as_it_caught_up` failed |

These cost a host a receipt or two for each door and epoch, and a relay at most twelve small questions an hour for each that goes unanswered. In a halt, a host with no door names itself
in every round of its scouts, where it skipped some. They are the same relays. A door with no seat that restarts passes a later head on only once it is shown one again.

**Test.** `tests/ledger/test_late_witnesses.py`.
