"""A link makes one member, from its maker's quota, until it expires or is revoked."""

from random import Random

import pytest

from hearthnet.ledger.state.book import Book
from hearthnet.ledger.state.invitations import Lapse
from hearthnet.ledger.state.transactions import Offer, Redeem, Revoke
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
    assert not rig.block(made, invitation).used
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
