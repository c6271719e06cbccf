"""Upgrades by vote: when the ledger switches, and that whole simulated networks go on after it."""

import math
from functools import partial

import pytest
from msgspec.structs import replace

from hearthnet.gateway.outcome import Completion
from hearthnet.lab.network import Network
from hearthnet.ledger import readiness, seating
from hearthnet.ledger.consensus.member import Member
from hearthnet.ledger.consensus.replica import Replica
from hearthnet.ledger.follow import disk
from hearthnet.ledger.follow.tracker import Tracker
from hearthnet.ledger.records import Parameters, Standing, quorum_of
from hearthnet.ledger.refusals import refusal
from hearthnet.ledger.roster import Upgrade
from hearthnet.ledger.state.switch import PREPARED_GAP_MS
from hearthnet.ledger.state.transactions import Decree, Prepared, UpgradeTo, encode_transaction
from tests.gateway.rig import cheat, convict, request, right_answer, town
from tests.ledger.book_rig import MODEL, Rig, key, names

LATER, LATEST = "99.0.0", "99.1.0"


def voted(relays=10, hosts=12, **parameters):
    rig = Rig(relays, hosts, **parameters)
    rig.next_epoch()
    rig.decree(UpgradeTo(LATER))
    assert rig.follower.upgrade == Upgrade(voted=LATER)
    return rig


def prepare(rig, nodes, release=LATER):
    rig.block(seconds=PREPARED_GAP_MS / 1000)
    rig.block(*(rig.signed(name, Prepared(rig.time, release)) for name in nodes))


def seated(rig):
    return {rig.name_of[seat.id] for seat in rig.roster.epoch.committee}


@pytest.mark.parametrize("short", ["r", "h"])
def test_it_switches_at_an_epochs_end_once_enough_relays_and_members_are_ready(short):
    rig = voted()
    needed = readiness.needed(rig.roster)
    ready = names("r", needed.relays) + names("h", needed.members)
    prepare(rig, (name for name in ready if name != f"{short}0"))
    rig.next_epoch()
    prepare(rig, [f"{short}0"])
    assert rig.follower.upgrade == Upgrade(voted=LATER)
    rig.present = ready
    rig.next_epoch()
    assert rig.follower.upgrade == Upgrade(running=LATER)
    assert {rig.name_of[node.id] for node in rig.roster.nodes.values() if node.sealing_key} == set(ready)
    assert seated(rig) == set(names("r", needed.relays))
    assert not refusal(rig.roster, MODEL.name)


@pytest.mark.parametrize(
    ("relays", "hosts"), [(5, 5), (6, 6), (7, 7), (13, 13), (20, 20), (40, 47), (300, 100)]
)
def test_colluders_who_withhold_block_nothing_and_those_who_feign_halt_nothing(relays, hosts):
    rig = voted(relays, hosts)
    needed = readiness.needed(rig.roster)
    colluders = {*names("r", max(1, 15 * relays // 100)), *names("h", 15 * hosts // 100)}
    assert needed.relays <= len(set(names("r", relays)) - colluders)
    assert needed.members <= len(set(names("h", hosts)) - colluders)
    prepare(rig, ready := names("r", needed.relays) + names("h", needed.members))
    rig.present = [name for name in ready if name not in colluders]
    for _ in range(3):
        rig.next_epoch()
        assert rig.roster.upgrade.running == LATER
        assert len(seated(rig).intersection(rig.present)) >= quorum_of(len(seated(rig)))
    assert not refusal(rig.roster, MODEL.name)


@pytest.mark.parametrize("relays", [*range(7, 400, 13), 1000, 3000])
def test_the_honest_relays_make_a_safe_list_at_any_size(relays):
    colluders = seating.colluders_among(relays)
    safe = seating.shortest_list(seating.safe_size(Parameters().committee_seats, colluders), colluders)
    assert max(safe, math.ceil(3 * relays / 4)) <= relays - 15 * relays // 100


def test_a_relay_that_has_stopped_since_it_gave_its_word_does_not_count():
    rig = voted()
    rig.present.remove("r0")
    rig.next_epoch()
    prepare(rig, names("r", readiness.needed(rig.roster).relays) + names("h", 12))
    rig.next_epoch()
    assert not rig.roster.upgrade.running


@pytest.mark.parametrize("instead", ["", LATEST])
def test_founders_can_call_off_or_replace_an_upgrade_and_no_word_carries_over(instead):
    rig = voted()
    prepare(rig, rig.present)
    rig.decree(UpgradeTo(instead))
    rig.next_epoch(2)
    assert rig.follower.upgrade == Upgrade(voted=instead)


@pytest.mark.parametrize("stale", ["", "99.2.0"])
@pytest.mark.parametrize("switches", [False, True])
def test_votes_against_one_release_do_not_count_against_the_next(stale, switches):
    rig = voted()
    *early, last = rig.present[: rig.roster.founders.threshold]
    rig.block(*(rig.signed(name, Decree(rig.time, UpgradeTo(stale))) for name in early))
    if switches:
        prepare(rig, rig.present)
        rig.next_epoch()
        assert not any(rig.follower.ayes.values())
    rig.decree(UpgradeTo(LATEST))
    rig.block()
    assert rig.block(rig.signed(last, Decree(rig.time, UpgradeTo(stale)))).used
    assert rig.follower.upgrade.voted == LATEST


def test_a_node_can_take_its_word_back_but_not_often():
    rig = voted()
    prepare(rig, ["r0"])
    assert not rig.block(rig.signed("r0", Prepared(rig.time, ""))).used
    prepare(rig, ["r0"], LATEST)
    assert rig.node("r0").prepared == LATER
    prepare(rig, ["r0"], "")
    assert rig.node("r0").prepared == ""


@pytest.mark.parametrize("release", ["", "98.9.9", LATER, "100", "099.1.0", "/bin/sh", "99.1.0\n"])
def test_after_the_switch_no_vote_goes_back_or_names_anything_but_a_release(release):
    rig = voted()
    prepare(rig, rig.present)
    rig.next_epoch()
    assert not rig.decree(UpgradeTo(release)).used
    assert rig.decree(UpgradeTo(LATEST)).used
    assert rig.roster.upgrade == Upgrade(LATER, LATEST)


def test_a_late_relay_is_listed_and_seated_again():
    rig = voted()
    rig.present.remove("r9")
    prepare(rig, rig.present)
    rig.next_epoch()
    assert not rig.listed("r9")
    rig.block(rig.joining("r9"))
    rig.present.append("r9")
    rig.next_epoch(3)
    assert key("r9").id in rig.roster.epoch.votes()


def vote(network: Network, ready):
    """Only these say that they are ready. It returns the first relay's ledger."""
    ledger = next(iter(network.relays.values())).ledger

    def say(nodes, body):
        for node in nodes:
            ledger.submit(encode_transaction(ledger.roster.network, network.keys[node], body))

    say(network.applications, Decree(ledger.time, UpgradeTo(LATER)))
    assert network.world.run_until(lambda: ledger.roster.upgrade.voted, 30)
    say(ready, Prepared(ledger.time, LATER))
    return ledger


def switched(network: Network, ready, of=all):
    """Run until all relays, or any, have the switching block."""
    ledger = vote(network, ready)
    assert network.world.run_until(lambda: of(it.ledger.superseded for it in network.relays.values()), 90)
    return ledger.head


def take_over(network: Network, nodes, monkeypatch):
    """As `node.process` does. All others stop for good."""
    told = {node: relay.ledger.continuity() for node, relay in network.relays.items()}
    for machine in network.machines.values():
        machine.crash()
    network.world.run(2)
    monkeypatch.setattr(Tracker, "release", LATER)
    for node in nodes:
        network.restart(node)
        if continuity := told.get(node):
            network.relays[node].ledger.carry_on(continuity)


def test_the_old_release_votes_on_no_block_after_the_switch_and_its_leases_end():
    network = town(relays=7, epoch_seconds=30)
    head = switched(network, network.applications)
    network.world.run(25)
    assert head.successor and head.past.decreed == head.height
    for node in (*network.relays.values(), *network.hosts.values(), network.gateway):
        assert node.ledger.head == head and not node.ledger.leased()
    assert not any(relay.ledger.member for relay in network.relays.values())


@pytest.mark.parametrize("seed", [1, 2])
def test_it_serves_again_with_its_verdicts_though_a_seat_in_four_feigned(seed, monkeypatch):
    """Of thirteen relays three are late. Three more feign, so a roll call could not pass."""
    network = town(seed, relays=13, hosts=12, builds=[cheat("swap")], epoch_seconds=30)
    relays, (swapper, *hosts) = list(network.relays), network.hosts
    convict(network, swapper)
    switched(network, relays[:10] + hosts[:10])
    chain = network.relays[relays[0]].ledger.roster.verdict_chain
    network.world.run(12)
    take_over(network, [*relays[:7], *hosts[:9], *network.gateways], monkeypatch)
    assert network.world.run_until(lambda: network.gateway.ready, 30)
    network.world.run(60)
    network.finish(reading := network.ask(request()))
    assert isinstance(reading.endings[0], Completion) and reading.text == right_answer(reading.request)
    roster = network.gateway.ledger.roster
    assert roster.verdict_chain == chain and roster.nodes[swapper].standing is Standing.DROPPED


@pytest.mark.parametrize("seed", range(3))
def test_no_one_is_banned_for_being_killed_in_the_switch_or_slow_to_load(seed, monkeypatch):
    """Two relays die as the block spreads. Two hosts take two minutes, while every answer is audited."""
    network = town(seed, relays=10, hosts=12, epoch_seconds=30, audit_rate=1.0)
    world, slow = network.world, list(network.hosts)[:2]
    switched(network, network.applications, of=any)
    for relay in (killed := world.random.sample(list(network.relays), 2)):
        network.machines[relay].crash()
        del network.relays[relay]
    world.run(12)
    take_over(network, [node for node in network.machines if node not in slow], monkeypatch)
    assert world.run_until(lambda: network.gateway.ready, 30)
    readings = []
    for second in range(0, 160, 4):
        readings.append(network.ask(request(seed=second, max_tokens=20)))
        world.run(4)
        for host in slow if second == 120 else ():
            network.restart(host)
    network.finish(*readings)
    assert all(
        isinstance(it.endings[0], Completion) and it.text == right_answer(it.request) for it in readings
    )
    assert not network.gateway.ledger.roster.verdict_count
    assert all(network.relays[relay].ready for relay in killed) and all(
        network.hosts[it].ready for it in slow
    )


def test_a_seat_that_is_behind_its_word_carries_nothing_on(monkeypatch):
    network = town(relays=4, epoch_seconds=30)
    head, relay = switched(network, network.applications), next(iter(network.relays))
    monkeypatch.setattr(Replica, "continuity", lambda self: (head.height + 1, network.world.time))
    take_over(network, [relay], monkeypatch)
    assert network.relays[relay].ledger.voter.state.rejoining


def late_in_an_epoch(seed=1, relays=7, late=1):
    """All but the last relays are ready, and all have renewed. The epoch ends in 18 s."""
    network = town(seed, relays=relays, epoch_seconds=40)
    ids = list(network.relays)
    ledger = vote(network, [*ids[:-late], *network.hosts])
    assert network.world.run_until(lambda: ledger.time >= ledger.roster.epoch.start + 22_000, 40)
    return network, ledger, ids


@pytest.mark.parametrize(("fault", "relays", "late", "dead"), [("crash", 7, 1, 2), ("pause", 10, 2, 3)])
def test_a_switch_waits_while_it_would_leave_no_quorum(fault, relays, late, dead):
    network, ledger, ids = late_in_an_epoch(relays=relays, late=late)
    world, epoch, gone = network.world, ledger.roster.epoch.number, ids[1 : 1 + dead]
    for relay in gone:
        getattr(network.machines[relay], fault)()
    world.run(30)
    assert ledger.roster.epoch.number > epoch and ledger.leased() and not ledger.superseded
    assert all(map(ledger.roster.is_relay, ids))
    for relay in gone:
        network.restart(relay)
    assert world.run_until(lambda: ledger.superseded, 90)


def test_a_switch_goes_ahead_without_a_seat_that_it_can_spare():
    network, ledger, ids = late_in_an_epoch()
    network.machines[ids[1]].crash()
    assert network.world.run_until(lambda: ledger.superseded, 25)


@pytest.mark.parametrize("dead", [0, 2])
def test_no_leader_can_bring_on_or_put_off_a_switch_against_what_the_seats_hear(dead, monkeypatch):
    """The first to propose the epoch's last block leaves out the dead, or names one of the living."""
    network, ledger, ids = late_in_an_epoch()
    fresh_block, lies = Member._fresh_block, []

    def lie(member):
        honest = fresh_block(member)
        if lies or honest.head.time < ledger.roster.epoch.start + 40_000:
            return honest
        body = replace(honest.body, gone=() if dead else (ids[1],))
        lies.append(member._chain.build(honest.head.date, body).block)
        return lies[0]

    monkeypatch.setattr(Member, "_fresh_block", lie)
    for relay in ids[1 : 1 + dead]:
        network.machines[relay].crash()
    network.world.run(28)
    assert lies and ledger.leased() and ledger.superseded == (not dead)


def test_no_node_learns_of_a_switch_that_a_power_cut_could_take_from_every_relay():
    """It would note the release, and could then neither vote nor testify with those that had not."""
    network, _, _ = late_in_an_epoch()
    stores, told = [network.machines[relay].store for relay in network.relays], {}

    def note(name, ledger, _):
        if ledger.superseded:
            key, own = disk.STEPS.key(ledger.height), [network.machines[name].store]
            told.setdefault(name, any(key in it.synced for it in (own if name in network.relays else stores)))

    for store in stores:
        store.sync_seconds = 0.3
    for name, node in (nodes := network.relays | network.hosts | network.gateways).items():
        node.ledger.watch(partial(note, name, node.ledger))
    assert network.world.run_until(lambda: network.gateway.ledger.hurry() or len(told) == len(nodes), 40)
    assert all(told.values())


def test_a_relay_that_catches_up_across_a_switch_tells_its_forwarder_of_every_block(monkeypatch):
    """The forwarder has a roster of its own, by which it knows that the switch has unlisted it."""
    network = town(relays=7, epoch_seconds=30)
    *relays, absent = network.relays
    network.machines[absent].crash()
    del network.relays[absent]
    switched(network, ready := [*relays, *network.hosts])
    take_over(network, ready, monkeypatch)
    network.world.run(20)
    network.restart(absent)
    ledger, told = network.relays[absent].ledger, []
    ledger.watch(lambda changes: told.extend(changes or ()))
    assert network.world.run_until(ledger.leased, 30)
    assert told.count(Upgrade(running=LATER)) == 1


@pytest.mark.parametrize("seed", range(1, 4))
@pytest.mark.parametrize(("relays", "dead", "cut"), [(7, 0, 2), (5, 1, 1)])
def test_seats_that_disagree_on_who_works_still_end_the_epoch(seed, relays, dead, cut):
    """Some relays can't reach some others, which the ledger outlasts."""
    network, _, ids = late_in_an_epoch(seed, relays)
    machines, ledger = [network.machines[relay] for relay in ids], network.relays[ids[-1]].ledger
    epoch = ledger.roster.epoch.number
    network.world.partition(machines[:cut], machines[cut : 2 * cut])
    for machine in machines[3 : 3 + dead]:
        machine.crash()
    assert network.world.run_until(lambda: ledger.roster.epoch.number > epoch, 45)
