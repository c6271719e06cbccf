# Documents that disagreed with each other

Status: partly fixed

A list of 0.3.0's promises found thirteen places where one document contradicted another, known as X1 to X13. Most were
a promise in one place and its limit in another. We changed words only, so every limit below still holds. The
changelog's entry for 0.3.0 keeps its overstatements, as that release's record.

| | What disagreed | Today |
|---|---|---|
| X1 | No answer completes after its host's drop, or none after 10 s, or 30 s | Settled in the manual. A query fails once its gateway knows of the ban, and a verdict can't be hidden for 30 s. 10 s is the lab's limit for a gateway in touch, and its page now names [the excuses](checks-excuse-too-much.md) |
| X2 | A lease lasts 20 s whatever the clocks say, or 24 s and longer | **Open.** A node's own clock doesn't matter, but with leaders' clocks 2 s off each way and a delayed head, a lease lasts 24 s. Promise 5 keeps its 20 s, and `tests/ledger/test_lease.py` shows the shortfall. [Taking 4 s off every lease failed](a-lease-lasts-24-seconds.md) |
| X3 | Nothing links a gateway's conversations, or requests that begin alike are linked | The threat model is right, and only 0.3.0's changelog said otherwise. [The leak is open](branches-and-scouts-show-a-gateway.md) |
| X4 | No leader can withdraw a host that answered, or colluding leaders can | The same. [The bug is open](slow-hosts-can-be-withdrawn.md) |
| X5 | Nights and `hours` close no network and the count is exact, or they can and it is a sample | The manual is right, and only 0.3.0's changelog said otherwise. See [nights](nights-and-hours-close-a-network.md) and [the sample](late-blocks-can-hide-an-outage.md) |
| X6 | No small request freezes a host and no flood blinds a juror, or both can | The manual promises only that a flood of prompts makes no juror late. The threat model's limits stand, and [tokenizing still holds a host](tokenizing-holds-the-event-loop.md) |
| X7 | Under a quarter of the relays never hold a third of the seats, or 15% can at night | Settled. The first is a check of the lab's, and its row now says what it counts. [The nights are open](colluders-block-convictions-at-night.md) |
| X8 | Lying attracts no prompts, or liars read more than their share | Settled. Routing now says that it gains few first choices, and can win what others pass on. [That is open](colluders-read-more-than-their-share.md) |
| X9 | All that a node keeps has a limit, or verdicts are kept for good and relays grow | Settled. Operations names both exceptions. [The growth is open](relay-memory.md) |
| X10 | Founders can't change a verdict, or can show a false history | Settled. No vote changes one, and the founder's guide links to the other. [That is open](old-keys-show-a-false-history.md) |
| X11 | Two thirds of the committee end a restart, or three quarters | Settled from `ledger/consensus/restart.py`. It is three quarters, and down to a quorum if few who answer have restarted: 7 of 10 if at most two have. An upgrade restarts them all |
| X12 | One wrong answer drops a host, or a thin jury can only suspend | Settled. The volunteer's guide and the page on audits now say both |
| X13 | `recover` is for the loss of over a third, or a third halts the ledger | The guide is right: a quorum is over two thirds, so 2 of 6 away halt it. `hearthnet --help` now says so |

Two more were mended. The protocol's page gave the link's version as 3, and it is 4. And a dead relay was said to be
removed after an epoch and a half. By the code it must miss one whole epoch and half of the next, which ends 2 to 2.5
epochs after its last renewal.

**Test.** None. `tests/test_docs.py` checks links and names, and not what a sentence claims.
