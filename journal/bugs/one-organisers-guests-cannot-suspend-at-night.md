# Where one organiser invited everyone, honest jurors can't suspend a colluder at night

Status: fixed

Found by an independent reviewer of this release's jury fixes, a model, who put a changed test back to its old form. There is no script, and it was not shown on real processes.

**How it showed.** A network of ten founding hosts grows to 100 on one founder's invitations, and 15 collude. At night 31 or 35 are present, with all the colluders. A colluder is served,
and every honest juror fails it, but no verdict follows. They are 16 of 30 jurors where a quorum is 18, or 20 of 34 where it is 21. Queries over other entries don't help.

**Cause.** [The lower bar for nights](colluders-block-convictions-at-night.md) didn't apply to jurors [who may all be one person](one_founder_of_five_suspends_honest_hosts.md),
and the ledger can't tell one organiser's guests from that organiser's own machines. Whether a host is served depends on how many can vote, and not on who invited them.

**What went wrong.** When that guard came, we gave the test of quiet nights a second inviter, and so it went on passing. The cost was noted in the journal, but not as a known issue.
With two founders inviting in turn, the same jurors suspend the colluder.

**Fix.** Such jurors [need a second](../one-person-needs-a-second.md) only where the other people's voters can't all collude. Here those are nine, of a peak of 100.

**Test.** `test_no_host_is_served_while_colluders_can_block_its_conviction` in `tests/ledger/test_hindrance.py` has one inviter again, and two as well.

**Cost.** An organiser whose guests are really their own machines can suspend with most of a night's voters, where it took a quorum.
