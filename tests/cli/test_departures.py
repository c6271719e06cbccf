"""Which relays `leave` and `expel` count on."""

import asyncio
from functools import partial
from random import Random
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from hearthnet.cli import departures
from hearthnet.cli.votes import _check_expulsion
from hearthnet.ledger.state.transactions import Expel
from hearthnet.node.errors import SetupError
from hearthnet.relay.reach import Inquiry, Report, Voters
from tests.ledger.book_rig import Rig, key
from tests.ledger.test_draws import is_quorum
from tests.ledger.test_epochs import votes
from tests.ledger.test_seating import bring
from tests.ledger.test_slow_disks import slow_down
from tests.overlay.rig import town

STUCK = [{"cause": "cannot_vote", "text": "Its disk is full."}]


@pytest.mark.real
@pytest.mark.parametrize(
    ("reply", "problems", "is_down"),
    [
        ("silent", None, True),
        (Report("0", "Full."), STUCK, True),
        ("silent", STUCK, True),
        ("silent", [], False),
    ],
)
def test_the_folders_own_relay_counts_only_if_it_says_that_it_votes(monkeypatch, reply, problems, is_down):
    def ask(path, kind):
        if problems is None:
            raise TimeoutError
        return msgspec.convert({"leased": True, "problems": problems}, kind)

    def replies(runtime, relays, question):
        return {relay: reply if relay == own.id else Report("0", "") for relay in relays}

    roster, own = Rig(relays=4).follower, key("r0")
    monkeypatch.setattr(departures, "ask_relays", AsyncMock(side_effect=replies))
    folder = SimpleNamespace(key=own, ask=ask, lock=SimpleNamespace(holder=lambda: 1))
    ledger = SimpleNamespace(roster=roster, addresses=lambda: {it.id: it.address for it in roster.relays()})
    visitor = SimpleNamespace(folder=folder, ledger=ledger, runtime=None, permitted=dict)
    down = asyncio.run(departures.relays_down(visitor))
    assert down == ({own.id} if is_down else set())


def expel_if_permitted(rig: Rig, name: str, down: set[str]) -> bool:
    if departures.halt_without(rig.follower, {key(name).id}, {key(each).id for each in down}, expelled=True):
        return False
    assert rig.decree(Expel(rig.node(name).operator)).used
    assert is_quorum(set(rig.present) - down, votes(rig))
    return True


@pytest.mark.parametrize(("down", "permitted"), [({"r0"}, True), ({"r0", "r1"}, False)])
def test_an_expulsion_does_not_count_on_a_relay_that_is_too_new_for_a_seat(down, permitted):
    rig = Rig(relays=4)
    guests = [bring(rig, f"r{number}", 1)[1] for number in range(3)]
    rig.next_epoch(3)
    assert votes(rig).total() == 7
    rig.block(rig.joining("relay new", invitation=rig.invitation("r2", "relay new")))
    rig.present.append("relay new")
    assert expel_if_permitted(rig, guests[2], down) == permitted


@pytest.mark.parametrize("seed", range(40))
def test_no_permitted_expulsion_halts_a_ledger_with_new_relays(seed):
    rig, random = Rig(relays=4), Random(seed)
    for number in range(4):
        bring(rig, f"r{number}", random.randint(0, 2))
    rig.next_epoch(3)
    for number in range(random.randint(1, 3)):
        rig.present.append(name := f"relay new {number}")
        rig.block(rig.joining(name, invitation=rig.invitation(f"r{random.randrange(4)}", name)))
    target, *down = random.sample(sorted(votes(rig)), 1 + (len(votes(rig)) - 1) // 3)
    while not expel_if_permitted(rig, target, set(down)):
        down.pop()


@pytest.mark.real
@pytest.mark.parametrize(("spare", "halts"), [(0, True), (None, True), (1, False)])
def test_silent_relays_count_as_down_unless_the_ledger_misses_no_seat(monkeypatch, spare, halts):
    roster, silent = Rig(relays=4).follower, {key("r1").id, key("r2").id}
    replies = {it.id: "silent" if it.id in silent else Report("0", "") for it in roster.relays()}
    monkeypatch.setattr(departures, "ask_relays", AsyncMock(return_value=replies))
    visitor = Mock(permitted=dict, spare_seats=AsyncMock(return_value=spare))
    visitor.ledger = SimpleNamespace(roster=roster, addresses=dict)
    down = asyncio.run(departures.relays_down(visitor))
    assert bool(departures.halt_without(roster, {key("r1").id}, down, expelled=True)) == halts


def refusal_behind_entries(monkeypatch, relays, lost, how, seconds, phase=0):
    """Of a vote to expel the fourth of a simulated network's relays. Only the first two may be dialled."""
    network = town(relays=relays)
    network.world.run(30 + phase)
    ledger, asker = network.gateway.ledger, network.world.machine("10.9.9.9")
    nodes = list(ledger.roster.relays())
    entries = {node.id: node.address for node in nodes[:2]}

    async def ask_relays(runtime, asked, question):
        assert asked.keys() <= entries.keys()
        replies = {}
        for relay, address in asked.items():
            Inquiry(asker, address, relay, question, partial(replies.__setitem__, relay))
        assert network.world.run_until(lambda: len(replies) == len(asked), 20)
        return replies

    if how == "fill its disk":
        network.relays[nodes[lost].id].ledger.obstacle = lambda: "Its disk is full."
    elif how == "hang its disk":
        slow_down(network.machines[nodes[lost].id], 3600)
    elif how:
        getattr(network.machines[nodes[lost].id], how)()
    network.world.run(seconds)
    monkeypatch.setattr(departures, "ask_relays", ask_relays)
    spare = AsyncMock(side_effect=network.relays[nodes[0].id].ledger.spare_seats)
    wait = AsyncMock(side_effect=network.world.run_until)
    visitor = Mock(ledger=ledger, permitted=lambda _: entries, spare_seats=spare, wait=wait)
    try:
        asyncio.run(_check_expulsion(Expel(nodes[3].operator), visitor))
    except SetupError as error:
        return str(error).replace(nodes[lost].id.hex()[:8], "the lost one")
    return ""


@pytest.mark.real
@pytest.mark.parametrize(
    ("lost", "how", "seconds"),
    [(2, "pause", 0), (2, "pause", 5), (2, "crash", 20), (2, "fill its disk", 0), (1, "pause", 0)],
)
def test_behind_entries_expel_does_not_count_on_a_relay_that_has_just_frozen(monkeypatch, lost, how, seconds):
    refusal = refusal_behind_entries(monkeypatch, 4, lost, how, seconds)
    assert "could halt" in refusal and "(the lost one)" in refusal


@pytest.mark.real
@pytest.mark.parametrize("lost", [1, 2], ids=["an entry", "another"])
@pytest.mark.parametrize("phase", range(6))
def test_expel_does_not_count_on_a_relay_whose_disk_hung_just_before(monkeypatch, lost, phase):
    refusal = refusal_behind_entries(monkeypatch, 4, lost, "hang its disk", 0, phase)
    assert "could halt" in refusal and "(the lost one)" in refusal


@pytest.mark.real
@pytest.mark.parametrize("how", ["crash", "pause"])
def test_behind_entries_the_owner_of_the_only_dead_relay_can_be_expelled(monkeypatch, how):
    assert not refusal_behind_entries(monkeypatch, 4, 3, how, 20)


@pytest.mark.real
@pytest.mark.parametrize(("relays", "how"), [(4, None), (10, "crash")])
def test_behind_entries_expel_goes_ahead_if_enough_seats_remain(monkeypatch, relays, how):
    assert not refusal_behind_entries(monkeypatch, relays, 2, how, 20)


@pytest.mark.real
def test_one_of_two_entries_cannot_vouch_for_a_frozen_relay(monkeypatch):
    replies = {b"honest": Voters((b"up",)), b"liar": Voters((b"up", b"frozen", b"frozen"))}
    monkeypatch.setattr(departures, "ask_relays", AsyncMock(return_value=replies))
    assert asyncio.run(departures._vouched_for(Mock(), {})) == {b"up"}


@pytest.mark.real
def test_expel_by_an_unlisted_hosts_id_counts_its_operators_relay(monkeypatch):
    """Relays answer from a book that knows that host, which no roster lists."""
    network, host = town(relays=4), bytes(32)
    roster, replica = network.gateway.ledger.roster, next(iter(network.relays.values())).ledger
    down, target, *_ = roster.relays()
    replica.chain.book.record = {host: Mock(operator=target.operator, member=True)}.get

    def links(runtime, key, poll):
        ours, theirs = Mock(), Mock(backlog=0)
        ours.send, theirs.send = partial(replica.on_message, theirs), partial(poll.on_message, ours)
        poll.on_open(ours)
        return Mock(failing={})

    monkeypatch.setattr("hearthnet.node.members.RelayLinks", links)
    monkeypatch.setattr(departures, "relays_down", AsyncMock(return_value={down.id}))
    with pytest.raises(SetupError, match="could halt"):
        asyncio.run(_check_expulsion(Expel(host), Mock(ledger=Mock(roster=roster), some_relays=dict)))
