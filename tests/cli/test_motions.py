"""What a founder's words are taken to mean, and when they are refused before a vote is cast."""

import argparse
import asyncio
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from hearthnet.cli import votes
from hearthnet.lab.launch.plan import Plan
from hearthnet.ledger.founders import Aye
from hearthnet.ledger.gate import Gate
from hearthnet.ledger.records import Role, Standing, Verdict
from hearthnet.ledger.roster import Judged, Listed, Roster, Upgrade, Voted
from hearthnet.ledger.state.book import genesis_image
from hearthnet.ledger.state.transactions import AddFounder, AddModel, Expel, Privacy, UpgradeTo
from hearthnet.ledger.state.votes import order_digest
from hearthnet.models import vocabulary
from hearthnet.node.errors import SetupError

GENESIS = Plan(seed="s", sizes={"relay": 4, "host": 5, "gateway": 0}, first_port=2000).genesis()
NODE, OPERATOR = b"n" * 32, b"o" * 32


@pytest.fixture
def roster():
    return Roster(GENESIS, genesis_image(GENESIS))


def list_member(roster):
    host = next(node for node in roster.nodes.values() if node.role is Role.HOST)
    roster.apply([Listed(msgspec.structs.replace(host, id=NODE, operator=OPERATOR, number=99))])


def open_vote(roster, order):
    roster.apply([Voted(min(roster.founders.active), (Aye(order_digest(order), "", 0),))])


def meant(motion, roster, **arguments):
    order = motion(argparse.Namespace(**arguments))
    return order(roster) if callable(order) else order


def test_an_id_that_no_one_is_known_to_vote_with_is_not_made_a_founder(roster):
    with pytest.raises(SetupError, match="card"):
        meant(votes._add_founder, roster, party=NODE.hex())
    list_member(roster)
    assert meant(votes._add_founder, roster, party=NODE.hex()) == AddFounder(OPERATOR)


def test_a_vote_that_a_card_opened_can_be_joined_by_its_id(roster):
    open_vote(roster, AddFounder(OPERATOR))
    assert meant(votes._add_founder, roster, party=OPERATOR.hex()) == AddFounder(OPERATOR)


def test_the_ledger_decides_whether_an_operator_with_a_dropped_host_has_more_to_lose(roster):
    list_member(roster)
    roster.apply([Judged(Verdict(1, NODE, Standing.DROPPED, 0, 1, "Dropped."))])
    assert roster.nodes[NODE].standing is Standing.DROPPED
    assert votes._needless(Expel(OPERATOR), roster) is None


@pytest.mark.parametrize("opened", [False, True])
def test_files_that_order_a_model_s_keys_otherwise_cast_one_vote(roster, tmp_path, opened):
    def with_keys(keys):
        return msgspec.structs.replace(GENESIS.models[0], name="new", tolerances=dict.fromkeys(keys, 1.0))

    if opened:
        open_vote(roster, AddModel(with_keys("bca")))
    digests = set()
    for keys in ("cab", "bac"):
        (tmp_path / keys).write_bytes(msgspec.json.encode(with_keys(keys)))
        digests.add(order_digest(meant(votes._add_model, roster, model=str(tmp_path / keys))))
    assert digests == {order_digest(AddModel(with_keys("bca" if opened else "abc")))}


def test_a_vote_for_a_built_in_model_that_the_first_release_opened_is_joined_by_name(roster):
    opened = bytes.fromhex("2fa449bee78e2119956340a6f580734a99674057027f1a87d2bf0d44f8e4f012")
    assert vocabulary.is_published(meant(votes._add_model, roster, model="smollm2-360m").model)
    roster.apply([Voted(GENESIS.founders[0].operator, (Aye(opened, "", 0),))])
    assert order_digest(meant(votes._add_model, roster, model="smollm2-360m")) == opened


def test_a_person_is_asked_only_before_beginning_a_further_vote_for_private(roster, monkeypatch):
    for stream in "stdin", "stdout":
        monkeypatch.setattr(f"sys.{stream}.isatty", lambda: True)
    replies = ["", "y"]
    monkeypatch.setattr("builtins.input", lambda prompt: replies.pop(0))
    assert votes._private(roster) == Privacy(True, 0)
    roster.apply([Gate(5000)])
    with pytest.raises(SetupError, match="no vote was cast"):
        votes._private(roster)
    open_vote(roster, order := votes._private(roster))
    assert votes._private(roster) == order == Privacy(True, 5000) and not replies


@pytest.mark.real
@pytest.mark.parametrize(
    ("meanwhile", "said"),
    [(Upgrade(running="99.0.0"), "too late"), (Upgrade(), "no upgrade is waiting"), (None, "did not take")],
)
def test_a_vote_that_is_overtaken_is_not_reported_as_carried(roster, meanwhile, said):
    async def commits(_):
        roster.apply([meanwhile] if meanwhile else [])
        return False

    roster.apply([Upgrade(voted="99.0.0")])
    visitor = Mock(catch_up=AsyncMock(), commits=commits)
    visitor.ledger.roster, visitor.folder.operator.id = roster, min(roster.founders.active)
    with pytest.raises(SetupError, match=said):
        asyncio.run(votes._cast(UpgradeTo(""), visitor))
