"""What 0.5.0 listed still stands, and is not published."""

from msgspec.structs import replace

from hearthnet.lab.scripted import ScriptedLedger
from hearthnet.ledger.roster import CHANGES, EpochSet
from hearthnet.models.outline import Outline
from hearthnet.models.request import Message, Request
from hearthnet.models.standin import STANDIN
from hearthnet.routing.slots import find

ASKED = Request("standin", (Message("system", "Answer in rhyme. " * 60), Message("user", "Hi")), 0)
# The change with which 0.5.0 reserved its system prompt.
STORED = bytes.fromhex(
    "919c1ec404810b447fc410e9e44a31c220ed4bbdb275d04e2c97eaa77374616e64696ec4047365656402c009000000c3"
)


def test_an_entry_of_0_5_0_still_matches_its_prompts_and_is_not_public():
    (ledger := ScriptedLedger(STANDIN, ())).advance(CHANGES.decode(STORED))
    (match,) = find(ledger, STANDIN.name, Outline.of(ASKED).families).matches
    assert match.listing.reserved and not match.listing.public


def test_an_entry_of_0_5_0_loses_its_first_seed_in_a_stored_turn_as_it_did_then():
    """Otherwise a node that replays the turn would differ from one whose snapshot is later."""
    (ledger := ScriptedLedger(STANDIN, ())).advance(CHANGES.decode(STORED))
    roster = ledger.roster
    for number, seed in (1, b"seed"), (2, bytes([2] * 8)), (3, bytes([2] * 8)):
        ledger.advance([EpochSet(replace(roster.epoch, number=number, seed=bytes([number] * 32)), 0)])
        (entry,) = roster.bulletin.values()
        assert entry.deal_at(ledger.time, roster.epoch, roster.parameters).lot(0) == seed + entry.tag
        assert entry.seed == seed
