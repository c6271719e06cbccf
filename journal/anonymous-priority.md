# Anonymous priority for volunteers

**Problem.** Volunteers get nothing for hosting. In a full network their own queries could go first, if that didn't name them.

**We didn't build it.** It works on paper, but would buy little.

- Priority matters only in a full network. Without tools, the peak uses about a quarter of hosts' reading time and a third of their streams (computed).
- A token says that a prompt is an operator's. Operators are listed, so 40,000 possible authors become 3,000, and in a club a handful.
- A modified gateway could still fill the newcomers' share.

Reconsider once a real network with over 100 operators is often full.

## The best design: a nullifier for each host

This is Semaphore, or a rate-limiting nullifier without the share that unmasks a repeater. That would unmask a restored gateway. It was not built.

1. **Earning.** Each member puts one commitment on its card. The day's tree has those who served for four hours of yesterday, and were not suspended.
2. **Spending.** Only after a host has declined, the gateway proves that it knows a leaf's secret. The proof is bound to that attempt. Its nullifier follows from the secret, the host, the hour and a random unused index below a public limit.
3. **Serving.** The host checks the proof, and remembers the nullifier for the hour. The conversation outranks tier 0 there for a fixed amount of work, on at most half of the streams and reading time.

| Requirement | How it is met |
|---|---|
| No linking | There is no issuer. Nullifiers for different hosts, hours or indices are unrelated |
| No node on every path, and no write for a query | The chosen host checks alone |
| Double spending | None, since a nullifier is good at one host. A host that restarts forgets one hour |
| Minting | One leaf a member. The four-hour cap keeps colluders who never sleep near their 15% |
| Drawing prompts | The lot still chooses the host, and more answers earn no more |
| Newcomers | Half of every host, and all that is idle |

Pay is flat on purpose. No one can tell a user's query from a host's own ([ageing keys](ageing-keys.md)), and pay by the answer would reward drawing prompts. So a member that passes audits but declines most work is paid too. Uninvited keys earn nothing.

**Size** (estimated): 600 lines of Python, a native prover with a trusted setup, and new fields in cards and orders. Jurors' room is not covered.

**Cost a query:** nothing while hosts have room. Otherwise about 150 ms at the gateway, 12 ms at the host and 384 bytes (read, in Waku's benchmarks of such nullifiers). False proofs need a ration.

**Leaks:** that the author is one of the day's earners. A colluder can decline just to learn this. With an entry that knows which addresses run hosts, timing narrows it further.

## The other options

Measured times are medians of 30 calls or more.

| Option | Cost | Why not |
|---|---|---|
| Privacy Pass (RFC 9474, 9578), with one issuer | Blinding 1.1 ms, checking 0.06 ms (measured) | The issuer mints at will |
| The same, with each host or relay as an issuer | Signing 13.6 ms in Python (measured) | One that issues to a single operator recognises that operator's prompts |
| Threshold blind BLS, as in Fedimint | A share 1.8 ms, a check 3.7 ms (measured). With 51 of 151 signers, 1,000 tokens a second take 92 cores (computed) | The committee's work grows with traffic. It needs a shared key, and a list of spent tokens. chia-rs offers no scalar multiplication, and ours from additions is not constant-time |
| Entries mark a heavy address's shares as spare | About 100 lines (estimated), and no cryptography | It rewards no volunteer. A modified gateway picks a colluding entry, or is light at all 300. The mark can tag a query |

If modified gateways become a real problem, try the last row first. Add equal turns for each upstream relay at middles and doors, so that colluding entries get only their share.
