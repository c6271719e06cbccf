"""Voters who hold a host's answer let no leader withdraw it, and colluders can't turn that against them."""

from itertools import product

import pytest

from hearthnet.lab.ledgersim.cluster import CheapUsurper
from hearthnet.ledger.consensus.chain import Chain
from hearthnet.ledger.follow.messages import MESSAGES, Offer, Proposal, Submit
from hearthnet.ledger.roster import Rekeyed
from hearthnet.ledger.state.transactions import Call, Renew, decode_transaction, encode_transaction
from tests.ledger.cluster_rig import Rig


class Censor(CheapUsurper):
    vetoes = False

    def censors(self, data):
        return decode_transaction(data).signer in self.victims


class Scene:
    """Seven relays, each a door of every host. The first two collude, and lead whenever `order` says."""

    def __init__(self, monkeypatch, order, hosts=8):
        self.rig = rig = Rig(7, hosts=hosts, doors=7)
        self.liars, self.hosts = rig.relays[:2], list(rig.host_keys.values())
        for liar in self.liars:
            liar.build = lambda *arguments: Censor(*arguments, ring={each.id for each in self.liars})
        monkeypatch.setattr(Censor, "victims", (), raising=False)
        rig.start().run(12)
        rig.present_hosts = []
        self.ledger, self.withdrawn = rig.relays[-1].ledger, []
        self.ledger.watch(self._note)
        ids = [rig.relays[index].id for index in order]
        monkeypatch.setattr(Chain, "leaders", lambda chain, ahead=1: map(chain.seat_of.get, ids))
        rig.run(6)

    def _note(self, changes):
        gone = (each.number for each in changes if isinstance(each, Rekeyed) and not each.sealing_key)
        self.withdrawn += [self.ledger.roster.numbered[number].id for number in gone]

    def signed(self, key, body):
        return encode_transaction(self.ledger.roster.network, key, body)

    def call(self, *hosts):
        nodes = self.ledger.roster.nodes
        for liar, host in product(self.liars, hosts):
            liar.ledger.submit(self.signed(liar.key, Call(self.ledger.time, (nodes[host.id].number,))))
        assert self.rig.world.run_until(lambda: all(nodes[host.id].called for host in hosts), 6)

    def answer(self, host):
        return self.signed(host, Renew(self.ledger.time, host.id))

    def send(self, sender, receiver, message):
        self.rig.carry(sender, receiver, MESSAGES.encode(message))


@pytest.mark.parametrize("hurried", [False, True])
def test_colluders_who_lead_every_block_withdraw_no_host_that_answers(monkeypatch, hurried):
    scene = Scene(monkeypatch, order=range(7))
    rig, host = scene.rig, scene.hosts[0]
    Censor.victims = {host.id}
    scene.call(host)
    if hurried:
        # With this the ledger's clock runs out before the host can have answered.
        monkeypatch.setattr("hearthnet.ledger.state.calls.SHORT_MS", 0)
    rig.run(2)
    scene.send(rig.followers[0], rig.relays[-1], Submit(scene.answer(host)))
    rig.run(20)
    assert not scene.withdrawn and not scene.ledger.roster.nodes[host.id].called


def test_colluders_own_answers_crowd_out_no_other(monkeypatch):
    scene = Scene(monkeypatch, order=range(7), hosts=81)
    rig, (host, *decoys) = scene.rig, scene.hosts
    Censor.victims = {each.id for each in scene.hosts}
    for liar in scene.liars:
        liar.ledger.ring |= {each.id for each in decoys}
    for called in (decoys, [host]):
        scene.call(*called)
        rig.run(0.5)
        for each in called:
            scene.send(rig.followers[0], rig.relays[-1], Submit(scene.answer(each)))
    rig.run(20)
    assert host.id not in scene.withdrawn


def test_an_answer_that_comes_while_a_block_is_on_its_way_hides_no_outage(monkeypatch):
    scene = Scene(monkeypatch, order=range(6, -1, -1))
    rig, (colluder, dead, *_) = scene.rig, scene.hosts
    scene.call(colluder, dead)
    due, prompt = scene.ledger.height + 3, rig.fate

    def fate(sender, receiver, encoded):
        message = MESSAGES.decode(encoded)
        if not (isinstance(message, Proposal) and message.height == due and message.view == 0):
            return prompt(sender, receiver, encoded)
        scene.send(rig.relays[0], receiver, Offer(due, ((), (scene.answer(colluder),)), None))
        return [(1.6, encoded)]

    monkeypatch.setattr("hearthnet.ledger.consensus.member.VIEW_SECONDS", 2)
    rig.fate = fate
    rig.world.run_until(lambda: scene.ledger.height >= due, 15)
    assert dead.id in scene.withdrawn


def test_an_answer_for_which_blocks_have_no_room_still_keeps_its_host(monkeypatch):
    scene = Scene(monkeypatch, order=range(6, -1, -1))
    rig, (live, dead, *_) = scene.rig, scene.hosts
    scene.call(live, dead)
    monkeypatch.setattr("hearthnet.ledger.consensus.mempool.Inbox.transactions", lambda *_: ())
    scene.send(rig.followers[0], rig.relays[2], Submit(scene.answer(live)))
    rig.run(15)
    assert scene.withdrawn == [dead.id]


@pytest.mark.parametrize("early", [0.1, 0.9, 1.5, 2.1])
def test_answers_that_colluders_show_only_to_voters_hide_no_outage(monkeypatch, early):
    scene = Scene(monkeypatch, order=range(6, -1, -1))
    rig, (colluder, dead, *_) = scene.rig, scene.hosts
    scene.call(colluder, dead)
    due, answer = scene.ledger.height + 3, scene.answer(colluder)
    rig.run(5.9 - early)
    for voter in rig.relays[2:6]:
        scene.send(rig.relays[0], voter, Offer(voter.ledger.height + 1, ((), (answer,)), None))
    rig.world.run_until(lambda: scene.ledger.height >= due, 5)
    assert dead.id in scene.withdrawn


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Voters object only for an answer within 3 s or so."
)
def test_colluders_who_lead_every_block_withdraw_no_host_that_is_slow_to_answer(monkeypatch):
    scene = Scene(monkeypatch, order=range(7))
    rig, host = scene.rig, scene.hosts[0]
    Censor.victims = {host.id}
    scene.call(host)
    rig.run(5.2)
    scene.send(rig.followers[0], rig.relays[-1], Submit(scene.answer(host)))
    rig.run(20)
    assert not scene.withdrawn
