"""Stores in which 0.6.0 kept a block's body, and not its effects, open whole. See `record_bodies.py`."""

from functools import cache

import msgspec
import pytest

from hearthnet.lab.world import World
from hearthnet.ledger.consensus.chain import Chain
from hearthnet.ledger.follow import disk
from hearthnet.ledger.follow.committee import BLS
from hearthnet.ledger.records import Genesis
from hearthnet.ledger.state.book import Book
from hearthnet.net.store import MemoryStore
from tests.release import test_resuming
from tests.release.test_resuming import Resumed, assert_it_goes_on, record_of

RECORD = record_of("0.6.0", "bodies")
MOMENT = RECORD["moments"]["recovered"]
GENESIS = msgspec.json.decode(RECORD["genesis"], type=Genesis)


def with_bodies(contents, heights):
    bodies = {disk.BODIES.key(height): MOMENT["bodies"][height] for height in heights}
    return contents | {key: body for key, body in bodies.items() if key in contents}


def opened(heights, last=MOMENT["height"]):
    store = MemoryStore(World(1).machine("10.0.0.1"))
    store.items = with_bodies(next(iter(MOMENT["disks"].values())), heights)
    store.items.pop(disk.BODIES.key(last + 1), None)
    return Chain(GENESIS, store, BLS)


def essentials(chain):
    """The roster, and whatever in the book must agree with it."""
    draft = chain.book._draft(chain.head.time)
    accounts = {name: (it.absent, it.withdrawn, it.proven, it.quota) for name, it in draft.accounts.items()}
    guests = {door: set(hosts) for door, hosts in draft.guests.items()}
    registers = draft.registers.relays, draft.registers.next_number
    return chain.head, chain.roster.image(), accounts, guests, set(draft.calls), set(draft.barred), registers


@cache
def whole(last):
    return essentials(opened((), last))


@pytest.mark.parametrize("first", range(1, 9))
def test_a_store_opens_whole_whichever_block_was_too_large(first):
    for height in range(first, MOMENT["height"] + 1, 8):
        assert essentials(opened([height], height)) == whole(height), height
    assert essentials(opened(range(first, MOMENT["height"] + 1, 8))) == whole(MOMENT["height"])


def test_the_network_goes_on_though_every_block_was_too_large(monkeypatch):
    disks = {node: with_bodies(contents, MOMENT["bodies"]) for node, contents in MOMENT["disks"].items()}
    record = RECORD | {"moments": {"recovered": MOMENT | {"disks": disks}}}
    monkeypatch.setattr(test_resuming, "record_of", lambda *_: record)
    assert_it_goes_on(Resumed("0.6.0", "recovered"), "recovered")


@pytest.mark.parametrize("height", [1, 13, 60, 100, 179])
def test_the_book_is_fitted_even_if_todays_rules_make_nothing_of_the_blocks_transactions(height, monkeypatch):
    expected = whole(height)
    monkeypatch.setattr(Book, "_execute", lambda *_: None)
    assert essentials(opened([height], height)) == expected
