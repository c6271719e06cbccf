# One founder's quota bought a quorum of the committee

Status: partly fixed

Script: `one_founders_quota_is_a_committee_quorum`. Found by an independent tester, a model, whose part was the operator's tools.

**How it showed.** With six relays and 30 hosts, one founder spent its ten invitations on relays. It held 11 of 16 seats, and committed blocks alone.

**Cause.** Quotas are sized by the hosts, to keep a founder from a jury's quorum, and can be spent on relays.

**Fix.** The draw traces each relay to the founder whose quota brought it in, and passes over that founder's guests until they are no quorum. They go
on relaying. No founder can certify a verdict alone.

| Option | Why not |
|---|---|
| One seat for each operator | Operator keys cost nothing. |
| Size quotas by the relays too | It cuts the invitations of running networks, most of which go to hosts. |
| Hold a founder under a third of the seats | Where one organiser invites everyone, the committee would stay at seven seats, five of them the first founders' machines. |
| **Hold it under a quorum** | Chosen. The others were reasoned and not built. |

**Test.** `test_one_founders_invitations_buy_no_quorum_of_the_committee`.

**What remains.** A third of the seats can halt the ledger, or fork it with a changed program:
`test_one_founders_invitations_buy_no_third_of_the_committee` is expected to fail. Networks that set `founder_quota`, as all those of 0.1.0 and 0.2.0
did, have no such limit. Where one organiser invites everyone, the committee has at most three times the other founders' seats.
