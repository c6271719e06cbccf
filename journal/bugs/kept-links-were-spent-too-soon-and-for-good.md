# Links were kept too soon, and for good

Status: partly fixed

Found by an independent tester, a model, in [the fix that made the ledger keep a link](revoked-and-used-invitations-still-admitted.md) for its first user. No release had these.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `failed_relay_start_burns_the_link` | A relay behind a closed port was told to run a host, whose start then found the link used | Reading `--join` redeemed it | It is redeemed after the checks of reach, model, memory and ports |
| `kept_link_outlives_revocation_and_expiry` | A host that had once started at rest joined after a revocation and the expiry | A kept link had no date, and was looked at first | A revocation voids and refunds it. It lasts until its expiry, or for two days if that is longer |
| `card_invitation_lapses_after_a_timely_start` | A host started in time was no member when its hours began | Only links were kept | The node redeems an offer for its card with its own key |

**Tests.** The last four that pass in `tests/ledger/test_invitation_links.py`. On real processes, `test_a_start_that_fails_its_checks_leaves_the_link_for_another_folder` and
`test_an_invitation_for_a_card_is_kept_for_a_host_that_is_not_listed_yet`.

**Choices.** Ending a kept link at its expiry would fail a friend who starts on the last day, with hours at night. Hence the two days.
Redeeming only after the model's download would leave a link open to others for hours, so the checks are those that need no download.
A guest's ban burns refunds with the rest of its inviter's quota, or kept links would shelter quota. A new offer for a card replaces the one that is kept, and is paid from its refund.

**Cost.** A start with an invitation plans the model's memory twice. A first start with an invitation for a card now waits about three blocks too.
If the download or the self-test fails, the link stays with that folder. Another machine then needs a new link, and `revoke-links` gives the quota back.

**What is left.** A link that is redeemed just before its expiry can admit that one node for two more days. `test_a_kept_link_admits_no_one_a_day_after_its_expiry` is expected to fail.
