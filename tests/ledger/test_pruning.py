"""A follower drops old admissions, and loses by that no verdict of its list and no power as a witness."""

from itertools import accumulate
from types import SimpleNamespace

import pytest

from hearthnet.lab.world import World
from hearthnet.ledger.follow import disk, history
from hearthnet.ledger.follow.blocks import Charter, Head, Past
from hearthnet.ledger.follow.messages import Branch, Verdicts
from hearthnet.ledger.follow.receipts import Receipts
from hearthnet.ledger.records import Standing, Verdict
from hearthnet.ledger.roster import extend_verdict_chain
from hearthnet.net.runtime import PeerError
from hearthnet.net.store import MemoryStore

BANS = {7, 1500}
VERDICTS = [
    Verdict(seq, bytes(32), Standing.SUSPENDED if seq in BANS else Standing.VERIFIED, 1000, seq, "So.")
    for seq in range(1, 2501)
]
CHAINS = list(accumulate(VERDICTS, extend_verdict_chain, initial=b""))


def receipt(count: int, chain: bytes) -> Branch:
    return Branch(Head(count, count, b"", b"", b"", successor=b"s", past=Past(1, count, chain)), Charter(()))


class Node:
    def __init__(self, *receipts: Branch) -> None:
        self.world = World(1)
        self.machine = self.world.machine("10.0.0.1")
        self.store = MemoryStore(self.machine)
        self.start()
        self.history.record(b"", VERDICTS)
        for each in receipts:
            self.receipts.add_handover(each)

    def start(self) -> None:
        roster = SimpleNamespace(verdict_count=2500, verdict_chain=CHAINS[-1])
        self.history = history.History(self.machine, self.store, roster, self.ask, lambda: True)
        self.receipts = Receipts(self.store, Head(2500, 2500, b"", b"", b""))

    def ask(self, want) -> None:
        page = Verdicts(CHAINS[want.after], tuple(VERDICTS[want.after : want.last]))
        self.machine.call_later(0.1, lambda: self.history.on_verdicts(page))

    def pruned(self) -> set[int]:
        self.history.prune(self.receipts.verdict_counts)
        self.world.run(10)
        return {history.ENTRY.decode(row)[1].seq for _, row in disk.VERDICTS.scan(self.store)}

    def listed(self) -> list[Verdict]:
        found = []
        for _ in range(4):
            self.history.read(len(found), found.extend)
            self.world.run(2)
        return found


@pytest.fixture(autouse=True)
def few_are_kept(monkeypatch):
    monkeypatch.setattr(history, "KEPT_VERDICTS", 100)


@pytest.mark.parametrize("restarts", [False, True])
def test_every_verdict_is_still_listed_from_the_first(restarts):
    node, kept = Node(), BANS.union(range(2401, 2501))
    for _ in range(2):
        assert node.pruned() == kept
        if restarts:
            node.start()
        assert node.listed() == VERDICTS
        assert len(node.pruned()) == 2500
        node.world.run(history.UNREAD_SECONDS)


def test_a_relay_cannot_replace_a_dropped_verdict():
    node = Node()
    node.pruned()
    node.history.read(0, print)
    with pytest.raises(PeerError):
        node.history.on_verdicts(Verdicts(CHAINS[2398], (VERDICTS[6], VERDICTS[2399])))


def test_a_witness_shows_the_same_receipts():
    lost = receipt(5, b"another branch")
    node = Node(lost, *(receipt(count, CHAINS[count]) for count in range(20, 2501, 20)))
    shown = node.receipts.tips(anonymous=False)
    assert len(node.pruned()) < 230
    node.start()
    assert node.receipts.tips(anonymous=False) == shown and lost in shown
