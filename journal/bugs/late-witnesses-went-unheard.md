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

**What is left.** In the third case, a host none of whose doors has a seat is heard only once the committee changes or the clocks pass its head.
A relay that is behind drops followers' messages. It asks a link for each hand-over once an hour, and a host that follows the new branch shows its old receipt once a link.
So if that happens at every door, the witness is heard only on its next link. With 30% of those messages lost, 5 of the 160 rollbacks, of which about a third were lossy, ran on for the 70 s that we watched. With none lost, 300 of 300 random cases now end rightly.

**Test.** `tests/ledger/test_late_witnesses.py`.
