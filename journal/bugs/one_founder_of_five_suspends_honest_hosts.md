# One person of five had honest hosts suspended

Status: fixed

Script: `one_founder_of_five_suspends_honest_hosts`. Found by an independent tester of this release's fixes, a model. It came with
[the fix for choosy cheats](choosy_cheat_outlives_six_people_with_one_away.md), and 0.3.0 doesn't have it.

**How it showed.** Five people each ran a relay and a host. One spent two invitations on hosts of their own, and the three lied as jurors. Within seconds three
honest hosts were suspended, and every query was refused. A founder with two hosts did the same while another's host was off.

**Cause.** Quotas keep one founder under a quorum. Three new rules let fewer than a quorum suspend, and "never one alone" in them meant one host. All their
tests gave each person one.

**Fix.** Every bar below a quorum now passes one guard in the court. The fails must be over 15% of the peak, and no one operator may run or have brought in all
who gave them. The same question decides whether a majority can unseat a juror.

**What failed.** We first followed invitations all the way to a founding node. Then four founders whose hosts a fifth had invited were one person, and the test
of five people failed. The chain now ends at the first operator who is a founder. Counting founders alone would miss one operator whom two founders invited.

**Tests.** `tests/ledger/test_framing.py` draws towns of five to twenty people, with fleets, guests, relays, abstainers and nights.
`test_one_person_short_of_a_quorum_has_no_host_suspended` failed on its third town.

**Cost.** Jurors who were all invited by one founder need a quorum, as in 0.3.0, however many people they really are. So the test of quiet nights now has two
founders invite its members. One person whom two founders invite under two keys still counts as two.

**Since.** [Quotas don't always keep one founder under a quorum](one_founders_default_quota_drops_honest_hosts.md), and
[one organiser's guests could not suspend a colluder at night](one-organisers-guests-cannot-suspend-at-night.md). [One rule](../one-person-needs-a-second.md) has replaced this guard, and mends both.
