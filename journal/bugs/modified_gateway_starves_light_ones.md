# A modified gateway can starve light ones

Status: open

This is K84 of the list for 0.5.0, and part of an earlier K21, known from the threat model.

**How it shows.** A gateway that marks all its queries as a light user's fills every stream with long answers, and
others are refused.

**Cause.** Hosts interrupt heavy users for light ones by a tier that the gateway states itself. Nothing that leaves a
gateway may name it, so a host can't count its queries. Entries limit an address's rate, but few queries fill a network
if each is long.

**The attempt.** We let any newcomer interrupt a stream that had run for 20 s, as a least-attained-service scheduler does,
and had gateways forgive that. Five simulated hosts, and ten light queries:

| The modified gateway | Today | Interrupting old streams |
|---|---|---|
| Sends 100 answers of 20,000 tokens | None served | All served, in a median of 10 s |
| Sends 8 answers of 700 tokens a second, and is patient enough to fill the hosts' queues | Not run | None served |

So it would pass the test, and stop no one who can change two more numbers. It would also move every long answer on a
full network to a new reader each 20 s, and let a host abandon any of them without blame. It was not kept.

**Why hosts can't fix it.** A gateway with k open queries can send exactly what k light gateways would, since nothing that
leaves a gateway names it. So any rule of a host's treats a light user's query like each of those k. Only entries see the
address. A modified gateway can use every relay as an entry, and look light to each, unless relays pool the addresses of their
users, which is what entries exist to prevent. Anonymous tokens would work, but need an issuer and a new primitive.

**Test.** `test_light_users_are_served_beside_a_modified_gateway_that_claims_to_be_light`, which is expected to fail.
With an unmodified gateway it passes.

**A second attempt.** We lowered the number of circuits that an entry allows a link. The test's five hosts have 80 streams. One run each:

| Circuits at each entry | Streams that the modified gateway held | Light queries served, of four |
|---|---|---|
| 40 | 80 | 0 |
| 20 | 60 | 4 |
| 10 | 30 | 4 |

So 20 would pass the test, whose gateway keeps to its three entries. But a stream needs only one circuit, and a fourth of the seven relays would give it all 80 again. To stop that takes a limit of 11 (computed),
which leaves an honest batch 33 streams of an idle network's 80. It was not kept.
