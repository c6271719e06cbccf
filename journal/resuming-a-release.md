# A released network resumes

**Problem.** Release 0.3 changes the wire, adds records to the store, and changes what a block does. A network that 0.1 or 0.2 made must
go on under it, with its id, verdicts and bans, even if its nodes were killed in mid-block. `Genesis`, `Parameters`, `Model` and `Verdict` are
hashed into ids and chains, so not even a defaulted field can be added to them.

| What could go wrong | Choice |
|---|---|
| Nodes of two releases link, and misread each other | The link's prologue names the version, so they don't link, and say why. Everyone upgrades together. |
| 0.2.0 opens a newer store, takes the new records for damage, and erases them, votes included | The store's format number changes, so 0.2.0 refuses it. It goes from 2 to 4, because one flipped bit turns 3 into 1, which has no checksums. |
| A block that was still being voted on executes differently in the new release | The journal of votes takes a new key, so the old votes are void and the transactions are offered again. A seat that had voted to finalize waits 60 s for every other, in case one has committed the block. |
| Stored blocks build on a first state that lacks the new tables | That state stays as it was. The first new block adds what is missing (`ledger/state/upgrade.py`), for a new network too. |
| Earlier releases show dead hosts as present | That block withdraws every host. The living join again within seconds. |
| Founders keep 64 invitations for each node | That block [sizes them to the network](founders-who-change.md#quota). |

The wait of 60 s [lost a ban](bugs/upgrade_loses_the_last_ban.md). Since 0.4.0 it has no limit, and later releases void no vote.

`tests/release/test_resuming.py` opens folders that each release recorded: stopped at each stage of a block, while closed, with a vote open, and
around a recovery.

**What it costs.** There is no rolling upgrade, and no way back. Queries are refused until over two thirds of the committee have restarted.
