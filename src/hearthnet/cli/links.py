"""Links that fit in a chat message.

A genesis and a checkpoint don't. So a short link names the network, and relays that its sender runs. Those
are trusted as the sender is: one gives the genesis, and the ledger is followed through them alone.
"""

import asyncio
import contextlib
import os

from msgspec.structs import replace

from hearthnet.cli.terminal import note
from hearthnet.crypto.hashing import digest
from hearthnet.ledger.follow import checkpoints
from hearthnet.net.sockets import SocketRuntime
from hearthnet.net.wire import Digest, Id, Record
from hearthnet.node import system
from hearthnet.node.errors import SetupError, UnreachableError
from hearthnet.node.files import read_bytes, write_file
from hearthnet.node.folder import Folder
from hearthnet.node.joining import LINK_PREFIX, JoinFile, pack_link, parse_join_file, read_source, unpack_link
from hearthnet.node.visit import Visit
from hearthnet.relay.checkup import ask_relays
from hearthnet.relay.reach import Founding, WantGenesis

_PREFIX = f"{LINK_PREFIX}via:"
_MAX_RELAYS = 4
_MAX_SOURCES = 16


class _Link(Record):
    network: Digest
    relays: dict[Id, str]
    invitation: bytes


def short_link(offer: JoinFile, sender: Folder) -> str | None:
    """None if the sender runs no relay."""
    if sender.config.role == "gateway":
        return None
    _, roster = checkpoints.read(offer.genesis, offer.checkpoint)
    own = [(relay.id, relay.address) for relay in roster.relays() if relay.operator == sender.operator.id]
    link = _Link(roster.network, dict(own[:_MAX_RELAYS]), offer.invitation)
    return _PREFIX + pack_link(link) if own else None


def read_offer(source: str, folder: Folder) -> JoinFile:
    """`folder` says how to connect.

    A node that is in the network already starts from its folder if nothing can be fetched. `--join` may be in
    the command of every start, and a halted ledger may be waiting for this very node. An address or file that
    has never worked here may be meant for another network.
    """
    link = None
    try:
        text = read_source(source, folder.proxy if folder.config.role == "gateway" else None)
        if not text.startswith(_PREFIX):
            return parse_join_file(text, source)
        link = unpack_link(text.removeprefix(_PREFIX), _Link)
        return system.run(_fetch(link, folder))
    except SetupError as error:
        absent = isinstance(error, UnreachableError) or isinstance(error.__cause__, OSError)
        if not (absent and folder.genesis_path.exists()):
            raise
        if link.network != folder.genesis.network() if link else not _has_worked(source, folder):
            raise
        cause = str(error).splitlines()[0]
        note(f"Starting from what {folder.path} holds, since --join brought nothing newer: {cause}")
        return replace(JoinFile.of(folder.genesis), invitation=link.invitation if link else b"")


def note_source(source: str, folder: Folder) -> None:
    """It has given a file of the folder's network. Only its digest is kept, since it may hold a password."""
    if LINK_PREFIX not in source and not _has_worked(source, folder):
        with contextlib.suppress(SetupError):  # A full disk must not stop a restart.
            write_file(folder.source_path, b"".join([_name(source), *_sources(folder)][:_MAX_SOURCES]))


def _has_worked(source: str, folder: Folder) -> bool:
    return _name(source) in _sources(folder)


def _sources(folder: Folder) -> list[bytes]:
    """The newest comes first."""
    names, size = read_bytes(folder.source_path) if folder.source_path.exists() else b"", len(_name(""))
    return [names[start : start + size] for start in range(0, len(names), size)]


def _name(source: str) -> bytes:
    return digest(b"join source", os.fsencode(source))


async def _fetch(link: _Link, folder: Folder) -> JoinFile:
    if not (relays := folder.permitted(link.relays)):
        raise UnreachableError("the link's relay is not among your `entries`; add it, or ask for a join file")
    runtime = SocketRuntime(asyncio.get_running_loop(), proxy=folder.proxy)
    replies = await ask_relays(runtime, relays, WantGenesis())
    found = [reply.genesis for reply in replies.values() if isinstance(reply, Founding)]
    if not (genesis := next((each for each in found if each.network() == link.network), None)):
        causes = " ".join(reply for reply in replies.values() if isinstance(reply, str))
        raise UnreachableError(
            f"the link's relay at {min(relays.values())} did not answer; ask for a join file. {causes}"
        )
    with contextlib.closing(Visit(folder, genesis, relays)) as visitor:
        try:
            await visitor.catch_up()
        except SetupError as error:
            # A halted ledger may be waiting for a relay that is being restored from its keys.
            restored = folder.config.role == "relay" and folder.key_path.exists()
            if not (restored and visitor.at_halt) or folder.genesis_path.exists():
                raise UnreachableError(str(error)) from error
        return replace(JoinFile.of(genesis, visitor.checkpoint()), invitation=link.invitation)
