# An upgrade goes on without the one relay that committed the last block

Status: kept by choice

T23. A reviewer, a model, saw that a test of upgrades had left out 0.4.0. Older releases' networks wait for that relay, and no one had checked that going on is safe.

**It is safe.** A relay commits only once a quorum has voted to finalize. Each of those votes is on disk before it leaves, with the block's notarization. A roll call reaches some of those voters, and
every later leader must then propose that very block. That is the rule for any power cut, with the same bounds on lost disks and colluders.

An upgrade adds one danger: the new release might make another block of the same transactions. Releases up to 0.3.0 stored only those, so their votes are void, and every seat must answer.
Since 0.4.0 a vote is stored with its block's effects, which the new release applies as they are. Waiting would only turn one absent relay into a halt.

**Test.** `tests/release/test_resuming.py::test_an_upgrade_decides_the_absent_relays_very_block_though_another_has_lost_its_disk` resumes the disks of 0.4.0 and 0.5.0 at four kinds of block.
Each other relay in turn has lost its disk. In all 40 cases they commit the absent relay's head. No code changed, so we never saw it fail.
