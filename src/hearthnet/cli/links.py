"""Links that fit in a chat message.

A genesis and a checkpoint don't. So a short link names the network, and relays that its sender runs. Those
are trusted as the sender is: one gives the genesis, and the ledger is followed through them alone.
"""

import contextlib
import os
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from hearthnet.cli.terminal import note
from hearthnet.crypto.hashing import digest
from hearthnet.crypto.signing import SigningKey
from hearthnet.ledger.follow import checkpoints
from hearthnet.net.runtime import Runtime
from hearthnet.net.wire import Digest, Id, Record, encode
from hearthnet.node import system
from hearthnet.node.condition import command
from hearthnet.node.dials import Dials
from hearthnet.node.errors import SetupError
from hearthnet.node.files import exists, read_bytes, write_file
from hearthnet.node.folder import Folder
from hearthnet.node.invitation_links import Ticket, accept, check
from hearthnet.node.joining import (
    LINK_PREFIX,
    JoinFile,
    check_join_file,
    join,
    needs_no_link,
    pack_link,
    parse_join_file,
    read_source,
    unpack_link,
)
from hearthnet.node.secrets_file import secrets_in
from hearthnet.node.sides_file import borrow_sides
from hearthnet.node.visit import Visit, visit
from hearthnet.relay.checkup import ask_relays
from hearthnet.relay.reach import Founding, WantGenesis

_PREFIX = f"{LINK_PREFIX}via:"
_MAX_RELAYS = 4
_MAX_SOURCES = 16
# The blocks that a gateway waits for its own entries, before it asks a link again.
_LEASE_BLOCKS = 2


class _Link(Record):
    network: Digest
    relays: dict[Id, str]
    invitation: bytes
    operator: Id | None = None
    """Who runs those relays, since a roster that lacks them can't say. An earlier release's link has none."""
    secret: Id | None = None


class Offer(NamedTuple):
    file: JoinFile
    names: list[bytes]
    """Those by which a folder remembers the file, address or short link that gave it."""


def short_link(offer: JoinFile, sender: Folder) -> str | None:
    """None if the sender runs no relay."""
    if sender.config.role == "gateway":
        return None
    _, roster = checkpoints.read(offer.genesis, offer.checkpoint)
    own = [(relay.id, relay.address) for relay in roster.relays() if relay.operator == sender.operator.id]
    link = _Link(roster.network, dict(own[:_MAX_RELAYS]), offer.invitation, sender.operator.id, offer.secret)
    return _PREFIX + pack_link(link) if own else None


def is_short(link: str) -> bool:
    return _PREFIX in link


def relays_in(source: str, folder: Folder) -> dict[bytes, str]:
    """Only a link's addresses. A node can't join by one that is older than its last recovery."""
    if (text := read_source(source, (folder.hidden_by or folder).download_proxy)).startswith(_PREFIX):
        link = unpack_link(text.removeprefix(_PREFIX), _Link)
        if link.network != folder.genesis.network():
            raise SetupError(f"that link is for another network than {folder.path} is in")
        return folder.permitted(link.relays)
    check_join_file(folder, offer := parse_join_file(text, source))
    roster = checkpoints.read(offer.genesis, offer.checkpoint)[1]
    return folder.permitted({relay.id: relay.address for relay in roster.relays()})


def network_of(source: str, folder: Folder) -> bytes | None:
    """The one that `--join` names, without dialling a relay. None if this release can't parse its text.

    Raises SetupError if there is no text to look at.
    """
    if os.path.exists(source) and not os.path.isfile(source):
        raise SetupError(f"{source} can be read only once")
    text = read_source(source, folder.download_proxy)
    with contextlib.suppress(SetupError):
        if text.startswith(_PREFIX):
            return unpack_link(text.removeprefix(_PREFIX), _Link).network
        return parse_join_file(text, source).genesis.network()
    return None


def read_offer(source: str, folder: Folder) -> Offer:
    """Fetch and check what `--join` names. `folder` says how to connect.

    A node that is in the network already starts from its folder if that brings nothing. `--join` may be in
    the command of every start, and a halted ledger may be waiting for this very node. An address or file that
    has never worked here may be meant for another network.
    """
    link, network = None, None
    names = [] if LINK_PREFIX in source else [_name(os.fsencode(source))]
    try:
        text = read_source(source, folder.download_proxy)
        if text.startswith(_PREFIX):
            link = unpack_link(text.removeprefix(_PREFIX), _Link)
            network = link.network
            names.append(_name(encode((link.network, link.relays, link.invitation))))
            file = system.run(_fetch(link, folder, used=names[-1] in _sources(folder)))
        else:
            file = parse_join_file(text, source)
            network = file.genesis.network()
        check_join_file(folder, file)
    except SetupError as error:
        joined = exists(folder.genesis_path) and network in (None, folder.genesis.network())
        if not (joined and (link or _has_worked(names, folder))):
            raise
        _go_without(error, folder)
        names = [name for name in names if name in _sources(folder)]  # The others have yet to give anything.
        file = replace(JoinFile.of(folder.genesis), invitation=link.invitation if link else b"")
    return Offer(replace(file, secret=link.secret) if link else file, names)


def take_offer(offer: Offer, folder: Folder) -> None:
    """Keep what it brings. Neither a full disk nor a file that once worked stops a restart."""
    joined, known = exists(folder.genesis_path), _sources(folder)
    ticket, before = Ticket.read(offer.file.invitation), folder.invitation
    try:
        join(folder, replace(offer.file, invitation=b"") if ticket else offer.file, folder.config.role)
    except SetupError as error:
        if not (joined and (isinstance(error.__cause__, OSError) or _has_worked(offer.names, folder))):
            raise
        _go_without(error, folder)
        return
    if ticket and folder.config.role != "gateway":
        visit(folder, partial(accept, ticket))
    elif folder.invitation != before:
        visit(folder, check)
    if new := [name for name in offer.names if name not in known]:
        with contextlib.suppress(SetupError):
            write_file(folder.source_path, b"".join([*new, *known][:_MAX_SOURCES]))


def _go_without(error: SetupError, folder: Folder) -> None:
    cause = str(error).splitlines()[0]
    note(f"Starting from what {folder.path} holds, since --join brought nothing newer: {cause}")


def _has_worked(names: list[bytes], folder: Folder) -> bool:
    return not set(names).isdisjoint(_sources(folder))


def _sources(folder: Folder) -> list[bytes]:
    """The newest comes first."""
    names, size = read_bytes(folder.source_path) if exists(folder.source_path) else b"", len(_name(b""))
    return [names[start : start + size] for start in range(0, len(names), size)]


def _name(source: bytes) -> bytes:
    """Only a digest is kept, since an address may hold a password."""
    return digest(b"join source", source)


def _admitted(folder: Folder, runtime: Runtime, link: _Link) -> dict[bytes, str]:
    """A link's relay sees the address like any other, so it goes on that side before it is dialled."""
    if not link.operator:
        raise SetupError(
            "that link is from an earlier release, and doesn't say whose relay would see your address. "
            "Ask for a new link, or a join file"
        )
    joined, relays = exists(folder.genesis_path), folder.permitted(link.relays)
    if link.invitation and not joined:  # It is short even in a club, where its relay would stay an entry.
        raise SetupError("that link invites a host or relay; for a gateway, use: hearthnet network share")
    with contextlib.ExitStack() as closing:
        ledger = closing.enter_context(contextlib.closing(Visit(folder))).ledger if joined else None
        sides = closing.enter_context(borrow_sides(folder, runtime, ledger, must_save=True))
        # Guard: test_a_readers_link_is_not_dialled_until_the_user_starts_afresh
        # Without it: if admitted := relays:
        if admitted := sides.admit(relays):
            sides.take_word(min(admitted), link.operator)
            return admitted
    raise SetupError(
        "the link's relay must not see your address, since its operator may have read your prompts, or is a "
        f"trusted juror's. Ask for a join file, or run: {command(folder, 'start-afresh', '--link', 'LINK')}"
    )


async def _fetch(link: _Link, folder: Folder, used: bool) -> JoinFile:
    """A link that was `used` here before leads wherever its relays are today, which may be a second ledger.

    That is no owner's choice of a branch, so a relay that has no need of a link gets no checkpoint from it.
    """
    new_keys = {SigningKey(link.secret).id} - secrets_in(folder).keys() if link.secret else set()
    if (used or new_keys) and folder.config.role == "gateway" and exists(folder.genesis_path):
        # The sender's relay would see each start, and its host may read the prompts that follow.
        with contextlib.closing(Visit(folder)) as visitor:
            leased = await visitor.follow(_LEASE_BLOCKS, widen=False)
            # A secret that fits shows that its own entries have the link's ledger.
            if leased and (used or new_keys.intersection(visitor.ledger.roster.gate.keys)):
                return JoinFile.of(folder.genesis, visitor.checkpoint())
    if not (relays := folder.permitted(link.relays)):
        raise SetupError("the link's relay is not among your `entries`; add it, or ask for a join file")
    runtime = Dials(folder, None, lambda relay: relay in relays).runtime
    if folder.config.role == "gateway":
        relays = _admitted(folder, runtime, link)
    replies = await ask_relays(runtime, relays, WantGenesis())
    found = [reply.genesis for reply in replies.values() if isinstance(reply, Founding)]
    if not (genesis := next((each for each in found if each.network() == link.network), None)):
        causes = " ".join(reply for reply in replies.values() if isinstance(reply, str))
        raise SetupError(
            f"the link's relay at {min(relays.values())} did not answer; try again, or ask for a join file. "
            f"{causes}"
        )
    with contextlib.closing(Visit(folder, genesis, relays)) as visitor:
        try:
            await visitor.catch_up()
        except SetupError as error:
            # A halted ledger may be waiting for a node that is restored from its keys, or for any witness.
            restored = folder.config.role != "gateway" and exists(folder.key_path)
            witness = folder.config.role == "host" and not link.invitation
            if not ((restored or witness) and visitor.at_halt) or exists(folder.genesis_path):
                raise SetupError(str(error)) from error
        visitor.admitted(relays)  # By now the roster names their operator.
        # Guard: test_only_a_new_short_link_takes_a_relay_off_its_ledger
        # Without it: keeps = False
        keeps = used and needs_no_link(folder, visitor.ledger.given_up)
        checkpoint = b"" if keeps else visitor.checkpoint()
        return replace(JoinFile.of(genesis, checkpoint), invitation=link.invitation)
