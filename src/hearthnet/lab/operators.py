"""What founders and volunteers do to a stopped node on a simulated machine, each as its command does it."""

from collections.abc import Collection, Sequence

from msgspec.structs import replace

from hearthnet.crypto.signing import SigningKey
from hearthnet.lab.world import Machine
from hearthnet.ledger.consensus import recovery
from hearthnet.ledger.follow import checkpoints, disk, marks
from hearthnet.ledger.follow.archive import Archive
from hearthnet.ledger.follow.blocks import Recovery
from hearthnet.ledger.follow.messages import Loss
from hearthnet.ledger.follow.tracker import Tracker
from hearthnet.ledger.records import Genesis

# All that a relay has once it is restored from its keys.
KEYS_ALONE = {disk.MARK: marks.pack(marks.Mark(Loss.BLOCKS))}


def give_link(genesis: Genesis, machine: Machine, friend: Tracker) -> None:
    """Have the node trust a join link that `friend` made."""
    checkpoints.trust(genesis, machine.store, checkpoints.pack(friend.head, friend.roster))
    machine.store.replace(machine.store.items)


def draft_recovery(
    genesis: Genesis,
    machine: Machine,
    ledger: Tracker,
    gone: Collection[bytes],
    keys: Sequence[SigningKey],
    witnesses: int = 0,
) -> Recovery:
    """At the relay that has this ledger, forfeiting nothing. Just enough of the `keys` sign it."""
    earlier = recovery.with_forerunners(Archive(machine.store).recoveries.values())
    draft = recovery.propose(genesis, ledger.roster, ledger.height, gone, int(1000 * machine.wall()), earlier)
    draft = replace(draft, witnesses=witnesses)
    for key in keys[: ledger.roster.founders.threshold]:
        draft = recovery.signed(genesis, draft, key)
    return draft


def apply_recovery(genesis: Genesis, machine: Machine, draft: Recovery) -> None:
    recovery.install(genesis, machine.store, draft)
    machine.store.replace(machine.store.items)
