"""The keys of a follower's last committees. Relays that lack a hand-over need them to check its receipts.

A hand-over names its successor only by a digest. `consensus.beyond` is the other side.
"""

from collections import deque
from collections.abc import Sequence

from msgspec.structs import replace

from hearthnet.ledger.follow import disk
from hearthnet.ledger.follow.blocks import Head, Past, Proof
from hearthnet.ledger.follow.committee import Committee
from hearthnet.ledger.follow.messages import PAGE_PROOFS, Branch, Handover, Handovers, Signers
from hearthnet.net.store import Store
from hearthnet.net.wire import Codec, encode

# As many as one message can lead through. They take 240 KB with 151 seats, and span five hours of new draws.
MAX_KEPT = PAGE_PROOFS

_SIGNERS: Codec[Signers] = Codec(Signers)


class KeptSigners:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._unsaved: deque[tuple[Past, Committee]] = deque(maxlen=MAX_KEPT)

    def note(self, past: Past | None, committee: Committee) -> None:
        """It signs the heads with this `past`. A leap passes thousands, so only `save` writes."""
        if past and past.handover:
            self._unsaved.append((past, committee))

    def save(self) -> None:
        new = {_key(past): committee for past, committee in self._unsaved if not self._store.get(_key(past))}
        self._unsaved.clear()
        if new:
            rows = {key: encode(Signers(each.keys, each.founders)) for key, each in new.items()}
            oldest = sorted([*rows, *(key for key, _ in disk.SIGNERS.scan(self._store))])[:-MAX_KEPT]
            self._store.write(rows | dict.fromkeys(oldest))

    def with_keys(self, receipt: Branch, handovers: Sequence[Branch]) -> Branch | None:
        """With those that lead to it through these hand-overs, if all are kept, or else with its own."""
        seated = [self._get(each.head.next_past()) for each in handovers]
        line = [(each.head, each.proof, it) for each, it in zip(handovers, seated, strict=True) if it]
        named = [each.head.past and each.head.past.handover for each in (*handovers[1:], receipt)]
        if named == [head.digest() for head, _, _ in line]:
            return replace(receipt, lineage=page_of(line))
        return replace(receipt, signers=own) if (own := self._get(receipt.head.past)) else None

    def _get(self, past: Past | None) -> Signers | None:
        return _SIGNERS.decode(saved) if past and (saved := self._store.get(_key(past))) else None


def page_of(line: Sequence[tuple[Head, Proof, Signers | Committee]]) -> Handovers:
    """Of these hand-overs, each with the committee that it seats."""
    keys = dict(enumerate(dict.fromkeys(key for _, _, seated in line for key in seated.keys)))
    number = {key: number for number, key in keys.items()}.__getitem__
    handovers = (Handover(head, proof, tuple(map(number, it.keys)), it.founders) for head, proof, it in line)
    return Handovers(0, tuple(handovers), keys, None)


def _key(past: Past) -> bytes:
    return disk.SIGNERS.key(past.time, past.handover[:8])
