"""The turn passes over steady hosts, and leaves the unlisting to a sweep. Neither changes what happens."""

from random import Random

import pytest

from hearthnet.ledger.state import epochs, membership
from hearthnet.ledger.state.book import Book
from hearthnet.ledger.state.survey import Survey
from hearthnet.ledger.state.transactions import Opinion
from tests.ledger.book_rig import Rig, names


def eventful(seed: int) -> list[tuple[bytes, bytes]]:
    random, rig, dumps = Random(seed), Rig(hosts=24, both_models=bool(seed % 2), jury_size=7), []
    for turn in range(12):
        new = f"new{turn}"
        invitation = rig.invitation("r0", new) if turn % 2 else b""
        rig.block(rig.joining(new, invitation=invitation))
        rig.rule(new, Opinion.ADMIT)
        rig.present.append(new)
        host = random.choice([name for name in rig.present if name[0] != "r" and rig.listed(name)])
        match random.choice(["leaves", "dies", Opinion.SILENT, Opinion.DOUBT, Opinion.FAIL]):
            case "leaves":
                rig.leave(host)
            case "dies":
                rig.present.remove(host)
            case opinion:
                rig.rule(host, opinion)
                rig.block(*rig.findings(host, Opinion.PASS, rig.jurors(host)[-1:]))
        restored = Book(rig.genesis)
        restored.restore(*rig.book.dump())
        assert restored._index == rig.book._index
        rig.next_epoch()
        dumps.append(rig.book.dump())
    return dumps


@pytest.mark.parametrize("seed", range(6))
def test_a_turn_that_takes_no_host_for_steady_does_the_same(seed, monkeypatch):
    quick = eventful(seed)
    monkeypatch.setattr(epochs, "Survey", lambda draft, _: Survey(draft, draft.epoch))
    assert eventful(seed) == quick


@pytest.mark.parametrize("seconds", [2, 600, 86_400])
def test_each_block_unlists_a_few_and_the_sweep_misses_none_however_short_epochs_are(seconds, monkeypatch):
    monkeypatch.setattr(membership, "SWEPT_A_BLOCK", 4)
    rig, leavers = Rig(hosts=30), names("h", 30)[::3]
    rig.leave(*leavers)
    rig.next_epoch(3)
    assert all(map(rig.listed, leavers))
    while rig.block().writes.registers.get("unswept"):
        pass
    for pause in [600] + [seconds] * 10:
        before = len(rig.roster.nodes)
        rig.block(*map(rig.renewal, rig.present), seconds=pause)
        assert before - len(rig.roster.nodes) <= 4
    assert not any(map(rig.listed, leavers)) and all(map(rig.listed, rig.present))
