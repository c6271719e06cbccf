"""What each release stored opens whole, and its network goes on. See `record.py` for the data."""

import json
import lzma
import tarfile
from functools import cache, partial, reduce
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from hearthnet.crypto.signing import SigningKey
from hearthnet.gateway.outcome import Completion, Failure
from hearthnet.lab.network import Network
from hearthnet.lab.world import World
from hearthnet.ledger.consensus import recovery
from hearthnet.ledger.consensus.chain import Chain
from hearthnet.ledger.follow import checkpoints, disk
from hearthnet.ledger.follow.archive import STEP
from hearthnet.ledger.follow.committee import BLS
from hearthnet.ledger.follow.history import History
from hearthnet.ledger.records import Genesis, Role, Standing
from hearthnet.ledger.roster import extend_verdict_chain
from hearthnet.ledger.state.transactions import (
    Decree,
    Invite,
    Offer,
    Redeem,
    Restrict,
    SetParameter,
    encode_transaction,
)
from hearthnet.models.request import Message, Request
from hearthnet.node.folder import Folder
from hearthnet.node.state import open_state

HERE = Path(__file__).parent
RELEASES = sorted(path.parent.name for path in HERE.glob("*/moments.xz"))


@cache
def record_of(release, recording="moments"):
    return msgspec.msgpack.decode(lzma.decompress((HERE / release / f"{recording}.xz").read_bytes()))


def moments(closed):
    return [
        (release, name)
        for release in RELEASES
        for name, moment in record_of(release)["moments"].items()
        if ("missing" in moment) == closed
    ]


class Resumed(Network):
    """The recorded network, a minute after it was stopped. Nodes that were away then stay away."""

    def __init__(self, release, name, late=(), recording="moments"):
        record = record_of(release, recording)
        genesis = msgspec.json.decode(record["genesis"], type=Genesis)
        assert genesis.network() == record["network"]
        self.moment = moment = record["moments"][name]
        self.keys = {(key := SigningKey(seed)).id: key for seed in record["seeds"]}
        self._seeds = iter(record["seeds"])
        hosts = {each.id: each.model for each in genesis.founders if each.role is Role.HOST}
        # Hosts serve the models in turn.
        served = dict.fromkeys(hosts[node] for node in self.keys if node in hosts)
        models = {each.name: each for each in genesis.models}
        super().__init__(2, relays=6, hosts=len(hosts), models=tuple(map(models.get, served)))
        self.genesis = genesis
        self.world.run(moment["time"] + 60)
        for node, contents in moment["disks"].items():
            self.machines[node].store.replace(contents)
            if node not in [*moment.get("missing", []), *moment.get("gone", []), *late]:
                self.restart(node)

    @property
    def ledger(self):
        return next(iter(self.relays.values())).ledger

    def ending(self, model="standin"):
        reading = self.ask(Request(model, (Message("user", "still there?"),), 1, 24))
        self.finish(reading)
        return reading.endings[0]

    def _new_key(self):
        return SigningKey(next(self._seeds, None) or self.world.random.randbytes(32))

    def verdicts_at(self, node):
        found, pages = [], []
        while len(found) < node.ledger.roster.verdict_count:
            node.ledger.verdicts(len(found), pages.append)
            assert self.world.run_until(lambda: pages, 15) and pages[0]
            found += pages.pop()
        return found


@pytest.mark.parametrize(("release", "name"), moments(closed=False))
def test_a_network_stopped_at_any_moment_keeps_its_id_verdicts_and_bans(release, name):
    assert_it_goes_on(Resumed(release, name), name)


def assert_it_goes_on(network, name):
    moment = network.moment
    ledgers = [relay.ledger for relay in network.relays.values()]
    # Past the next snapshot and the end of an epoch, which every relay must compute alike.
    target = moment["height"] + 20
    assert network.world.run_until(lambda: {each.height for each in ledgers} == {target}, 90)
    assert len({(each.head, *each.chain.book.dump()) for each in ledgers}) == 1
    count, chain = moment["verdicts"]
    for node in (*network.relays.values(), network.gateway):
        assert reduce(extend_verdict_chain, network.verdicts_at(node)[:count], b"") == chain
    roster, cheat = network.gateway.ledger.roster, next(iter(network.hosts))
    convicted = [cheat] if name == "conviction, finalized by votes" else moment["dropped"]
    assert all(roster.nodes[host].standing is Standing.DROPPED for host in convicted)
    assert isinstance(network.ending(), Completion)


def without_the_relay_that_committed(release, kind="conviction"):
    name = f"{kind}, committed by one"
    moment = record_of(release)["moments"][name]
    (late,) = (node for node, items in moment["disks"].items() if disk.STEPS.key(moment["height"]) in items)
    return Resumed(release, name, [late]), late


@pytest.mark.parametrize("release", RELEASES[3:])
def test_an_upgrade_commits_the_block_that_only_an_absent_relay_has(release):
    """Since 0.4.0 a vote is stored with its block's effects, so any later release can finish that block."""
    network, late = without_the_relay_that_committed(release)
    assert network.world.run_until(network.gateway.ledger.leased, 60)
    count, chain = network.moment["verdicts"]
    assert reduce(extend_verdict_chain, network.verdicts_at(network.gateway)[:count], b"") == chain
    network.restart(late)
    assert network.world.run_until(network.relays[late].ledger.leased, 30)


@pytest.mark.parametrize("empty", range(5))
@pytest.mark.parametrize("kind", ["conviction", "snapshot", "after a snapshot", "end of an epoch"])
@pytest.mark.parametrize("release", RELEASES[3:])
def test_an_upgrade_decides_the_absent_relays_very_block_though_another_has_lost_its_disk(
    release, kind, empty
):
    network, late = without_the_relay_that_committed(release, kind)
    height, loser = network.moment["height"], list(network.relays)[empty]
    theirs = STEP.decode(network.moment["disks"][late][disk.STEPS.key(height)])[0].head
    network.machines[loser].crash()
    network.machines[loser].store.replace({})
    network.restart(loser)
    chains = [relay.ledger.chain for relay in network.relays.values()]
    assert network.world.run_until(lambda: all(chain.head.height >= height for chain in chains), 60)
    assert {chain.archive.head(height) for chain in chains} == {theirs}


@pytest.mark.parametrize("late", [False, True])
def test_backups_from_before_an_upgrade_undo_no_decree_in_silence(late):
    """No verdict or hand-over lies between the backups and the upgrade, as none does with 0.5.0's decrees."""
    old = record_of("0.5.0")["moments"]["snapshot, committed by all"]["disks"]
    network = Resumed("0.5.0", "after a snapshot, committed by all")
    relays, (*others, witness) = list(network.relays), network.hosts
    network.world.run(25)
    for node, machine in network.machines.items():
        machine.crash()
        if node in relays or (late and node != witness):
            machine.store.replace(old[node])
    for node in (*relays, *others):
        network.restart(node)
    if late:
        network.world.run(120)
        assert network.ledger.leased()
        network.restart(witness)
    network.world.run(40)
    assert not any(relay.ledger.leased() for relay in network.relays.values())


@pytest.mark.parametrize("release", RELEASES[:3])
def test_an_upgrade_waits_for_the_one_relay_that_committed_the_last_block(release):
    network, late = without_the_relay_that_committed(release)
    network.world.run(300)
    assert network.ledger.height == network.moment["height"] - 1
    assert "until 6 do" in network.ledger.obstacle()
    network.restart(late)
    nodes = (*network.relays.values(), network.gateway)
    assert network.world.run_until(lambda: all(node.ledger.leased() for node in nodes), 30)
    count, chain = network.moment["verdicts"]
    for node in nodes:
        assert reduce(extend_verdict_chain, network.verdicts_at(node)[:count], b"") == chain


@pytest.mark.parametrize("release", RELEASES)
@pytest.mark.parametrize("name", ["conviction, proposed", "conviction, finalized by votes"])
def test_a_network_whose_power_fails_again_and_again_in_its_first_blocks_keeps_its_verdicts(release, name):
    network = Resumed(release, name)
    for seconds in (0.001, 0.3, 0.7, 1, 1.5, 2, 2.5, 3):
        network.world.run(seconds)
        for node, machine in network.machines.items():
            machine.crash()
            network.restart(node)
    assert network.world.run_until(lambda: network.gateway.ready, 60)
    count, chain = network.moment["verdicts"]
    for node in (*network.relays.values(), network.gateway):
        assert reduce(extend_verdict_chain, network.verdicts_at(node)[:count], b"") == chain
    assert isinstance(network.ending(), Completion)


@pytest.mark.parametrize("release", RELEASES)
def test_hosts_of_every_release_know_of_a_verdict_that_old_copies_of_the_relays_lack(release):
    old = record_of(release)["moments"]["before any snapshot, committed by all"]["disks"]
    copies = {node: items for node, items in old.items() if disk.STEPS.key(1) in items}
    network = Resumed(release, "after a snapshot, committed by all", late=copies)
    for node, items in copies.items():
        network.machines[node].store.replace(items)
        network.restart(node)
    assert len(copies) == 6 and not network.world.run_until(network.ledger.leased, 60)
    assert "have seen later blocks" in (told := network.ledger.obstacle()) or "their disks are old" in told


def test_founders_can_end_an_upgrades_wait_for_a_relay_that_is_gone():
    network, late = without_the_relay_that_committed("0.3.0")
    genesis, ledger, relay = network.genesis, network.ledger, next(iter(network.relays))
    draft = recovery.propose(genesis, ledger.roster, ledger.height, [late], ledger.time + 60_000)
    for founder in genesis.founders:
        draft = recovery.signed(genesis, draft, network.keys[founder.id])
    network.machines[relay].crash()
    recovery.install(genesis, network.machines[relay].store, draft)
    network.restart(relay)
    assert network.world.run_until(network.gateway.ledger.leased, 30)


@pytest.mark.parametrize(("release", "name"), moments(closed=True))
def test_a_closed_network_refuses_until_its_members_return(release, name):
    network = Resumed(release, name)
    # 0.1.0 knew no closing, so the outage is news, which takes up to 30 s.
    network.world.run(30 if release == "0.1.0" else 0)
    for _ in range(12):
        assert isinstance(network.ending(), Failure)
        network.world.run(5)
    ran = network.ledger.height > network.moment["height"] + 20
    assert ran or "Start the hosts." in network.ledger.obstacle()
    for host in network.moment["missing"]:
        network.restart(host)
    network.world.run(15)
    assert isinstance(network.ending(), Completion)
    assert network.world.run_until(lambda: network.ledger.height > network.moment["height"] + 20, 45)
    fallen = [host.id for host in network.ledger.roster.hosts() if host.standing is not Standing.VERIFIED]
    assert set(fallen) <= set(network.moment["dropped"])


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0"])
def test_no_founder_keeps_enough_invitations_to_take_a_jury(release):
    network = Resumed(release, "end of an epoch, committed by all")
    network.world.run(15)
    roster = network.ledger.roster
    quotas = {roster.nodes[each.id].quota for each in network.genesis.founders if each.id in roster.nodes}
    assert network.genesis.parameters.founder_quota == 64 and 0 < max(quotas) <= 7


@pytest.mark.parametrize("release", RELEASES[1:])
def test_votes_that_were_cast_under_the_release_still_count(release):
    network = Resumed(release, "a vote is open")
    network.world.run(15)
    others = [each.id for each in network.genesis.founders if each.id not in network.moment["voters"]]
    # Eleven of the twenty founders carry a decree, and three have voted.
    for voter in [each for each in others if each not in network.moment["dropped"]][:8]:
        assert not network.ledger.roster.invited_only
        vote = Decree(network.ledger.time, Restrict(True))
        network.ledger.submit(encode_transaction(network.genesis.network(), network.keys[voter], vote))
        network.world.run(5)
    assert network.ledger.roster.invited_only


@pytest.mark.parametrize("release", RELEASES)
def test_a_resumed_network_votes_on_a_parameter_and_takes_both_kinds_of_invitation(release):
    network = Resumed(release, "end of an epoch, committed by all")
    network.world.run(15)
    sign, time = partial(encode_transaction, network.genesis.network()), network.ledger.time
    for founder in network.genesis.founders:
        network.ledger.submit(sign(network.keys[founder.id], Decree(time, SetParameter("entry_rate", 77.0))))
    member, link = network.keys[next(iter(network.relays))], SigningKey(bytes(32))
    offer = sign(member, Offer(link.id, time, time + 60_000, 0))
    by_card, by_link = network.join(), network.join()
    for host, invitation in (
        (by_card, sign(member, Invite(by_card))),
        (by_link, sign(link, Redeem(by_link, offer))),
    ):
        network.machines[host].crash()
        network.applications[host] = replace(network.applications[host], invitation=invitation)
        network.restart(host)
    network.world.run(30)
    roster = network.gateway.ledger.roster
    assert roster.nodes[by_card].member and roster.nodes[by_link].member
    assert roster.parameter("entry_rate", epochs_ahead=1) == 77


@pytest.mark.parametrize("release", RELEASES)
def test_a_newcomer_follows_the_releases_hand_overs_from_the_genesis(release):
    network = Resumed(release, "end of an epoch, committed by all" if release == "0.1.0" else "recovered")
    gateway = next(iter(network.gateways))
    network.machines[gateway].crash()
    network.machines[gateway].store.replace({})
    network.restart(gateway)
    assert network.world.run_until(network.gateway.ledger.leased, 60)
    assert network.gateway.ledger.height > network.moment["height"]


@pytest.mark.parametrize("release", RELEASES)
def test_an_operator_that_the_release_convicted_stays_out(release):
    network = Resumed(release, "end of an epoch, committed by all")
    moment = network.moment
    network.world.run(15)
    again, stranger = network.join(operator_of=moment["dropped"][0]), network.join()
    network.world.run(30)
    nodes = network.ledger.roster.nodes
    assert (nodes[again].standing, nodes[stranger].standing) == (Standing.DROPPED, Standing.VERIFIED)


@pytest.mark.real
@pytest.mark.parametrize("release", RELEASES)
@pytest.mark.parametrize("name", ["relay-0", "host-1", "gateway-0"])
def test_a_folder_keeps_its_settings_identity_and_verdicts(name, release, tmp_path):
    with tarfile.open(HERE / release / "folders.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    expected, folder = json.loads((tmp_path / "expected.json").read_text()), Folder(tmp_path / name)
    assert folder.config.http.startswith("127.0.0.1:")
    assert (folder.genesis.network().hex(), folder.key.id.hex()) == (
        expected["network"],
        expected["ids"][name],
    )
    runtime = World(1).machine("10.0.0.1")
    with open_state(folder, runtime) as store:
        genesis = folder.genesis
        roster = (
            Chain(genesis, store, BLS).roster if name == "relay-0" else checkpoints.load(genesis, store)[1]
        )
        assert {node.hex() for node in roster.nodes} > {expected["ids"]["relay-0"], expected["ids"]["host-1"]}
        if name == "relay-0":
            pages = []
            History(runtime, store, roster, lambda request: None, lambda: True).read(0, pages.append)
            assert runtime.world.run_until(lambda: pages, 1)
            found = [[each.seq, each.host.hex(), each.standing.name.lower()] for each in pages[0]]
            assert (
                "dropped" in [each[2] for each in found]
                and found == expected["verdicts"][: roster.verdict_count]
            )
