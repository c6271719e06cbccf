"""A head and its roster: where a node has been, or where a join file says that the ledger is.

A node keeps its newest checkpoint beside its keys, so that it outlasts the loss of the store. A follower
starts from one as it would from the genesis, so it must come from someone the user trusts. A relay checks
every hand-over since the genesis, so that it can show them to others, and takes the checkpoint as a floor: it
neither votes nor serves below it, and gives up a chain that doesn't contain it.
"""

from contextlib import suppress

from msgspec import Raw

from hearthnet.crypto.hashing import digest
from hearthnet.ledger.follow import disk
from hearthnet.ledger.follow.archive import Archive
from hearthnet.ledger.follow.blocks import Head, genesis_head
from hearthnet.ledger.follow.committee import BLS, Committee, committee_of
from hearthnet.ledger.follow.receipts import prune_for_link
from hearthnet.ledger.records import Genesis
from hearthnet.ledger.roster import Roster, RosterImage
from hearthnet.ledger.state.book import genesis_image
from hearthnet.net.runtime import PeerError
from hearthnet.net.store import Store
from hearthnet.net.wire import Codec, Count, Digest, Record, encode


class _Saved(Record, tag=1):
    """Format 1, and the content of format 2."""

    network: bytes
    head: Head
    image: RosterImage


class _Counted(Record):
    """How a `RosterImage` begins. Skipping a large roster's nodes is far quicker than reading them."""

    nodes: Raw
    models: Raw
    epochs: Raw
    verdict_count: int
    verdict_chain: bytes


class _Glanced(Record, tag=1):
    """A `_Saved`, for its `Tally`."""

    network: bytes
    head: Head
    image: _Counted


class _Sealed(Record, tag=2):
    saved: bytes
    checksum: Digest


class Tally(Record):
    """What is kept of a replaced checkpoint. A node may know of a verdict by nothing else."""

    verdict_count: Count
    verdict_chain: bytes
    date: Count


TALLY: Codec[Tally] = Codec(Tally)
_FORMATS: Codec[_Glanced | _Sealed] = Codec(_Glanced | _Sealed)
_GLANCED: Codec[_Glanced] = Codec(_Glanced)
_SAVED: Codec[_Saved] = Codec(_Saved)


def pack(head: Head, roster: Roster) -> bytes:
    saved = encode(_Saved(roster.network, head, roster.image()))
    return encode(_Sealed(saved, digest(b"checkpoint", saved)))


def read(genesis: Genesis, data: bytes) -> tuple[Head, Roster]:
    """The genesis if `data` is empty. Raises PeerError if it is damaged or belongs to another network."""
    if not data:
        return genesis_head(genesis), Roster(genesis, genesis_image(genesis))
    saved = _SAVED.decode(_unseal(data))
    if not saved.image.epochs or not saved.image.epochs[-1].committee:
        raise PeerError("a checkpoint without a committee")
    roster = Roster(genesis, saved.image)
    if saved.network != roster.network:
        raise PeerError("a checkpoint of another network")
    return saved.head, roster


def _unseal(data: bytes) -> bytes:
    saved = _FORMATS.decode(data)
    if isinstance(saved, _Glanced):
        return data
    if saved.checksum != digest(b"checkpoint", saved.saved):
        raise PeerError("a damaged checkpoint")
    return saved.saved


def save(store: Store, head: Head, roster: Roster) -> None:
    _replace(store, pack(head, roster))


def _replace(store: Store, data: bytes) -> None:
    batch = {disk.CHECKPOINT: data}
    with suppress(PeerError):  # There may be none, or a damaged one.
        old = _GLANCED.decode(_unseal(store.get(disk.CHECKPOINT) or b""))
        tally = Tally(old.image.verdict_count, old.image.verdict_chain, old.head.date)
        # Guard: test_a_node_counts_a_verdict_that_it_never_fetched_after_following_another_branch
        # Without it: pass
        batch[disk.TALLIES.key(tally.verdict_count, tally.verdict_chain)] = encode(tally)
    store.write(batch)


def load(genesis: Genesis, store: Store) -> tuple[Head, Roster]:
    return read(genesis, store.get(disk.CHECKPOINT) or b"")


def trust(genesis: Genesis, store: Store, data: bytes) -> None:
    """Make `data` the store's checkpoint. Call this before building the ledger.

    A store that is only behind it is kept, since it may be the last copy, and is checked on its way up.
    """
    disk.claim(store, genesis.network())
    if data == store.get(disk.CHECKPOINT):
        return
    head = read(genesis, data)[0]
    # In format 1 a node kept the checkpoint that it had joined with, and the store's is the newer.
    if isinstance(_FORMATS.decode(data), _Glanced) and head.height <= load(genesis, store)[0].height:
        return
    # Guard: test_a_fresh_checkpoint_beats_a_higher_chain_that_lacks_it
    if bypasses(genesis, store, data):
        disk.erase(store)
    _replace(store, data)
    prune_for_link(store, bool(disk.VERDICTS.scan(store, limit=1) or disk.TALLIES.scan(store, 1, limit=1)))


def bypasses(genesis: Genesis, store: Store, data: bytes) -> bool:
    """Whether a relay's blocks have come as far as this checkpoint without passing through it."""
    head, roster = read(genesis, data)
    archive = Archive(store)
    newest = archive.manifests[-1].head.height if archive.manifests else 0
    reached = newest >= head.height or archive.head(head.height) is not None
    return reached and not contains(genesis, archive, head, committee_of(BLS, genesis, roster).digest)


def contains(genesis: Genesis, archive: Archive, head: Head, committee: bytes) -> bool:
    """Whether a relay's archive has passed through `head`, after which this committee sat."""
    if (stored := archive.head(head.height)) is not None:
        return stored == head
    if not archive.manifests or archive.manifests[-1].head.height < head.height:
        return False
    return archive.committee(head.height, Committee(BLS, genesis, ())).digest == committee
