"""Private networks, on whole nodes in the simulated world."""

from collections import defaultdict
from itertools import count

import pytest
from msgspec.structs import replace

from hearthnet.audit.messages import PING
from hearthnet.crypto.sealing import seal
from hearthnet.crypto.signing import SigningKey
from hearthnet.gateway import refusals
from hearthnet.gateway.outcome import Options
from hearthnet.lab import operators
from hearthnet.lab.network import Network
from hearthnet.ledger.consensus import recovery
from hearthnet.ledger.follow import rest
from hearthnet.ledger.jury import jury
from hearthnet.ledger.records import Standing
from hearthnet.ledger.state.founding import found
from hearthnet.ledger.state.transactions import (
    AddKey,
    Decree,
    Expel,
    Finding,
    Invite,
    Opinion,
    Privacy,
    Restrict,
    encode_transaction,
)
from hearthnet.net.link import SecureLink
from hearthnet.net.wire import SECRET, encode
from hearthnet.overlay.client.core import Unanswered
from hearthnet.overlay.custody import Custody
from hearthnet.overlay.keyring import Keyring, proof
from hearthnet.overlay.wire import cells, onion
from hearthnet.overlay.wire.messages import Fetch
from hearthnet.overlay.wire.shares import Package
from tests.gateway.rig import cheat, completed, convict, failed, request, tool_request, town, under_way

MINUTE = 60


def ledger_of(network):
    return [*network.relays.values()][-1].ledger


def carry(network, order, done):
    ledger = ledger_of(network)
    for key in (network.keys[founder.id] for founder in network.genesis.founders):
        ledger.submit(encode_transaction(ledger.roster.network, key, Decree(ledger.time, order)))
    return network.world.run_until(lambda: done(ledger.roster), 15)


def make_private(network):
    since = ledger_of(network).roster.gate.since
    assert carry(network, Privacy(True, since), lambda roster: roster.gate.since != since)


def keyring_of(node):
    return node.client.keyring if hasattr(node, "client") else node.keyring


def members(network):
    return [*network.relays.values(), *network.hosts.values()]


def share(network, gateway=None):
    """Give a gateway the secret, as a member's link does."""
    sharer = [*network.relays.values()][-1].keyring
    assert network.world.run_until(lambda: sharer.secret, 30)
    secret = sharer.secret
    keyring_of(gateway or network.gateway).keep_in(lambda: {secret.id: secret}, print)
    return secret


def private_town(**options):
    network = town(**options)
    make_private(network)
    secret = share(network)
    network.world.run(MINUTE)
    return network, secret


def ignore_the_gate(monkeypatch, gateway):
    """As a stranger's own program would."""
    honest, keyring = Keyring.shut_out.fget, gateway.client.keyring
    monkeypatch.setattr(Keyring, "shut_out", property(lambda self: self is not keyring and honest(self)))


def record_sends(monkeypatch):
    sent, send = [], SecureLink.send
    monkeypatch.setattr(SecureLink, "send", lambda *given: (sent.append(given), send(*given)))
    return sent


def entered(network):
    return sum(relay.counters()["entry_shares_total"] for relay in network.relays.values())


def send_to_rest(network, host, how):
    if how != "silently":
        host.leave()
        network.world.run(5)
    host.rest(True)
    if how == "long ago":
        assert network.world.run_until(lambda: host.key.id not in ledger_of(network).roster.nodes, 600)


def stall(relay):
    """Its ledger hears nothing more, as when that process hangs. It goes on carrying."""
    relay.ledger.on_message = lambda link, message: None


def sealed_shares(host, payload):
    """Both shares of a request, as a door hands them over."""
    random = host.runtime.random
    package, tag = Package(payload, random(32)), random(16)
    shares = (onion.Share(tag, index, random(16), b"", 0, package.share(index)) for index in (0, 1))
    return [seal(host.keys.public, onion._FOR_HOST, encode(each)) for each in shares]


class Caller:
    """A link to a relay, with all that comes back on it."""

    def __init__(self, network, relay, key=None):
        self.heard, self.closed = [], False
        machine = network.world.machine(f"10.9.0.{len(network.world.machines)}")
        self.link = machine.dial(relay.address, relay.key.id, key, self)
        network.world.run(1)

    def on_open(self, link):
        pass

    def on_message(self, link, message):
        self.heard.append(message)

    def on_close(self, link):
        self.closed = True


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_each_vote_shuts_out_earlier_links_within_a_minute_and_a_new_one_lets_the_same_gateway_in(seed):
    network = town(seed)
    for turn in range(2):
        completed(network, network.ask(request(seed=turn)))
        make_private(network)
        assert network.world.run_until(lambda: not network.gateway.ready, MINUTE / 2)
        refusal = failed(network, reading := network.ask(request()))
        assert refusal is refusals.SHUT_OUT and "new link" in refusal.message
        assert reading.ended - reading.asked < 1
        share(network)
        network.world.run(MINUTE)
    completed(network, network.ask(tool_request()))
    assert ledger_of(network).roster.invited_only


def test_a_public_vote_lets_everyone_in_and_only_then_can_uninvited_hosts_be_taken():
    network = town()
    make_private(network)
    assert not carry(network, Restrict(False), lambda roster: not roster.invited_only)
    network.world.run(MINUTE)
    assert carry(network, Privacy(False), lambda roster: not roster.gate.since)
    assert network.world.run_until(lambda: network.gateway.ready, 15)
    completed(network, network.ask(request()))
    assert carry(network, Restrict(False), lambda roster: not roster.invited_only)


def test_votes_that_come_just_too_late_begin_no_second_vote():
    network, _ = private_town()
    assert not any(ledger_of(network).roster.ayes.values())


def test_a_network_that_is_founded_private_never_serves_a_gateway_without_a_link():
    network = Network(1, 6, 8, profile="mid")
    old = network.genesis
    network.genesis = found(old.name, old.time, old.parameters, old.models, network.applications, True)
    for node in network.machines:
        network.restart(node)
    network.world.run(15)
    assert failed(network, network.ask(request())) is refusals.SHUT_OUT
    assert ledger_of(network).roster.invited_only and not entered(network)
    share(network)
    completed(network, network.ask(request()))


def test_entries_refuse_a_gateway_that_ignores_the_gate(monkeypatch):
    network, secret = private_town()
    completed(network, network.ask(request()))
    ignore_the_gate(monkeypatch, network.gateway)
    monkeypatch.setattr(Keyring, "to_show", secret)
    make_private(network)
    network.world.run(MINUTE - 10)
    failed(network, network.ask(request()))
    assert sum(host.queries for host in network.hosts.values()) == 1


def test_entries_end_the_streams_of_a_gateway_that_ignores_the_gate(monkeypatch):
    network, _ = private_town()
    ignore_the_gate(monkeypatch, network.gateway)
    reading, host = under_way(network, request(max_tokens=8000))
    make_private(network)
    voted = network.world.time
    failed(network, reading)
    assert 30 < reading.pieces[-1][0] - voted < MINUTE
    assert network.world.run_until(lambda: not host.streams, 30)


def test_a_shut_out_gateway_ends_its_queries_plainly_and_dials_no_further_relay(monkeypatch):
    network, _ = private_town(relays=14, hosts=20)
    machine, dialled = network.machines[next(iter(network.gateways))], set()
    asked = [request(f"Story {n}.", max_tokens=8000) for n in range(40)] + [tool_request(max_tokens=8000)]
    readings = [network.ask(each) for each in asked]
    network.world.run(10)
    entries, dial = network.gateway.client.entries, machine.dial
    linked, kept = set(entries.relay_links.open), list(entries.kept)
    network.gateway.client.runtime.dial = lambda *given: (dialled.add(given[1]), dial(*given))[1]
    make_private(network)
    for _ in range(6):
        network.world.run(30)
        readings.append(network.ask(request()))
    network.finish(*readings)
    assert {each.endings[0] for each in (*readings[:40], *readings[41:])} == {refusals.SHUT_OUT}
    assert not dialled and set(entries.relay_links.open) == linked and entries.kept == kept
    assert not any(map(network.gateway.client.health.score, network.relays))


def test_a_members_gateway_and_its_audits_go_on_through_a_vote_without_a_failure():
    network, _ = private_town()
    own = next(iter(network.hosts.values())).client.keyring
    network.gateway.client.keyring.keep_in(lambda: {own.secret.id: own.secret} if own.secret else {}, print)
    readings = [network.ask(request(max_tokens=3000))]
    make_private(network)
    for turn in range(40):
        readings.append(network.ask(request(seed=turn, max_tokens=20), Options(audit_always=True)))
        network.world.run(2)
    for reading in readings:
        completed(network, reading)
    assert len(completed(network, readings[0]).hosts) == 1


def test_jurors_still_convict_a_cheat_which_is_then_told_no_later_secret():
    network, _ = private_town(builds=[cheat("swap")])
    convicted = next(iter(network.hosts.values()))
    convict(network, convicted.key.id)
    make_private(network)
    network.world.run(MINUTE)
    assert [node for node in members(network) if not keyring_of(node).secret] == [convicted]


def test_members_that_were_off_during_the_vote_ask_others_again_without_a_link():
    network, _ = private_town(relays=7, epoch_seconds=30)
    away = [next(iter(network.relays)), next(iter(network.hosts))]
    for node in away:
        network.machines[node].crash()
    make_private(network)
    network.world.run(6 * MINUTE)
    assert not any(node in ledger_of(network).roster.nodes for node in away)
    for node in away:
        network.restart(node)
    network.world.run(MINUTE)
    assert {keyring_of(node).secret.id for node in members(network)} == {*ledger_of(network).roster.gate.keys}
    assert len(ledger_of(network).roster.gate.keys) == 1
    client, replies = network.hosts[away[1]].client, []
    other = client.ledger.roster.nodes[[*network.hosts][-1]]
    client.ask(other, PING, 5, replies.append, client.exposure())
    assert network.world.run_until(lambda: replies, 10) and isinstance(replies[0], bytes)


def test_no_stranger_and_no_expelled_member_is_told_the_secret(monkeypatch):
    network = town()
    uninvited = network.hosts[network.join()]
    assert network.world.run_until(lambda: uninvited.ready, 120)
    expelled = [next(iter(network.relays.values())), next(iter(network.hosts.values()))]
    for node in expelled:
        operator = ledger_of(network).roster.nodes[node.key.id].operator
        assert carry(network, Expel(operator), lambda roster, it=operator: roster.is_expelled(it))
    sent = record_sends(monkeypatch)
    make_private(network)
    relay = [*network.relays.values()][-1]
    keys = [None, SigningKey(bytes(32)), *(node.key for node in (uninvited, *expelled))]
    for key in keys:
        Caller(network, relay, key).link.send(bytes([SECRET]) + bytes(32))
    network.world.run(MINUTE)
    secret, outsiders = relay.keyring.secret, {key and key.id for key in keys}
    told = {link.peer for link, message in sent if secret.seed in message}
    assert told == {node.key.id for node in members(network)} - outsiders
    assert secret.seed not in encode(ledger_of(network).roster.image())
    assert not any(
        secret.seed in data for it in network.machines.values() for data in it.store.synced.values()
    )


def test_a_dropped_cheats_relay_is_told_no_later_secret(monkeypatch):
    network = Network(1, 7, 7, profile="instant", shared_operators=True).start()
    roster = ledger_of(network).roster
    host = roster.nodes[next(iter(network.hosts))]
    (relay,) = (each for each in network.relays if roster.nodes[each].operator == host.operator)
    for juror in jury(roster, roster.epoch.number, host).jurors:
        finding = Finding(roster.epoch.number, host.id, bytes(32), Opinion.FAIL)
        ledger_of(network).submit(encode_transaction(roster.network, network.keys[juror.id], finding))
    assert network.world.run_until(lambda: roster.nodes[host.id].standing is Standing.DROPPED, 30)
    sent = record_sends(monkeypatch)
    make_private(network)
    network.world.run(MINUTE)
    secret = [*network.relays.values()][-1].keyring.secret
    told = {link.peer for link, message in sent if secret.seed in message}
    assert told == {node.key.id for node in members(network)} - {host.id, relay}
    assert not network.relays[relay].keyring.secret


def test_all_show_one_key_on_anonymous_links_and_a_proof_is_of_no_use_on_another_link(monkeypatch):
    network, secret = private_town(gateways=2)
    sent = record_sends(monkeypatch)
    for gateway in network.gateways.values():
        share(network, gateway)
        completed(network, network.ask(request(), gateway=gateway))
    shown = [(link, message) for link, message in sent if message.startswith(cells.PROOF)]
    assert len(shown) >= 4 and {cells.split(message)[2][:32] for _, message in shown} == {secret.id}
    assert not any(link._key for link, _ in shown)
    for relay in network.relays.values():
        (thief := Caller(network, relay)).link.send(shown[0][1])
        (user := Caller(network, relay)).link.send(proof(secret, user.link))
        network.world.run(1)
        assert thief.closed and not user.closed


@pytest.mark.parametrize("kind", [cells.OPEN, cells.PASS, cells.EXTEND])
def test_a_stranger_gets_no_share_carried_whatever_it_poses_as(kind):
    network, _ = private_town()
    relay, before = [*network.relays.values()][-1], entered(network)
    for key in None, SigningKey(bytes(32)):
        (caller := Caller(network, relay, key)).link.send(proof(SigningKey(bytes(32)), caller.link))
        caller.link.send(kind + bytes(8) + b"\0" + next(iter(network.relays)) + bytes(200))
        network.world.run(1)
        assert [message[:2] for message in caller.heard] == [cells.FAIL]
    assert entered(network) == before


def test_a_founder_that_withholds_its_secret_closes_the_network_for_no_one(monkeypatch):
    network = town()
    offer = Custody._offer
    monkeypatch.setattr(Custody, "_offer", lambda *given: None)
    make_private(network)
    ledger, liar = ledger_of(network), next(iter(network.hosts.values())).key
    for place in range(2):
        body = AddKey(ledger.roster.gate.since, place, SigningKey(bytes([place]) * 32).id)
        ledger.submit(encode_transaction(ledger.roster.network, liar, body))
        network.world.run(5)
    assert len(ledger.roster.gate.offered) == 1
    monkeypatch.setattr(Custody, "_offer", offer)
    secret = share(network)
    network.world.run(MINUTE)
    assert ledger.roster.gate.keys == (secret.id,)
    assert {keyring_of(node).secret.id for node in members(network)} == {secret.id}
    completed(network, network.ask(request()))


def test_a_resting_founders_host_adds_no_key_that_would_mark_its_owner():
    network = town()
    host = next(iter(network.hosts.values()))
    host.rest(True)
    make_private(network)
    network.world.run(MINUTE)
    host.rest(False)
    network.world.run(MINUTE)
    assert ledger_of(network).roster.gate.keys == (host.client.keyring.secret.id,)


def test_links_outlast_a_power_cut_in_which_every_member_forgets_the_secret():
    network, secret = private_town()
    for node in (*network.relays, *network.hosts):
        network.restart(node)
    network.world.run(2 * MINUTE)
    assert {keyring_of(node).secret.id for node in members(network)} == {secret.id}
    completed(network, network.ask(tool_request()))


def test_a_resting_gateway_learns_that_it_is_shut_out(monkeypatch):
    monkeypatch.setattr(rest, "UNUSED_SECONDS", MINUTE)
    network = town(relays=4, hosts=6)
    assert network.world.run_until(lambda: network.gateway.ledger.rest.resting, 2 * MINUTE)
    make_private(network)
    assert network.world.run_until(lambda: network.gateway.unready() is refusals.SHUT_OUT, MINUTE)


def test_a_shut_out_client_sends_nothing(monkeypatch):
    network = town()
    make_private(network)
    network.world.run(MINUTE)
    sent, replies, client = record_sends(monkeypatch), [], network.gateway.client
    for host in filter(client.entries.may_read, client.ledger.roster.hosts()):
        client.ask(host, PING, 5, replies.append, client.exposure())
    network.world.run(MINUTE)
    assert set(replies) == {Unanswered.NO_PATH}
    assert not any(message.startswith(cells.OPEN) for _, message in sent)


def test_an_invited_newcomer_passes_its_challenge_and_adds_no_key():
    network = Network(1, 6, 9, profile="mid")
    inviter, *_, newcomer = [*network.applications][6:]
    network.leave_out([newcomer])
    make_private(network.start())
    secret, ledger = share(network), ledger_of(network)
    network.world.run(MINUTE)
    invitation = encode_transaction(ledger.roster.network, network.keys[inviter], Invite(newcomer))
    network.applications[newcomer] = replace(network.applications[newcomer], invitation=invitation)
    network.restart(newcomer)
    assert network.world.run_until(lambda: network.hosts[newcomer].ready, 2 * MINUTE)
    assert network.hosts[newcomer].counters()["admission_rulings"]
    body = AddKey(ledger.roster.gate.since, 1, newcomer)
    ledger.submit(encode_transaction(ledger.roster.network, network.keys[newcomer], body))
    network.world.run(10)
    assert ledger.roster.gate.keys == (secret.id,)


def test_a_halt_just_after_the_vote_gives_an_old_link_no_more_time():
    network, _ = private_town()
    make_private(network)
    stopped = [network.machines[relay] for relay in [*network.relays][:5]]
    for machine in stopped:
        machine.pause()
    network.world.run(2 * MINUTE)
    assert not ledger_of(network).roster.gate.keys
    for machine in stopped:
        machine.resume()
    assert not network.world.run_until(lambda: network.gateway.ready, MINUTE)
    assert failed(network, network.ask(request())) is refusals.SHUT_OUT
    share(network)
    completed(network, network.ask(tool_request()))


@pytest.mark.parametrize("how", ["silently", "with notice", "long ago"])
def test_a_resting_host_is_told_the_secret_for_its_owners_gateway(how):
    network = town(epoch_seconds=30)
    host = next(iter(network.hosts.values()))
    send_to_rest(network, host, how)
    for _ in range(2):
        make_private(network)
        network.world.run(20)
        assert ledger_of(network).roster.gate.keys == (host.client.keyring.secret.id,)
        network.world.run(10)
        assert not any(link._key for link in host.doors.relay_links.open.values())
        node = ledger_of(network).roster.nodes.get(host.key.id)
        assert not node or node.called or not node.sealing_key


def test_no_resting_host_is_told_the_secret_that_was_expelled_meanwhile_or_is_no_member(monkeypatch):
    network = town(epoch_seconds=30)
    uninvited, expelled = network.hosts[network.join()], next(iter(network.hosts.values()))
    assert network.world.run_until(lambda: uninvited.ready, 120)
    operator = ledger_of(network).roster.nodes[expelled.key.id].operator
    for host in uninvited, expelled:
        send_to_rest(network, host, "long ago")
    callers = [Caller(network, [*network.relays.values()][-1], host.key) for host in (uninvited, expelled)]
    make_private(network)
    first = share(network)
    assert carry(network, Expel(operator), lambda roster: roster.is_expelled(operator))
    make_private(network)
    network.world.run(MINUTE)
    assert [caller.heard for caller in callers] == [[], [bytes([SECRET]) + first.seed]]
    assert not uninvited.client.keyring.secret and not expelled.client.keyring.secret


def test_a_resting_host_that_waits_for_the_secret_is_not_counted_as_present(monkeypatch):
    network = town()
    monkeypatch.setattr(Custody, "_offer", lambda *given: None)
    make_private(network)
    network.world.run(10)
    send_to_rest(network, host := next(iter(network.hosts.values())), "silently")
    assert network.world.run_until(
        lambda: not ledger_of(network).roster.nodes[host.key.id].sealing_key, MINUTE
    )


@pytest.mark.parametrize("after", [-2, 3, 43])
def test_an_entry_whose_ledger_stalls_lets_in_no_old_link_after_the_minute(monkeypatch, after):
    network, secret = private_town()
    ignore_the_gate(monkeypatch, network.gateway)
    entry = next(iter(network.relays.values()))
    (caller := Caller(network, entry)).link.send(proof(secret, caller.link))
    network.world.at(network.world.time + 2 + after, lambda: stall(entry))
    network.world.run(2)
    make_private(network)
    network.world.run(MINUTE - 5)
    before = entered(network)
    caller.link.send(cells.OPEN + bytes(8) + b"\0" + [*network.relays][-1] + bytes(200))
    network.world.run(1)
    assert caller.heard[-1][:2] == cells.FAIL and entered(network) == before


def test_an_entry_that_is_behind_ends_no_stream_of_a_client_that_shows_the_new_key():
    network, earlier = private_town()
    entry, body = next(iter(network.relays.values())), b"\0" + [*network.relays][-1] + bytes(200)
    (caller := Caller(network, entry)).link.send(proof(earlier, caller.link))
    stall(entry)
    make_private(network)
    caller.link.send(proof(share(network), caller.link))
    before = entry.counters()["entry_shares_total"]
    caller.link.send(cells.OPEN + bytes(8) + body)
    network.world.run(0.1)
    assert entry.counters()["entry_shares_total"] == before + 1


def test_a_host_takes_no_new_request_from_an_expelled_door_that_keeps_its_link_busy():
    network, _ = private_town()
    host, served, circuits = next(iter(network.hosts.values())), [], count()
    host._page = lambda number: served.append(number) or b""
    door = network.relays[next(iter(host.doors.relay_links.open))]
    link, operator = door._identified[host.key.id][-1], host.ledger.roster.nodes[door.key.id].operator

    def ask():
        """A lone share keeps the link in use, as a stream would."""
        for sealed in *sealed_shares(host, encode(Fetch(0))), sealed_shares(host, b"")[0]:
            link.send(cells.DELIVER + next(circuits).to_bytes(8) + sealed)
        network.world.at(network.world.time + 1, ask)

    door.forwarder.on_frame = door.forwarder.on_fail = lambda *given: None
    ask()
    assert carry(network, Expel(operator), lambda roster: roster.is_expelled(operator))
    make_private(network)
    network.world.run(30)
    before = len(served)
    network.world.run(MINUTE)
    assert 0 < before == len(served) and door.key.id not in host.doors.relay_links.open


def test_no_one_is_blamed_while_no_founder_makes_the_secret(monkeypatch):
    network = town(audit_rate=1.0, epoch_seconds=60)
    readings = [network.ask(request(seed=seed, max_tokens=40 * seed)) for seed in range(10, 30)]
    with monkeypatch.context() as patch:
        patch.setattr(Custody, "_offer", lambda *given: None)
        verdicts = ledger_of(network).roster.verdict_count
        make_private(network)
        network.world.run(10 * MINUTE)
        assert failed(network, network.ask(request())) is refusals.NO_SECRET_YET
    assert all(len(reading.endings) == 1 for reading in readings)
    share(network)
    network.world.run(MINUTE)
    completed(network, network.ask(tool_request()))
    assert ledger_of(network).roster.verdict_count == verdicts


def add_own_key(network):
    """A colluding founder offers a key, and gives its secret to the gateway alone."""
    ledger, liar, secret = ledger_of(network), next(iter(network.hosts.values())).key, SigningKey(bytes(32))
    gate = ledger.roster.gate
    for place in range(2):  # The second time it says that it holds the secret.
        body = AddKey(gate.since, len(gate.offered) + place, secret.id)
        ledger.submit(encode_transaction(ledger.roster.network, liar, body))
        network.world.run(3)
    network.gateway.client.keyring.keep_in(lambda: {secret.id: secret}, print)
    return secret


def is_marked(monkeypatch, network, secret):
    """Whether the gateway shows that key, or an entry takes it."""
    sent, gate = record_sends(monkeypatch), ledger_of(network).roster.gate
    network.finish(network.ask(request()))
    shown = any(message.startswith(cells.PROOF) and secret.id in message for _, message in sent)
    return shown or gate.admits([secret.id], ledger_of(network).time)


def test_a_founder_cannot_mark_its_guests_with_a_late_key(monkeypatch):
    network = town()
    make_private(network)
    network.world.run(6)
    ledger, keys = ledger_of(network), set()
    ledger.watch(lambda changes: keys.update(ledger.roster.gate.offered))
    secret = add_own_key(network)
    network.world.run(MINUTE)
    assert not is_marked(monkeypatch, network, secret) and len(keys) == 1


def test_a_founder_cannot_mark_its_guests_with_the_first_key(monkeypatch):
    network = town()
    with monkeypatch.context() as patch:
        patch.setattr(Custody, "_offer", lambda *given: None)
        make_private(network)
        secret = add_own_key(network)
    assert ledger_of(network).roster.gate.offered == (secret.id,)
    network.world.run(MINUTE)
    assert not is_marked(monkeypatch, network, secret)
    assert failed(network, network.ask(request())) is refusals.SHUT_OUT
    share(network)
    completed(network, network.ask(request()))


def with_most_founders_off():
    """The six relays' operators and six more are online, of 25."""
    network = town(relays=6, hosts=19, epoch_seconds=3600)
    for host in [*network.hosts][6:]:
        network.machines[host].crash()
    make_private(network)
    network.world.run(10)
    return network


def test_a_key_works_while_most_founders_are_off_and_is_the_only_one():
    network = with_most_founders_off()
    first, _ = share(network), add_own_key(network)
    assert network.gateway.client.keyring.secret.id == first.id
    assert ledger_of(network).roster.gate.offered == (first.id,)


def test_a_founder_cannot_mark_its_guests_while_most_founders_are_off(monkeypatch):
    network = with_most_founders_off()
    secret = add_own_key(network)
    network.world.run(MINUTE)  # Until then, entries serve everyone as they did before the vote.
    assert not is_marked(monkeypatch, network, secret)


@pytest.mark.parametrize(("seats", "good"), [(2, False), (3, True)])
def test_no_key_is_shown_or_taken_until_over_a_third_of_the_seats_hold_it(monkeypatch, seats, good):
    network = town(relays=6, epoch_seconds=3600)
    monkeypatch.setattr(Custody, "_offer", lambda *given: None)
    make_private(network)
    secret, ledger = add_own_key(network), ledger_of(network)
    assert sorted(ledger.roster.epoch.votes().values()) == [1] * 6
    for node in 2 * [*network.relays][:seats] + [*network.hosts]:
        body = AddKey(ledger.roster.gate.since, 1, secret.id)
        ledger.submit(encode_transaction(ledger.roster.network, network.keys[node], body))
        network.world.run(3)
    network.world.run(MINUTE)
    assert is_marked(monkeypatch, network, secret) == good


def test_colluding_seats_that_keep_silent_beside_dead_ones_hold_up_no_key(monkeypatch):
    network, offer = town(relays=7, epoch_seconds=3600), Custody._offer
    silent, dead = [*network.relays][:2], [*network.relays][2:4]
    monkeypatch.setattr(Custody, "_offer", lambda self, key: self._key.id in silent or offer(self, key))
    for relay in dead:
        network.machines[relay].crash()
    make_private(network)
    assert network.world.run_until(lambda: ledger_of(network).roster.gate.keys, 20)


@pytest.mark.parametrize("after", [-2, 3])
def test_an_entry_whose_clock_is_behind_and_whose_ledger_stalls_lets_in_no_old_link(after):
    network, secret = private_town()
    entry = next(iter(network.relays.values()))
    network.machines[entry.key.id].skew = -3600
    (caller := Caller(network, entry)).link.send(proof(secret, caller.link))
    network.world.at(network.world.time + 2 + after, lambda: stall(entry))
    network.world.run(2)
    make_private(network)
    network.world.run(MINUTE - 5)
    assert not enters(network, caller, entry)


def test_an_entry_whose_clock_is_ahead_still_serves_an_old_link_just_after_the_vote():
    network, secret = private_town()
    entry = next(iter(network.relays.values()))
    network.machines[entry.key.id].skew = 3600
    (caller := Caller(network, entry)).link.send(proof(secret, caller.link))
    make_private(network)
    network.world.run(20)
    assert enters(network, caller, entry)


def enters(network, caller, entry):
    before = entry.counters()["entry_shares_total"]
    caller.link.send(cells.OPEN + bytes(8) + b"\0" + [*network.relays][-1] + bytes(200))
    network.world.run(1)
    return entry.counters()["entry_shares_total"] > before


def ask_with(network, secret):
    """As a user whose gateway starts with a link that has this secret."""
    (node,) = network.gateways
    operators.give_link(network.genesis, network.machines[node], ledger_of(network))
    network.restart(node)
    network.gateway.client.keyring.keep_in(lambda: {secret.id: secret}, print)
    network.world.run(15)
    return network.ask(tool_request())


def keep_secrets(network):
    """As each member's `secrets` file does."""
    files = defaultdict(dict)

    def attach(node):
        keyring, file = keyring_of((network.relays | network.hosts)[node]), files[node]
        file.update(keyring._held)
        keyring.keep_in(file.copy, lambda secret: file.update({secret.id: secret}))

    network.on_start.append(lambda node: node in network.gateways or attach(node))
    for node in *network.relays, *network.hosts:
        attach(node)


@pytest.mark.parametrize("forfeits", [0, 1])
def test_a_recovery_keeps_the_gate_or_forfeits_the_vote_which_can_then_be_repeated(forfeits):
    network, first = private_town(relays=6)
    keep_secrets(network)
    survivor, *gone = network.relays
    machine = network.machines[survivor]
    if forfeits:
        machine.crash()
    make_private(network)
    second = share(network)
    network.world.run(MINUTE)
    for relay in gone:
        network.machines[relay].crash()
        del network.relays[relay]
    network.restart(survivor)
    network.world.run(2 * MINUTE)
    machine.crash()
    draft = operators.draft_recovery(network.genesis, machine, ledger_of(network), gone, ())
    draft = replace(draft, forfeits=forfeits)
    for node in survivor, *network.hosts:
        draft = recovery.signed(network.genesis, draft, network.keys[node])
    operators.apply_recovery(network.genesis, machine, draft)
    network.restart(survivor)
    assert network.world.run_until(ledger_of(network).leased, MINUTE)
    for host in network.hosts if forfeits else ():  # They have seen blocks that were given up.
        operators.give_link(network.genesis, network.machines[host], ledger_of(network))
        network.restart(host)
    for relay in gone:
        network.machines[relay].store.replace(operators.KEYS_ALONE)
        operators.give_link(network.genesis, network.machines[relay], network.relays[survivor].ledger)
        network.restart(relay)
    network.world.run(2 * MINUTE)
    good, bad = (first, second) if forfeits else (second, first)
    assert {keyring_of(node).secret.id for node in members(network)} == {good.id}
    completed(network, ask_with(network, good))
    assert failed(network, ask_with(network, bad)) is refusals.SHUT_OUT
    make_private(network)
    third = share(network)
    network.world.run(MINUTE)
    for secret in first, second:
        assert failed(network, ask_with(network, secret)) is refusals.SHUT_OUT
    completed(network, ask_with(network, third))


def test_a_gateway_that_is_shut_out_stops_without_waiting_for_its_audits():
    network, _ = private_town()
    make_private(network)
    for seed in range(1000):
        if network.gateway.client.keyring.shut_out:
            break
        network.ask(request(seed=seed, max_tokens=60))
        network.world.run(0.25)
    network.world.run(5)
    assert network.gateway.auditor.open_cases and not network.gateway.unfinished
