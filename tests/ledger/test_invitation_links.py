"""A link makes one member, from its maker's quota, until it expires or is revoked."""

from random import Random

import pytest

from hearthnet.ledger.state.book import Book
from hearthnet.ledger.state.invitations import Lapse
from hearthnet.ledger.state.transactions import Expel, Offer, Redeem, Revoke
from tests.ledger.book_rig import Rig, key


def offer(rig, link, seconds=600, inviter="h0", quota=0):
    return rig.signed(inviter, Offer(key(link).id, rig.time, rig.time + seconds * 1000, quota))


def redeem(rig, link, offered, host):
    return rig.signed(link, Redeem(key(host).id, offered))


def joins(rig, host, invitation):
    rig.block(rig.joining(host, invitation=invitation))
    return rig.book.has_member(key(host).id)


@pytest.mark.parametrize("seed", range(10))
def test_links_follow_a_plain_model(seed):
    rig, lot = Rig(hosts=6, founder_quota=9), Random(seed)
    links, ended, left = {}, {}, 9
    for step in range(80):
        if not links or (chance := lot.random()) < 0.4:
            seconds, quota = lot.choice([6, 600]), lot.choice([0, 2])
            made = offer(rig, f"link {step}", seconds, quota=quota)
            links[f"link {step}"] = made, rig.time + seconds * 1000, quota
        elif chance < 0.45:
            rig.block()
            rig.block(rig.signed("h0", Revoke(rig.time)))
            ended = dict.fromkeys(links, Lapse.REVOKED) | ended
        else:
            link, (made, expires, quota) = lot.choice(list(links.items())[-3:])
            invitation = redeem(rig, link, made, host := f"friend {step}")
            cause = Lapse.EXPIRED if expires <= rig.time else Lapse.NO_QUOTA if left <= quota else Lapse.NONE
            assert rig.book.lapse(key(host).id, invitation) == ended.get(link, cause)
            joined = joins(rig, host, invitation)
            assert joined == (not ended.get(link, cause) and rig.time < expires)
            if joined:
                ended[link], left = Lapse.USED, left - quota - 1
                assert (rig.node(host).quota, rig.node("h0").quota) == (quota, left)
                assert rig.node(host).tree == rig.node("h0").tree
    assert left < 9


def test_what_a_block_shows_of_a_link_lets_no_one_else_use_it():
    rig = Rig(hosts=6)
    made = offer(rig, "link")
    invitation = redeem(rig, "link", made, "friend")
    assert rig.block(made, invitation, invitation).used == (invitation,)
    assert not joins(rig, "copier", invitation)
    assert not joins(rig, "forger", redeem(rig, "forger", made, "forger"))
    assert not joins(rig, "bearer", made)
    assert joins(rig, "friend", invitation)


def test_a_revocation_is_its_signers_alone_and_its_replay_spares_later_links():
    rig = Rig(hosts=6)
    others = offer(rig, "other", inviter="h1")
    rig.block(revocation := rig.signed("h0", Revoke(rig.time)))
    later = offer(rig, "later")
    assert not rig.block(revocation, rig.signed("stranger", Revoke(rig.time))).used
    assert joins(rig, "one", redeem(rig, "other", others, "one"))
    assert joins(rig, "two", redeem(rig, "later", later, "two"))


def test_a_snapshot_knows_that_a_link_is_used():
    rig = Rig(hosts=6)
    assert joins(rig, "friend", redeem(rig, "link", made := offer(rig, "link"), "friend"))
    (restored := Book(rig.genesis)).restore(*rig.book.dump())
    assert restored.lapse(key("late").id, redeem(rig, "link", made, "late")) is Lapse.USED


def revoke(rig, member):
    rig.block()
    assert rig.block(rig.signed(member, Revoke(rig.time))).used


def test_a_revocation_voids_the_links_of_all_its_operators_nodes():
    rig = Rig(hosts=6, shared_operators=True)
    made = offer(rig, "link", inviter="h0")
    revoke(rig, "r0")
    assert not joins(rig, "stranger", redeem(rig, "link", made, "stranger"))


@pytest.mark.parametrize("listed", [False, True])
@pytest.mark.parametrize("end", [None, "revoked", "expired"])
def test_an_offer_for_a_card_admits_only_that_node_and_only_while_it_stands(end, listed):
    rig = Rig(hosts=6)
    made = offer(rig, "guest", seconds=3 if end == "expired" else 600)
    assert not joins(rig, "copier", made)
    revoke(rig, "h0" if end == "revoked" else "h1")
    rig.block(*((rig.joining("guest"), made) if listed else (rig.joining("guest", invitation=made),)))
    assert rig.node("guest").member == (end is None)


def test_a_revocation_voids_the_undated_invitations_of_earlier_releases():
    rig = Rig(hosts=6)
    revoke(rig, "h0")
    assert not joins(rig, "guest", undated := rig.invitation("h0", "guest"))
    assert not rig.block(undated).used


def test_a_link_belongs_to_the_first_to_redeem_it_even_if_that_node_joins_epochs_later():
    rig = Rig(hosts=6, founder_quota=3)
    made = offer(rig, "link", seconds=86_400, quota=2)
    rig.block(first := redeem(rig, "link", made, "friend"), second := redeem(rig, "link", made, "second"))
    assert not joins(rig, "second", second) and rig.node("h0").quota == 0
    rig.next_epoch(3)
    rig.book.restore(*rig.book.dump())
    assert joins(rig, "friend", first)
    assert (rig.node("friend").quota, rig.node("h0").quota) == (2, 0)
    assert rig.book.lapse(key("friend").id, first) is Lapse.USED


def test_an_expelled_members_redeemed_link_admits_no_one_later():
    rig = Rig(hosts=6)
    assert rig.block(invitation := redeem(rig, "link", offer(rig, "link"), "sleeper")).used
    rig.decree(Expel(rig.node("h0").operator))
    assert not joins(rig, "sleeper", invitation)


def test_a_redeemed_link_hands_on_only_the_quota_that_was_paid_for():
    rig = Rig(hosts=6)
    rig.block(redeem(rig, "link", offer(rig, "link"), "friend"))
    assert not joins(rig, "friend", redeem(rig, "link", offer(rig, "link", quota=1000), "friend"))


def test_a_revocation_voids_and_refunds_a_link_whose_node_has_not_joined():
    rig = Rig(hosts=6, founder_quota=4)
    assert joins(rig, "friend", redeem(rig, "used", offer(rig, "used"), "friend"))
    rig.block(kept := redeem(rig, "link", made := offer(rig, "link", quota=2), "sleeper"))
    assert rig.node("h0").quota == 0
    for _ in range(2):
        revoke(rig, "h0")
        assert not rig.block(kept).used and not joins(rig, "sleeper", kept)
        assert rig.book.lapse(key("second").id, redeem(rig, "link", made, "second")) is Lapse.REVOKED
        assert rig.node("h0").quota == 3


@pytest.mark.parametrize("link", ["link", "sleeper"])
@pytest.mark.parametrize("seconds", [590, 600])
def test_a_kept_link_or_offer_for_a_card_admits_until_its_expiry_and_no_longer(link, seconds):
    rig = Rig(hosts=6)
    rig.block(kept := redeem(rig, link, offer(rig, link, seconds=600), "sleeper"))
    rig.block(seconds=seconds)
    assert joins(rig, "sleeper", kept) == (seconds < 600)


def test_a_kept_link_admits_no_one_a_day_after_its_expiry():
    rig = Rig(hosts=6)
    rig.block(kept := redeem(rig, "link", offer(rig, "link"), "sleeper"))
    rig.block(seconds=86_400)
    assert not joins(rig, "sleeper", kept)


def test_a_kept_link_runs_out_and_its_quota_pays_for_the_next():
    rig = Rig(hosts=6, founder_quota=1)
    rig.block(kept := redeem(rig, "link", offer(rig, "link"), "sleeper"))
    rig.block(seconds=2 * 86_400)
    assert rig.book.lapse(key("sleeper").id, kept) is Lapse.EXPIRED
    assert not joins(rig, "sleeper", kept)
    assert joins(rig, "friend", redeem(rig, "next", offer(rig, "next"), "friend"))
    assert not joins(rig, "third", redeem(rig, "last", offer(rig, "last"), "third"))


@pytest.mark.parametrize("revoked", [False, True])
def test_a_card_whose_offer_was_kept_can_be_invited_again(revoked):
    rig = Rig(hosts=6, founder_quota=3)
    assert rig.block(redeem(rig, "guest", offer(rig, "guest"), "guest")).used
    if revoked:
        revoke(rig, "h0")
    assert joins(rig, "guest", offer(rig, "guest", quota=2))
    assert (rig.node("guest").quota, rig.node("h0").quota) == (2, 0)


def test_no_refund_brings_back_quota_that_a_guests_ban_has_burned():
    rig = Rig(hosts=6, founder_quota=4)
    assert joins(rig, "cheat", offer(rig, "cheat"))
    assert rig.block(redeem(rig, "link", offer(rig, "link", quota=2), "sleeper")).used
    rig.decree(Expel(rig.node("cheat").operator))
    revoke(rig, "h0")
    assert rig.node("h0").quota == 0
