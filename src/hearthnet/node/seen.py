"""How far a node, running or not, has seen the ledger go. A recovery must not lose that unawares."""

from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from math import inf
from operator import attrgetter

import msgspec

from hearthnet.ledger.follow import checkpoints, disk, marks
from hearthnet.ledger.follow.archive import known_recoveries
from hearthnet.ledger.follow.blocks import Head
from hearthnet.ledger.follow.checkpoints import TALLY, Tally
from hearthnet.ledger.follow.history import DISPLACED, ENTRY
from hearthnet.ledger.follow.messages import BRANCH, PAGE_VERDICTS, Branch
from hearthnet.ledger.follow.receipts import FORMER
from hearthnet.ledger.records import Verdict
from hearthnet.ledger.roster import Roster, extend_verdict_chain
from hearthnet.net.runtime import PeerError
from hearthnet.net.sqlite_file import StoreError, read_values
from hearthnet.net.store import Store
from hearthnet.node.errors import SetupError
from hearthnet.node.folder import Folder
from hearthnet.node.state import newest_block


class _Status(msgspec.Struct):
    id: str
    height: int
    verdicts: int


@dataclass(frozen=True)
class Seen:
    height: int
    """A stopped host may have seen more blocks than this, but no more verdicts than `verdict_count`."""
    verdict_count: int
    verdicts: list[Verdict]
    """Those of the verdicts asked for that the node has stored. Two branches may share a number."""
    tallies: Sequence[Tally] = ()
    """Of its checkpoints and heads since the last recovery's draft. They cover verdicts never fetched."""
    heads: Sequence[Head] = ()
    """Those since that draft which it has kept, or which witnesses have shown it."""


def seen_by(folder: Folder, after: int, given_up: int = 0) -> Seen:
    """`after` is the last verdict that isn't wanted, and `given_up` the date of the last recovery's draft."""
    try:
        rows = _rows(folder, disk.VERDICTS, after + 1)
        head, roster = checkpoints.read(folder.genesis, folder.checkpoint)
        entries, receipts = [ENTRY.decode(row) for row in rows], _receipts(folder, given_up)
        # A verdict of then that its branch lacks was lost in a rollback, and no one has agreed to that.
        unsettled = range(given_up + 1, max((each.time for each in receipts), default=0) + 1)
        displaced = DISPLACED.decode(saved) if (saved := folder.stored(disk.DISPLACED)) else ()
        stored = (*displaced, *(verdict for _, verdict in entries))
        found = [verdict for verdict in stored if verdict.seq > after and verdict.time in unsettled]
        verdicts = sorted(dict.fromkeys(found + _on_own_branch(entries, head, roster)), key=attrgetter("seq"))
        block, replaced = newest_block(folder, folder.genesis), _rows(folder, disk.TALLIES)
        tallies = [*map(TALLY.decode, replaced), Tally(roster.verdict_count, roster.verdict_chain, head.date)]
        heads = [each for each in (head, block.head, *receipts, *_shown(folder)) if each.date > given_up]
    except (StoreError, PeerError) as error:
        raise _unreadable(folder, error) from error
    reports = [(block.head.height, block.verdicts), (0, marks.read(folder.mark).most_verdicts)]
    tallies = [tally for tally in tallies if tally.date > given_up]
    tallies += [Tally(each.past.verdicts, each.past.chain, each.date) for each in heads if each.past]
    reports += [(0, verdict.seq) for verdict in verdicts] + [(0, tally.verdict_count) for tally in tallies]
    with suppress(OSError, msgspec.DecodeError):
        if (status := folder.ask("/status", _Status)).id == folder.key.id.hex():
            reports.append((status.height, status.verdicts))
    height, count = map(max, zip(*reports, strict=True))
    return Seen(height, count, verdicts, tallies, heads)


def last_page(store: Store, head: Head, roster: Roster) -> list[Verdict]:
    """The roster's last verdicts, as far back as the store has them."""
    stop = roster.verdict_count + 1
    with suppress(PeerError):
        rows = disk.VERDICTS.scan(store, max(1, stop - PAGE_VERDICTS), stop)
        return _on_own_branch([ENTRY.decode(row) for _, row in rows], head, roster)[::-1]
    return []


def recoveries_seen_by(folder: Folder) -> dict[bytes, Branch]:
    try:
        return known_recoveries(folder.stored)
    except (StoreError, PeerError) as error:
        raise _unreadable(folder, error) from error


def liveliness(folder: Folder) -> tuple[bool, float]:
    """It tells a node's folder from its copies: whether it runs, and the date of its newest block.

    One that can't be read may be the newest.
    """
    with suppress(OSError, SetupError, StoreError, PeerError):
        return bool(folder.lock.holder()), newest_block(folder, folder.genesis).head.date
    return False, inf


def _unreadable(folder: Folder, error: Exception) -> SetupError:
    return SetupError(
        f"can't tell what the node in {folder.path} has seen: {error}. It may have verdicts that a recovery "
        "would lose. To go on without them, move that folder away from your nodes' folders"
    )


def _receipts(folder: Folder, given_up: int) -> list[Head]:
    proven = [BRANCH.decode(row) for row in _rows(folder, disk.RECEIPTS, given_up)]
    proven += FORMER.decode(former) if (former := folder.stored(disk.FORMER_RECEIPTS)) else ()
    return [each.head for each in proven]


def _shown(folder: Folder) -> list[Head]:
    """What others have shown a relay of blocks that it lacks."""
    rows = map(folder.stored, (disk.LATER, disk.BEYOND, disk.RIVAL, disk.FULLEST))
    return [BRANCH.decode(row).head for row in rows if row]


def _rows(folder: Folder, table: disk.Table, first: int = 0) -> list[bytes]:
    return read_values(folder.store_path, table.key(first), table.key(2**63))


def _on_own_branch(entries: Sequence[tuple[bytes, Verdict]], head: Head, roster: Roster) -> list[Verdict]:
    """A store keeps the verdicts of a branch that its node has left, until others take their numbers."""
    chain, verdicts = roster.verdict_chain, []
    for before, verdict in reversed(entries):
        if verdict.seq > roster.verdict_count:
            if verdict.time > head.time:
                verdicts.append(verdict)
        elif extend_verdict_chain(before, verdict) == chain:
            chain = before
            verdicts.append(verdict)
    return verdicts
