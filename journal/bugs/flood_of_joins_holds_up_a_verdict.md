# One address's flood of joins held up a verdict

Status: fixed

Script `flood_of_joins_holds_up_a_verdict`. Found by an independent tester, a model.

**How it showed.** One address sent each of two relays 16 valid joins a second on each of 400 links, which are the documented limits. Founders' expulsions took 12 to 36 s, or never came. They take 6 to 8 s.

**Cause.** The ledger's process took followers' messages in the order of their arrival, and checked each join in full. It fell behind its pings, and the forwarder then dropped everyone's messages alike.
The mempool's priorities came only after all that.

**Fix.** The process now reads its pipe at once, and keeps followers' messages in `relay/turns.py`. Listed nodes and addresses take turns, and so do each one's links. When 4 MiB wait, the fullest link of the fullest sender loses its own.
That covers every costly message, such as a `Branch`, which takes a pairing.

| Option | Why not |
|---|---|
| An allowance for each address | Any rate is too high for a slow relay, or too low for 400 gateways behind one address. And a founder behind the flood's address would share its fate |
| Drop strangers' joins first | The flood would move to another message |

The script's three verdicts then took 6, 8 and 7 s, and no command failed.

**Cost.** The flood still takes the process's spare CPU. Someone with many addresses gets as many turns.

**Tests.** `test_one_addresss_flood_holds_up_no_other_link` in `tests/relay/test_ledger_process.py`, and `tests/relay/test_turns.py`.
