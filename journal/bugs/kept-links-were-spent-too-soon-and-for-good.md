# Links were kept too soon, and for good

Status: fixed

Found by an independent tester, a model, in [the fix that made the ledger keep a link](revoked-and-used-invitations-still-admitted.md) for its first user. No release had these.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `failed_relay_start_burns_the_link` | A relay behind a closed port was told to run a host, whose start then found the link used | Reading `--join` redeemed it | It is redeemed after the checks of reach, model, memory and ports |
| `kept_link_outlives_revocation_and_expiry` | A host that had once started at rest joined after a revocation and the expiry | A kept link had no date, and was looked at first | A revocation voids and refunds it. It lasts until its expiry |
| `card_invitation_lapses_after_a_timely_start` | A host started in time was no member when its hours began | Only links were kept | The node redeems an offer for its card with its own key. See the last paragraph |

**Tests.** The last four that pass in `tests/ledger/test_invitation_links.py`. On real processes, `test_a_start_that_fails_its_checks_leaves_the_link_for_another_folder` and
`test_an_invitation_for_a_card_is_kept_for_a_host_that_is_not_listed_yet`.

**Choices.** Redeeming only after the model's download would leave a link open to others for hours, so the checks are those that need no download.
A guest's ban burns refunds with the rest of its inviter's quota, or kept links would shelter quota. A new offer for a card replaces the one that is kept, and is paid from its refund.

**Cost.** A start with an invitation plans the model's memory twice. A first start with an invitation for a card now waits about three blocks too.
If the download or the self-test fails, the link stays with that folder. Another machine then needs a new link, and `revoke-links` gives the quota back.

**The expiry is final.** We first kept a redeemed link for at least two days, for a friend who starts on the last day with hours at night. But an invitation must admit no one once it has expired, so that is gone.
`test_a_kept_link_or_offer_for_a_card_admits_until_its_expiry_and_no_longer` fails without this.

So `card_invitation_lapses_after_a_timely_start` fails again, and so does its control, which uses a link. That is by choice: their host is first listed about a minute after the expiry. The other two scripts hold. A start now says when under two days are left.
Making a member of whoever redeems would serve that host, but a lost folder would cost its quota for good, and `revoke-links` could not take back a leaked link.
