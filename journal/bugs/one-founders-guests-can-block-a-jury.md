# One founder's guests can block a small network's juries

Status: open

This is K14, known from [the project's own journal](../founders-who-change.md).

**How it shows.** With six founding hosts, a founder who runs a relay has seven invitations. Its seven guests are 6 of a cheat's 12 jurors, and the
six honest hosts are short of the quorum of eight.

**Why it stands.** Quotas are sized so that guests are no quorum. Sized so that they are no veto, a founder with a host would have one invitation in
that network (computed), and two founders' guests would block it all the same. It would also take invitations from networks that have them. We built
no fix. Counting all the guests of one founder as one juror would stop a network from ever growing past its founders' votes. The cure in use is
`expel`. That one founder can rule alone after the rest have been away for four weeks is the price of not being stuck for good when they have gone.

**Test.** `test_one_founders_guests_cannot_block_a_conviction_in_a_small_network`, which is expected to fail.
