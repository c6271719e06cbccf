"""How far a node, running or not, has seen the ledger go. A recovery must not lose that unawares."""

from contextlib import suppress
from dataclasses import dataclass

import msgspec

from hearthnet.ledger.follow import checkpoints, disk, marks
from hearthnet.ledger.follow.history import ENTRY
from hearthnet.ledger.records import Verdict
from hearthnet.net.runtime import PeerError
from hearthnet.net.sqlite_file import StoreError, read_values
from hearthnet.node.client import fetch
from hearthnet.node.errors import SetupError
from hearthnet.node.folder import Folder

_LOCAL_SECONDS = 3.0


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
    """Those of the verdicts asked for that the node has stored."""


def seen_by(folder: Folder, after: int) -> Seen:
    """`after` is the number of the last verdict that isn't wanted."""
    try:
        rows = read_values(folder.store_path, disk.VERDICTS.key(after + 1), disk.VERDICTS.key(2**63))
        verdicts = [ENTRY.decode(row)[1] for row in rows]
        head, roster = checkpoints.read(folder.genesis, folder.checkpoint)
    except (StoreError, PeerError) as error:
        raise SetupError(f"can't tell what the node in {folder.path} has seen: {error}") from error
    reports = [(head.height, roster.verdict_count), *((0, verdict.seq) for verdict in verdicts)]
    if block := marks.read(folder.mark).above(head):
        reports.append((block.head.height, block.verdicts))
    with suppress(OSError, msgspec.DecodeError):
        reply = fetch(f"http://{folder.config.http}/status", _LOCAL_SECONDS, folder.config.api_key)
        if (status := msgspec.json.decode(reply, type=_Status)).id == folder.key.id.hex():
            reports.append((status.height, status.verdicts))
    height, count = map(max, zip(*reports, strict=True))
    return Seen(height, count, verdicts)
