"""A join file or link, with which a node comes into a network.

It is trusted as its sender is, because it decides which ledger a node follows. In a private network, a
user's is secret too.
"""

import base64
import http.client
import os
import time
import zlib
from contextlib import suppress
from pathlib import Path
from typing import Literal, TypeVar
from urllib.parse import urlsplit
from urllib.request import BaseHandler, ProxyHandler, Request, build_opener, getproxies

import msgspec

from hearthnet.ledger.follow import checkpoints, disk, marks
from hearthnet.ledger.follow.blocks import Head
from hearthnet.ledger.records import Genesis
from hearthnet.ledger.state.founding import GenesisError, check_genesis
from hearthnet.ledger.state.transactions import Invite, Offer, well_formed
from hearthnet.net.dialling import DIRECT, Proxy, named_proxies, proxy_for
from hearthnet.net.runtime import PeerError
from hearthnet.net.sqlite_file import StoreError
from hearthnet.net.wire import Id
from hearthnet.node.errors import SetupError
from hearthnet.node.files import MAX_FILE_BYTES, exists, read_text, write_file, write_json
from hearthnet.node.folder import Folder, network_name
from hearthnet.node.secrets_file import save_secret
from hearthnet.node.state import has_bypassed, newest_block, note_founding, recovered_at

T = TypeVar("T")

LINK_PREFIX = "hearthnet:"
# The age up to which a given checkpoint replaces a node's own.
FRESH_SECONDS = 24 * 3600
_FETCH_SECONDS = 30
# What people and chat programs put around a link.
_QUOTES = "\"'`<>\u2018\u2019\u201c\u201d"


class JoinFile(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    version: Literal[1] = 1
    network: str
    """The genesis's id. A genesis that was changed at all is another network, which no one else is in."""
    genesis: Genesis
    checkpoint: bytes = b""
    """A recent head and roster, since the founders' addresses may be gone."""
    invitation: bytes = b""
    secret: Id | None = None
    """A private network's."""

    @classmethod
    def of(cls, genesis: Genesis, checkpoint: bytes = b"") -> "JoinFile":
        return cls(network=genesis.network().hex(), genesis=genesis, checkpoint=checkpoint)

    def __post_init__(self) -> None:
        if self.network != self.genesis.network().hex():
            raise ValueError("its genesis has been edited, or is from another release")

    def link(self) -> str:
        return LINK_PREFIX + pack_link(self)


def read_source(source: str, proxy: Proxy | None) -> str:
    """A link, or the text at an https address or in a file: a link, a join file or a bare genesis.

    `proxy` is the node's setting. With None, it downloads as other programs do.
    """
    source = source.strip().strip(_QUOTES)
    if source.startswith(LINK_PREFIX):
        return source
    if source.startswith("http://"):
        raise SetupError("a join file could be swapped on its way over http; use https, or a file")
    is_url = source.startswith("https://")
    text = _download(source, proxy) if is_url else read_text(Path(os.path.expanduser(source)))
    return text.strip().strip(_QUOTES)


def parse_join_file(text: str, source: str) -> JoinFile:
    if text.startswith(LINK_PREFIX):
        return unpack_link(text.removeprefix(LINK_PREFIX), JoinFile)
    try:
        if "founders" in msgspec.json.decode(text, type=dict[str, msgspec.Raw]):
            return JoinFile.of(msgspec.json.decode(text, type=Genesis))
        return msgspec.json.decode(text, type=JoinFile)
    except (msgspec.DecodeError, RecursionError) as error:
        raise SetupError(
            f"{source} is not a join file that this release can read: {error if text else 'it is empty'}; "
            "ask for it again, and save it unchanged"
        ) from error


def pack_link(value: object) -> str:
    return base64.urlsafe_b64encode(zlib.compress(msgspec.msgpack.encode(value), 9)).decode().rstrip("=")


def unpack_link(text: str, kind: type[T]) -> T:
    try:
        # Mail and chat programs break long lines.
        packed = base64.urlsafe_b64decode("".join(text.split()) + "==")
        unpacker = zlib.decompressobj()
        data = unpacker.decompress(packed, MAX_FILE_BYTES)
        if not unpacker.eof:
            raise ValueError("it ends early")
        return msgspec.msgpack.decode(data, type=kind)
    except (ValueError, zlib.error, msgspec.DecodeError, RecursionError) as error:
        raise SetupError(f"the link is damaged ({error}); copy all of it, or ask for a file") from error


class _EachHop(BaseHandler):
    """Checks the first address, and each that a redirect leads to."""

    def __init__(self, proxy: Proxy | None) -> None:
        self._proxy = proxy

    def default_open(self, request: Request) -> None:
        address = urlsplit(request.full_url)
        # One hop over http would let anyone on its way choose the next.
        if address.scheme != "https":
            raise ValueError("it leads away from https")
        # urllib follows only HTTPS_PROXY, and going round the user's proxy would show their address.
        if self._proxy is not None:
            wanted = proxy_for(self._proxy, address.hostname or "", address.port or 443)
            if wanted and (self._proxy or wanted != _download_proxies().get("https")):
                raise ValueError("it can't go through your proxy")


def _download_proxies() -> dict[str, str]:
    return getproxies() | named_proxies()


def _download(url: str, proxy: Proxy | None) -> str:
    opener = build_opener(_EachHop(proxy), ProxyHandler({} if proxy == DIRECT else _download_proxies()))
    try:
        with opener.open(url, timeout=_FETCH_SECONDS) as reply:
            text: str = reply.read(MAX_FILE_BYTES).decode("utf-8-sig")
    except (OSError, ValueError, http.client.HTTPException) as error:
        raise SetupError(f"can't fetch {url}: {error}; download the file and give its path") from error
    return text


def check_join_file(folder: Folder, offer: JoinFile) -> None:
    """Refuse a file that is unsound, or is for another network or node than `folder`'s."""
    if not exists(folder.genesis_path):
        try:
            check_genesis(offer.genesis)
        except GenesisError as error:
            raise SetupError(f"the join file's genesis is unsound ({error}); ask for another") from error
    elif folder.genesis.network() != offer.genesis.network():
        raise SetupError(
            f"{folder.path} belongs to {network_name(folder.genesis)}, "
            f"and this is {network_name(offer.genesis)}; use another --dir"
        )
    if offer.checkpoint:
        try:
            checkpoints.read(offer.genesis, offer.checkpoint)
        except PeerError as error:
            raise SetupError("the join file's checkpoint is damaged; ask for another") from error


def join(folder: Folder, offer: JoinFile, role: str) -> None:
    """Keep what a checked join file brings."""
    if offer.secret and role == "gateway":
        save_secret(folder, offer.secret)
    if offer.invitation and role != "gateway":
        _check_invitation(folder, offer.invitation)
        folder.write_invitation(offer.invitation)
    if exists(folder.store_path):
        _keep_genesis(folder, offer)  # The store is compared with the checkpoint, and that needs it.
    if offer.checkpoint:
        _take_checkpoint(folder, offer, role)
    _keep_genesis(folder, offer)


def needs_no_link(folder: Folder, drafted: int) -> bool:
    """Whether this is a relay that has all its blocks, and knows of no other branch.

    `drafted` dates the last recovery where the link leads. If that is news, the founders chose that branch.
    A copy is no exception, since it may be the last to have a verdict.
    """
    mark = marks.read(folder.mark)
    if not (mark.block and exists(folder.genesis_path)) or drafted > recovered_at(folder):
        return False
    with suppress(PeerError, StoreError):
        if newest_block(folder, folder.genesis) == mark.block and not folder.stored(disk.RIVAL):
            return bool(folder.stored(disk.STEPS.key(mark.block.head.height)))
    return False


def _keep_genesis(folder: Folder, offer: JoinFile) -> None:
    if not exists(folder.genesis_path):
        note_founding(folder, offer.genesis)
        write_file(folder.network_path, f"{offer.network}\n".encode())
        write_json(folder.genesis_path, offer.genesis)


def _take_checkpoint(folder: Folder, offer: JoinFile, role: str) -> None:
    """A fresh one replaces the node's own even if that is higher, since a false chain can be any height.

    One that is stale, or no later than the last link or recovery, must not take the node back. A relay's own
    bounds its votes, so it goes back only if its blocks show that it is on another chain.
    """
    head, roster = checkpoints.read(offer.genesis, offer.checkpoint)
    given = folder.path / "joined"
    takes = True
    with suppress(PeerError):
        own = newest_block(folder, offer.genesis).head
        # Guard: test_a_link_whose_block_a_recovery_gave_up_changes_nothing
        if folder.checkpoint and _is_outdated(head, [_last_given(given), recovered_at(folder)]):
            return
        if head.height <= own.height:
            fresh = time.time() - head.date / 1000 < FRESH_SECONDS
            takes = fresh and (role != "relay" or has_bypassed(folder, offer.checkpoint))
    if takes:
        write_file(folder.checkpoint_path, checkpoints.pack(head, roster))
    # Also if it was not needed, since a recovery may yet give up its block.
    write_file(given, f"{head.date}\n".encode())


def _last_given(path: Path) -> int:
    text = read_text(path).strip() if exists(path) else ""
    return int(text) if text.isdecimal() else 0


def _is_outdated(head: Head, dates: list[int]) -> bool:
    """A false chain may have dates far in the future, which must not bar its cure."""
    return any(head.date == date or head.date < date <= 1000 * time.time() for date in dates)


def _check_invitation(folder: Folder, invitation: bytes) -> None:
    if not (found := well_formed(invitation)):
        raise SetupError("the join file's invitation is damaged; ask for another")
    match found.body:
        case Invite(invitee) | Offer(invitee) if invitee == folder.key.id:
            return
    raise SetupError(
        f"the join file invites another node than the one in {folder.path}; "
        f"give that node's --dir, or have a member run: hearthnet network invite {folder.key.id.hex()}"
    )
