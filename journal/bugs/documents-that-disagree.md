# Documents that disagreed with each other

Status: fixed

A list of 0.3.0's promises found thirteen places where one document contradicted another, known as X1 to X13. Most were
a promise in one place and its limit in another. Each is now settled by what the code does. Where the code falls short of
the stronger sentence, that is a bug with its own page, and while it is open the README lists it with a test. The
changelog's entry for 0.3.0 keeps its overstatements, as that release's record.

| | What disagreed | What the code does |
|---|---|---|
| X1 | No answer completes after its host's drop, or none after 10 s, or 30 s | A query fails once its gateway knows of the ban, and completes only under a head less than 28 s old, which keeps promise 4. 10 s is the lab's limit for a gateway in touch, and its page names [the excuses](checks-excuse-too-much.md) |
| X2 | A lease lasts 20 s whatever the clocks say, or 24 s and longer | A node's own clock doesn't matter, but with leaders' clocks 2 s off each way and a delayed head, a lease lasts 24 s. Promise 5 keeps its 20 s. **[Listed](a-lease-lasts-24-seconds.md)** |
| X3 | Nothing links a gateway's conversations, or requests that begin alike are linked | Those that begin alike are linked, unless `private_cache` is set. **[Listed](branches-and-scouts-show-a-gateway.md)** |
| X4 | No leader can withdraw a host that answered, or colluding leaders can | They can, if it is slow to answer. **[Listed](slow-hosts-can-be-withdrawn.md)** |
| X5 | Nights and `hours` close no network and the count is exact, or they can and it is a sample | Together they close it. **[Listed](nights-and-hours-close-a-network.md).** A large pool is sampled after a halt, which can err either way. **[Listed](late-blocks-can-hide-an-outage.md).** Guests who go home in such numbers that colluders may be left close it by design, as the README's limits say |
| X6 | No small request freezes a host and no flood blinds a juror, or both can | [No request holds a host's loop now](tokenizing-holds-the-event-loop.md), and no flood of prompts makes a juror late. A flood of one host's true answers delays that host's audits, and gateways put it on probation meanwhile |
| X7 | Under a quarter of the relays never hold a third of the seats, or 15% can at night | The first is a check of the lab's, whose row says what it counts. Where every relay sits, 15% of the peak now stay under a third. Elsewhere they can draw one. **[Listed](colluders-hold-a-third-at-night.md)** |
| X8 | Lying attracts no prompts, or liars read more than their share | It gains few first choices, and wins what others pass on. **[Listed](colluders-read-more-than-their-share.md)** |
| X9 | All that a node keeps has a limit, or verdicts are kept for good and relays grow | [The growth is fixed](relay-memory.md). Verdicts, committees and stores that were set aside are kept, since losing them would be worse, and Operations names all three |
| X10 | Founders can't change a verdict, or can show a false history | No vote changes one. Their old keys can show a false history to a node that was away. **[Listed](old-keys-show-a-false-history.md)** |
| X11 | Two thirds of the committee end a restart, or three quarters | Three quarters, and down to a quorum if few who answer have restarted: 7 of 10 if at most two have. An upgrade restarts them all, so the guide says three quarters |
| X12 | One wrong answer drops a host, or a thin jury can only suspend | It drops the host, or suspends it while many jurors are missing. The volunteer's guide and the page on audits say both |
| X13 | `recover` is for the loss of over a third, or a third halts the ledger | A quorum is over two thirds, so 2 of 6 away halt it, as we saw on real processes. `hearthnet --help` now says so |

A first pass changed words only. A second, after the other fixes, compared each admitted limit with the README's known
issues, and found two that were in the threat model alone: the sample of X5, and the committee of X7.

Two more were mended. The protocol's page gave the link's version as 3, and it is 4. And a dead relay was said to be
removed after an epoch and a half. By the code it must miss one whole epoch and half of the next, which ends 2 to 2.5
epochs after its last renewal.

**Tests.** Each listed bug has one. `tests/test_docs.py` checks links and names, and not what a sentence claims.
