"""What one entry sees does not depend on the host, and no relay can steer the lot for middles."""

from collections import Counter
from functools import cache
from random import Random

import pytest
from msgspec.structs import replace

from hearthnet.ledger.records import Node, Role
from hearthnet.ledger.roster import Rehoused
from hearthnet.models.engine import Busy
from hearthnet.overlay.client.attempt import End
from hearthnet.overlay.client.health import MAX_SCORE, Outcome
from hearthnet.overlay.client.routes import add_doors
from hearthnet.overlay.wire import cells
from hearthnet.overlay.wire.cells import Crowding, Fault
from tests.overlay.rig import Trial, entries, host_of, peek, request, town, under_way, watch_shares
from tests.overlay.test_choice import club


def middle_of(opening):
    return cells.split(opening)[2][1 : cells.ONION_AT]


def watch_openings(network):
    """The entry's address and the cell, for each share from now on."""
    seen = []
    network.world.tap = lambda machine, link, cell: cell[:2] == cells.OPEN and seen.append((machine.ip, cell))
    return seen


def entries_view(network, trial):
    """Each cell that an entry sends or gets: its time, ends, kind, size and what is in the clear."""
    ours, seen = {network.machines[each.key.id].ip for each in entries(network)}, []
    clear = {cells.OPEN: cells.ONION_AT, cells.FAIL: 1}

    def tap(machine, link, cell):
        kind, body = cell[:2], cell[cells.HEAD_BYTES :]
        of_path = kind[0] == cells.OPEN[0] and kind not in (cells.ECHO, cells.ECHOED)
        if of_path and ours & {machine.ip, link.address}:
            time = round(network.world.time, 6)
            seen.append((time, link.address, machine.ip, kind, len(body), body[: clear.get(kind, 0)]))

    network.world.tap = tap
    trial().finish()
    return sorted(seen)


@pytest.mark.parametrize(("words", "tokens"), [(1, 1), (1000, 1), (1, 100)])
def test_what_the_entries_see_does_not_depend_on_the_host(words, tokens):
    """One world is replayed for each host. Its relays are equally far apart, and its hosts equally fast."""

    def view(index):
        network = town(relays=24, shared_operators=True)
        hosts = list(
            filter(network.gateway.client.exposure().may_read, network.gateway.ledger.roster.hosts())
        )
        network.machines[hosts[index].id].skew = 0.03 * index
        asked = request("word " * words, max_tokens=tokens)
        return entries_view(network, lambda: Trial(network, asked, hosts[index]).completes())

    first, *others = map(view, range(4))
    assert {cells.OPEN, cells.PASS, cells.LAST} <= {cell[3] for cell in first}
    assert others == [first] * 3


@pytest.mark.parametrize("relays", [3, 4, 5, 8, 14])
def test_a_hosts_doors_and_its_operators_relay_are_middles_as_often_as_any(relays):
    network = club(relays + 2, relays)
    client, roster = network.gateway.client, network.gateway.ledger.roster
    others = [relay for relay in roster.relays() if not client.entries.keeps(relay)]
    host = next(each for each in roster.hosts() if each.operator == others[0].operator)
    openings = watch_openings(network)
    for _ in range(150):
        Trial(network, host=host).completes()
    drawn = Counter(middle_of(cell) for _, cell in openings)
    assert drawn == {relay.id: pytest.approx(drawn.total() / len(others), rel=0.4) for relay in others}
    assert {peek(network, cell).door for _, cell in openings}.isdisjoint(
        each.key.id for each in entries(network)
    )
    assert client.entries.hides_hosts() == (relays >= 5)


def test_hosts_with_too_few_doors_are_not_hidden():
    network = town(relays=12)
    roster = network.gateway.ledger.roster
    roster.parameters = replace(roster.parameters, doors=4)
    assert not network.gateway.client.entries.hides_hosts()


def test_an_entry_cannot_tell_why_a_host_was_not_reached():
    def full(*given):
        raise Busy(5.0)

    def view(fault):
        network = town(relays=24)
        network.hosts[host_of(network).id].engine.generate = full
        for relay in network.relays.values() if fault else ():
            relay._deliver = lambda *cell: fault
        seen = entries_view(network, lambda: Trial(network, tolerates=Crowding.NONE))
        return {cell[3:] for cell in seen if cell[2] == network.gateway.runtime.ip}

    (declined,) = view(None)
    assert view(Fault.NO_HOST) == view(Fault.HOST_BUSY) == {declined}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="everyone must learn which hosts are gone")
def test_the_ledger_does_not_tell_an_entry_whose_answer_broke_off():
    network = town(relays=12)
    trial, roster = under_way(network), entries(network)[0].ledger.roster
    network.machines[trial.host.id].crash()
    network.world.run_until(lambda: any(host.called for host in roster.hosts()), 12)
    assert [host.id for host in roster.hosts() if host.called] != [trial.host.id]


def test_an_entry_is_no_door_though_every_other_door_fails():
    network = town()
    roster, host, ours = network.gateway.ledger.roster, host_of(network), [e.key.id for e in entries(network)]
    others = [door for door in roster.doors(host) if door.id not in ours][:2]
    roster.apply(
        [Rehoused(host.number, tuple(door.number for door in [*others, *map(roster.nodes.get, ours)]))]
    )
    for door in others:
        network.relays[door.id]._deliver = lambda *cell: None
        network.gateway.client.health.report(door.id, Outcome.FAILURE)
    shares = watch_shares(network)
    assert {Trial(network).finish() for _ in range(3)} == {End.STALLED}
    assert {door for _, door, _ in shares} == {door.id for door in others}


def test_an_entry_that_is_not_in_use_is_no_door_while_others_may_work():
    network = town()
    roster, host, kept = network.gateway.ledger.roster, host_of(network), network.gateway.client.entries.kept
    others = [door.number for door in roster.doors(host) if door.id not in kept][:3]
    roster.apply([Rehoused(host.number, (*others, roster.nodes[kept[-1]].number))])
    for relay in network.relays.values():
        relay._deliver = lambda *cell: None
    shares = watch_shares(network)
    Trial(network).finish()
    assert len(shares) == 5 and kept[-1] not in {door for _, door, _ in shares}


def test_an_entry_that_carried_an_earlier_try_of_the_prompt_is_no_door():
    network = town()
    client, roster, host = network.gateway.client, network.gateway.ledger.roster, host_of(network)
    former, exposure = entries(network)[0].key.id, client.exposure()
    Trial(network, host=host_of(network, 1), exposure=exposure).completes()
    client.entries.failed(former, MAX_SCORE)
    network.world.run(2)
    other = next(door for door in roster.doors(host) if door.id not in client.entries.kept)
    roster.apply([Rehoused(host.number, (other.number, roster.nodes[former].number))])
    network.relays[other.id]._deliver = lambda *cell: None
    shares = watch_shares(network)
    Trial(network, exposure=exposure).finish()
    assert {door for _, door, _ in shares} == {other.id}


@pytest.mark.parametrize("seed", range(1, 11))
def test_among_four_relays_a_second_round_gets_round_a_hosts_only_free_door(seed):
    """That door is also the other path's middle, so its silence stops both."""
    network = club(6, 4, seed)
    roster = network.gateway.ledger.roster
    owned, dead = (relay for relay in roster.relays() if not network.gateway.client.entries.keeps(relay))
    network.machines[dead.id].pause()
    for suspect in (dead.id, entries(network)[0].key.id):  # As after an earlier path through both.
        network.gateway.client.health.report(suspect, Outcome.AWAY, 0.5)
    Trial(network, host=next(host for host in roster.hosts() if host.operator == owned.operator)).completes()


@pytest.mark.xfail(strict=True, raises=AssertionError)
def test_among_four_relays_no_entry_is_a_door():
    network = club(6, 4, 1)
    roster = network.gateway.ledger.roster
    owned, dead = (relay for relay in roster.relays() if not network.gateway.client.entries.keeps(relay))
    ours = {entry.key.id for entry in entries(network)}
    network.machines[dead.id].pause()
    shares = watch_shares(network)
    Trial(network, host=next(host for host in roster.hosts() if host.operator == owned.operator)).finish()
    assert not ours & {door for _, door, _ in shares}


def colluding(network):
    """A sixth of the relays that can be middles."""
    return [relay for relay in network.relays if relay not in network.gateway.client.entries.kept][::6]


@pytest.mark.parametrize("fault", [None, Fault.NO_RELAY])
def test_an_entry_that_passes_only_its_friends_shares_gets_them_no_more_often(fault):
    network = town(relays=30)
    friends, liar = colluding(network), entries(network)[0]
    enter = liar._enter
    liar._enter = lambda link, name, body: enter(link, name, body) if body[1:33] in friends else fault
    openings = watch_openings(network)
    for _ in range(150):
        Trial(network).completes()
    assert sum(middle_of(cell) in friends for _, cell in openings) < 0.22 * len(openings)


@pytest.mark.parametrize(("liars", "most"), [(1, 0.22), (2, 0.35)])
def test_entries_that_call_every_honest_relay_slow_leave_most_of_them_in_the_lot(liars, most):
    network = town(relays=30)
    friends, roster = colluding(network), network.gateway.ledger.roster
    slander = cells.avoid([relay.number for relay in roster.relays() if relay.id not in friends])
    for liar in entries(network)[:liars]:
        liar._survey.tell = cache(lambda link: link.send(slander))
    openings = watch_openings(network)
    for _ in range(150):
        Trial(network).completes()
    assert sum(middle_of(cell) in friends for _, cell in openings) < most * len(openings)


@pytest.mark.parametrize(("death", "seconds"), [("crash", 3), ("pause", 75)])
def test_a_gateways_first_query_avoids_the_relays_that_its_entries_find_dead(death, seconds):
    network = town()
    spared = {*network.gateway.client.entries.kept, *network.gateway.ledger.roster.epoch.votes()}
    dead = [relay for relay in network.relays if relay not in spared][:6]
    for relay in dead:
        getattr(network.machines[relay], death)()
    network.world.run(seconds)
    network.restart(next(iter(network.gateways)))
    assert network.world.run_until(lambda: network.gateway.ready, 20)
    openings = watch_openings(network)
    for trial in [Trial(network) for _ in range(20)]:
        trial.finish()
    assert len(openings) >= 60 and not any(middle_of(cell) in dead for _, cell in openings)


@pytest.mark.parametrize(
    ("step", "blamed"), [("_enter", {"entry"}), ("_pass", {"entry"}), ("_deliver", {"door"})]
)
def test_a_fault_is_held_against_the_end_of_the_path_that_could_have_caused_it(step, blamed):
    network = town()
    trial = Trial(network)
    route = trial.attempt._exchange._paths.live[0].route
    liar = route[("_enter", "_pass", "_deliver").index(step)]
    setattr(network.relays[liar.id], step, lambda *cell: Fault.NO_HOST)
    trial.completes()
    score = network.gateway.client.health.score
    assert {place for place, relay in route._asdict().items() if score(relay.id)} == blamed


def test_paths_share_an_operator_only_if_too_few_doors_are_left():
    lot, apart = Random(3), 0
    relays = [Node(bytes([n]) * 32, n, Role.RELAY, bytes([n % 9]), True) for n in range(12)]
    for _ in range(2000):
        picked = lot.sample(relays[:9], 6)
        starts, ours = list(zip(picked[:3], picked[3:], strict=True)), {each.operator for each in picked[:3]}
        doors = lot.sample(relays, 5)
        routes = add_doors(starts, doors, set(), lambda route: (lot.randrange(9),))
        assert [route[:2] for route in routes] == starts
        operators = [each for route in routes for each in {relay.operator for relay in route}]
        enough = len({door.operator for door in doors} - ours) >= 3
        assert (len(set(operators)) == len(operators)) == enough
        apart += enough
    assert 500 < apart < 1900


@pytest.mark.parametrize(("then", "now"), [(3, 30), (90, 30)])
def test_entries_are_believed_about_a_third_of_the_relays_that_are_listed_now(then, now, monkeypatch):
    """A list comes with a link's first echo, when a new gateway knows only the founding relays."""
    network = town(relays=now)
    client, roster = network.gateway.client, network.gateway.ledger.roster
    with monkeypatch.context() as earlier:
        earlier.setattr(roster, "relay_numbers", range(then))
        for _, link in client.entries.usable():
            client.on_message(link, cells.avoid([relay.number for relay in roster.numbered.values()][:now]))
    assert sum(map(client.is_slow, roster.numbered.values())) == now // 3
