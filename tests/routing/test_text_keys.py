"""Listing a text doesn't publish it: a host gets it only by the key that comes in a prompt."""

import pytest
from msgspec.structs import replace

from hearthnet.lab.bench.workload import prose
from hearthnet.models import sharing
from hearthnet.models.outline import Outline
from hearthnet.models.placement import Placement
from hearthnet.models.request import Message, Request
from hearthnet.overlay.wire.history import HeldHistories, SentHistories
from hearthnet.overlay.wire.messages import Copy
from hearthnet.overlay.wire.transcript import Terms
from tests.gateway.rig import completed, town
from tests.routing.test_slots import PUBLIC, application, chat, hits, play, slots_of

ASKED = Request("standin", application(0), 0, max_tokens=4)
((TAG, (END,), _),) = Outline.of(ASKED).families


@pytest.fixture
def popular(monkeypatch):
    def listed_by_plain_use(**sizes):
        monkeypatch.setattr(sharing, "LOT_ODDS", 1)
        network = town(**{"hosts": 16, "gateways": 8, "audit_rate": 0.0, **sizes})
        play(network, 8, 1, application)
        monkeypatch.setattr(sharing, "LOT_ODDS", 2**64)
        network.world.run(30)
        assert TAG in network.gateway.ledger.roster.bulletin
        return network

    return listed_by_plain_use


def fetched(network, key):
    """What a host that has read no prompt gets by asking all the others."""
    asker, got = next(host for host in network.hosts.values() if not host.queries), []
    for holder in asker.ledger.roster.hosts():
        asker.copies.fetch(holder, key, got.append)
    network.world.run(10)
    return set(got) - {None}


def test_a_popular_text_goes_to_no_host_without_its_key(popular):
    network = popular(epoch_seconds=45.0)
    network.world.run(90)
    assert not fetched(network, TAG)
    assert all(host.queries for host in network.hosts.values() if host.texts._held)
    assert fetched(network, END.key_under(TAG)) == {END.cut(ASKED)}


def test_a_member_cannot_publish_a_text_by_saying_that_it_is_public(popular):
    network = popular()
    for host in network.hosts.values():
        bulletin = host.ledger.roster.bulletin
        bulletin[TAG] = replace(bulletin[TAG], public=True)
    assert not fetched(network, TAG)


def test_a_user_can_publish_a_text_that_is_listed_already(popular):
    play(network := popular(), 1, 1, lambda _: application(99), PUBLIC)
    network.world.run(30)
    assert network.gateway.ledger.roster.bulletin[TAG].public and fetched(network, TAG)


def test_what_the_bulletin_shows_gets_a_stranger_no_part_of_a_text(popular):
    """A holder that restored it, or told a hit, would confirm guesses at it piece by piece."""
    network = popular()
    slot = next(host for host in network.hosts.values() if host.engine.cache.pins)
    terms = Terms(bytes(32), bytes(32), ASKED, "")
    sent, omitted = SentHistories(slot.runtime).abridge(terms, b"", (TAG, END))
    half = replace(ASKED, messages=(Message("system", ASKED.messages[0].content[:1200]), ASKED.messages[1]))

    def gets(key):
        restored = HeldHistories(slot.runtime).restore(
            sent, b"", replace(omitted, listed=key), slot.borrowed.copy
        )
        stream = slot.engine.generate(half, (), 60, lambda: None, Placement(texts=(key,)))
        network.world.run(2)
        return bool(restored), bool(stream.cached_tokens)

    assert gets(TAG) == gets(TAG + END.name) == (False, False)
    assert not fetched(network, TAG + END.name)
    assert gets(END.key_under(TAG)) == (True, True)


def test_a_host_that_is_asked_for_a_text_cannot_use_that_request_elsewhere(popular):
    holder = next(host for host in popular().hosts.values() if host.texts._held)
    assert holder.texts.hand_on(Copy.of(END.key_under(TAG), holder.key.id))
    assert not holder.texts.hand_on(Copy.of(END.key_under(TAG), bytes(32)))


@pytest.mark.parametrize("lost", ["slots", "all"])
def test_each_slot_misses_once_and_is_not_late(popular, lost):
    network = popular()
    for host in slots_of(network) if lost == "slots" else list(network.hosts):
        network.restart(host)
    network.world.run(60)
    play(network, 40, 1, lambda number: application(100 + number))
    read = [
        host.engine.speed * host.engine.counters["model_prefill_seconds"] for host in network.hosts.values()
    ]
    assert hits(network) > 512 and max(read) < 1800
    assert not any(each.counters().get("attempts_late_total") for each in network.gateways.values())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A slot gets its text from its first prompt")
def test_a_slot_does_not_show_that_an_undrawn_gateway_has_used_its_text(popular):
    def strangers_wait(used):
        for host in list((network := popular()).hosts):
            network.restart(host)
        network.world.run(60)
        if used:
            play(network, 20, 1, lambda number: application(100 + number))
        began = network.world.time
        network.finish(network.ask(replace(ASKED, messages=application(200))))
        return network.world.time - began

    assert strangers_wait(used=True) == pytest.approx(strangers_wait(used=False), abs=0.2)


SEEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="A holder sees when its text is fetched")


@pytest.mark.parametrize("hosts", [8, pytest.param(16, marks=SEEN)])
def test_no_host_but_its_reader_learns_when_a_prompt_has_a_listed_text(popular, hosts):
    """Any other may belong to the operator of the prompt's entry."""
    network, asked = popular(hosts=hosts), []
    for host in list(network.hosts):
        network.restart(host)
    network.world.run(60)
    for host in network.hosts.values():
        host.texts.hand_on = asked.append
    completed(network, network.ask(replace(ASKED, messages=application(100))))
    assert not asked


def test_a_request_for_a_text_does_not_name_its_asker(popular):
    (holder, *askers), orders = (network := popular()).hosts.values(), []
    holder.copies.answer = lambda order, text: orders.append(order) or b""
    for asker in askers[:3]:
        asker.copies.fetch(asker.ledger.roster.nodes[holder.key.id], TAG, lambda text: None)
    network.world.run(10)
    assert len(orders) == 3 and len(set(orders)) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A tag of more would show more fields")
def test_a_tag_confirms_no_guess_at_16_bytes_of_its_text():
    def tag(system):
        return Outline.of(chat(system)).families[0].tag

    text = prose("rules", 200)
    guesses = (("#" * at + text[at : at + 17]).ljust(len(text), "#") for at in range(len(text)))
    assert tag(text) not in set(map(tag, guesses))
