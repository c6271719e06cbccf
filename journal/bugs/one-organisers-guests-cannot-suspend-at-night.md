# Where one organiser invited everyone, honest jurors can't suspend a colluder at night

Status: open

Found by an independent reviewer of this release's jury fixes, a model, who put a changed test back to its old form. There is no script, and it was not shown on real processes.
**No fix was tried:** it was found just before the release.

**How it showed.** A network of ten founding hosts grows to 100 on one founder's invitations, and 15 collude. At night 31 or 35 are present, with all the colluders. A colluder is served,
and every honest juror fails it, but no verdict follows. They are 16 of 30 jurors where a quorum is 18, or 20 of 34 where it is 21. Queries over other entries don't help.

**Cause.** [The lower bar for nights](colluders-block-convictions-at-night.md) doesn't apply to jurors [who may all be one person](one_founder_of_five_suspends_honest_hosts.md),
and the ledger can't tell one organiser's guests from that organiser's own machines. Whether a host is served depends on how many can vote, and not on who invited them.

**What went wrong.** When that guard came, we gave the test of quiet nights a second inviter, and so it went on passing. The cost was noted in the journal, but not as a known issue.
With two founders inviting in turn, the same jurors suspend the colluder.

**Test.** `test_honest_jurors_whom_one_organiser_invited_can_suspend_a_served_colluder_at_night` in `tests/ledger/test_hindrance.py` is expected to fail at both sizes.
