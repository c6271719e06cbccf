# A batch with logprobs filled a slow downlink, and looked like an outage

Status: fixed

**How it showed.** A tester, a model, found it. Behind 2 Mbit/s, 64 requests with 20 logprobs made 51 to 75% of another program's queries fail, also as `no_committee_majority`. Honest hosts were blamed.

**Cause.** Such a token takes 231 bytes, and not 9, and only uploads were limited. The ledger's heads waited behind frames.

**Fix.** The gateway [limits the width of its open answers](../room-on-the-way-back.md). The batch now completes in 82 s, where the link needs 59. All 82 of the other program's queries complete, and no host is blamed.

**Cost.** See that page.

**Test.** `tests/gateway/test_downlink.py`. The simulator has no downlinks, so it slows the relays' lines.
