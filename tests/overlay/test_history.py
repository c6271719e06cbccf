"""Leaving things out only saves bytes: the host still answers, and signs, the whole request."""

from random import Random
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hearthnet.lab.network import Network
from hearthnet.lab.world import World
from hearthnet.models import vocabulary
from hearthnet.models.engine import KEEP_SECONDS, Busy, Token
from hearthnet.models.placement import Placement
from hearthnet.models.request import Message, Tool
from hearthnet.models.standin import STANDIN
from hearthnet.overlay.beat import Beat
from hearthnet.overlay.client.attempt import End
from hearthnet.overlay.wire import cells
from hearthnet.overlay.wire.history import MAX_BRANCHES, HeldHistories
from hearthnet.overlay.wire.shares import SMALLEST_PACKAGE
from hearthnet.overlay.wire.transcript import Terms
from tests.overlay.rig import Trial, host_of, request, town, watch_shares

SALTED = Placement(salt=b"s" * 16)


@pytest.fixture
def network():
    return town(relays=10, profile="instant")


def turn(network, asked, placement=SALTED):
    """The next turn's request, and the largest share that this one took."""
    shares = watch_shares(network)
    trial = Trial(network, asked, placement=placement).completes()
    assert trial.attempt.transcript().authentic(network.genesis.network())
    assert trial.attempt.transcript().terms.request == asked
    text = b"".join(token.text for token in trial.attempt.tokens).decode()
    following = replace(
        asked, messages=(*asked.messages, Message("assistant", text), Message("user", "And?"))
    )
    return following, max(size for _, _, size in shares)


def opening():
    return request("word " * 4000, max_tokens=1000, tools=(Tool("look", "Looks. " * 1000, "{}"),))


def test_a_later_turn_uploads_neither_the_history_nor_the_last_answer_nor_the_tools(network):
    asked, first = turn(network, replace(opening(), tools=()))
    asked, second = turn(network, replace(asked, tools=opening().tools, max_tokens=1))
    _, third = turn(network, asked)
    assert first > 10_000 and 3500 < second < 5000 and third < 1200


def test_an_edited_history_is_sent_from_where_it_differs(network):
    asked, _ = turn(network, replace(opening(), tools=()))
    edited = replace(asked, messages=(asked.messages[0], Message("assistant", "No."), asked.messages[2]))
    assert turn(network, edited)[1] < 1200


def test_conversations_that_share_a_salt_and_take_turns_each_upload_only_what_is_new(network):
    trunk, _ = turn(network, replace(opening(), tools=(), max_tokens=10))
    tasks = (Message("user", f"Task {number}. " * 1000) for number in range(MAX_BRANCHES))
    branches = [turn(network, replace(trunk, messages=(*trunk.messages[:-1], task)))[0] for task in tasks]
    for _ in range(2):
        branches, sizes = zip(*(turn(network, asked) for asked in branches), strict=True)
        assert max(sizes) < 1200
    assert sum(len(host._streams.histories._held) for host in network.hosts.values()) == MAX_BRANCHES


def test_a_conversations_text_leaves_on_time_though_another_under_its_salt_goes_on():
    world = World(1)
    histories = HeldHistories(world.machine("host"))
    for text in "first", "second":
        histories.note(Terms(b"host", bytes(32), request(text), ""), SALTED.salt, ())
        world.run(0.6 * KEEP_SECONDS)
    assert [held.kept[0].messages[0].content for held in histories._held.values()] == ["second"]


@pytest.mark.parametrize("trouble", ["forgot", "holds another"])
def test_a_host_that_lacks_the_history_is_sent_all_of_it_and_runs_it_once(network, trouble):
    asked, _ = turn(network, replace(opening(), tools=()))
    host = network.hosts[network.gateway.ledger.roster.hosts()[0].id]
    held = host._streams.histories._held
    other = replace(asked, messages=(Message("user", "Else."), *asked.messages[1:]))
    held.clear()
    if trouble == "holds another":
        held.put(SALTED.salt, other, (other, 1))
    assert turn(network, asked)[1] > 10_000 and host.queries == 2


def test_without_its_salt_nothing_is_kept_or_left_out(network):
    asked, _ = turn(network, replace(opening(), tools=()), Placement())
    assert not any(host._streams.histories._held for host in network.hosts.values())
    assert turn(network, asked, Placement())[1] > 10_000


def worded_network(pieces, supplied, seed=1, relays=10, **options):
    """Its model has a vocabulary, whose hosts write `pieces` in turn and hand out `supplied`."""
    model = replace(STANDIN, longest_token=128, features=(vocabulary.feature(pieces),))
    network = Network(seed, relays, 8, profile="mid", **options)
    network.genesis = replace(network.genesis, models=(model,))
    network.start()
    for host in network.hosts.values():
        engine, write = host.engine, host.engine.write
        engine.model, engine.vocabulary, host._pages = model, pieces, vocabulary.pages(supplied)
        engine.write = lambda *draft, write=write: [
            Token(token.id % len(pieces), pieces[token.id % len(pieces)]) for token in write(*draft)
        ]
    return network


def frame_sizes(network, pieces):
    sizes, gateway = [], network.gateway.runtime
    network.world.run(10 - network.world.time % 0.4)
    network.world.tap = lambda to, link, cell: (
        to is gateway and cell[:2] == cells.FRAME and sizes.append(len(cell))
    )
    trial = Trial(network, request(max_tokens=100))
    # Every answer gets the same phase.
    with patch("hearthnet.host.stream.Beat", lambda runtime, seconds, origin: Beat(runtime, seconds)):
        assert trial.finish() is End.COMPLETE
    assert all(token.text == pieces[token.id] for token in trial.attempt.tokens)
    assert trial.attempt.transcript().authentic(network.genesis.network())
    network.world.tap = None
    return sizes


def test_frames_carry_only_ids_once_the_vocabulary_has_come_and_still_show_nothing_of_the_text():
    runs = []
    for length in (1, 128):
        lot = Random(1)
        pieces = [lot.randbytes(length) for _ in range(2000)]
        network = worded_network(pieces, pieces)
        padded, bare = frame_sizes(network, pieces), frame_sizes(network, pieces)
        assert sum(bare) < sum(padded) / 4
        runs.append(bare)
    assert runs[0] == runs[1]


@pytest.mark.parametrize("seed", range(6))
def test_a_vocabulary_is_not_fetched_through_a_relay_of_the_prompts_readers(seed):
    pieces = [b"%d" % number for number in range(2000)]
    network = worded_network(pieces, pieces, seed, relays=8, shared_operators=True)
    network.world.run(5)
    client, roster = network.gateway.client, network.gateway.ledger.roster
    exposure = client.exposure()
    host, *other_readers = filter(exposure.may_read, roster.hosts())
    with patch.object(client, "open", wraps=client.open) as opened:
        assert Trial(network, host=host, exposure=exposure).finish() is End.COMPLETE
        assert network.world.run_until(lambda: client.vocabularies.get(roster.models[STANDIN.name]), 5)
    entered = {roster.nodes[call.args[0].peer].operator for call in opened.call_args_list}
    assert entered and entered.isdisjoint(reader.operator for reader in (host, *other_readers))


def test_a_vocabulary_that_the_ledger_does_not_name_is_never_used():
    pieces = [b"%d" % number for number in range(2000)]
    network = worded_network(pieces, pieces[::-1])
    assert frame_sizes(network, pieces) == frame_sizes(network, pieces)


def test_a_query_that_returns_to_a_host_that_declined_it_uploads_none_of_its_text(network, monkeypatch):
    def full(*given):
        raise Busy(5.0)

    asked = request("word " * 4000)
    with monkeypatch.context() as patch:
        patch.setattr(network.hosts[host_of(network).id].engine, "generate", full)
        assert Trial(network, asked, placement=SALTED).finish() is End.BUSY
    again = Trial(network, asked, placement=SALTED).completes()
    assert again.attempt._exchange._package.size == SMALLEST_PACKAGE
