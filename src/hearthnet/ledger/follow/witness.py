"""A follower as a witness: it tells relays what it has seen, in case their disks have been rolled back.

Any follower shows its latest receipts. A host shows all, and signs. Relays count that if it was invited.
`consensus.witnesses` is the other side.
"""

from msgspec.structs import replace

from hearthnet.crypto.hashing import digest, u64
from hearthnet.crypto.signing import SigningKey, verify
from hearthnet.ledger.follow import disk
from hearthnet.ledger.follow.blocks import CLOCK_TOLERANCE_MS, Head, Past
from hearthnet.ledger.follow.messages import (
    MESSAGES,
    Attend,
    Branch,
    Inquiry,
    Testimony,
    Voucher,
    WantKeys,
    WantReceipts,
)
from hearthnet.ledger.follow.receipts import Receipts
from hearthnet.ledger.records import Genesis
from hearthnet.net.bucket import Bucket
from hearthnet.net.runtime import Link, Runtime
from hearthnet.net.store import Store
from hearthnet.net.wire import encode

# How many questions for receipts a host takes on one link in a second, and at once. Relays repeat open ones.
# A link may bring as many messages that fail their check.
RATION_RATE, RATION_BURST = 16, 32


def link_subject(relay: bytes) -> bytes:
    return digest(b"attendance", relay)


def testimony_subject(nonce: bytes, time: int, blank: bool = False, past: Past | None = None) -> bytes:
    return digest(b"testimony", nonce, u64(time), bytes([blank]), encode(past))


def receipt_subject(head: Head) -> bytes:
    return digest(b"receipt", head.digest())


def vouch(key: SigningKey, network: bytes, subject: bytes) -> Voucher:
    return Voucher(key.id, key.sign(_statement(network, subject)))


def is_authentic(voucher: Voucher, network: bytes, subject: bytes) -> bool:
    return verify(voucher.host, _statement(network, subject), voucher.signature)


def _statement(network: bytes, subject: bytes) -> bytes:
    return digest(b"witness", network, subject)


class Witness:
    def __init__(self, runtime: Runtime, store: Store, genesis: Genesis, receipts: Receipts) -> None:
        self._runtime = runtime
        self._store = store
        self._network, self._founded = genesis.network(), genesis.time
        self._receipts = receipts
        self.key: SigningKey | None = None
        """A host's, for when it has no link but its scouts'."""
        self.invitation = b""
        """A host's, if it has one."""
        self.look_at_store()
        self.waited_for: set[Link] = set()
        """The relays that say, since the last block, that they wait for more hosts."""
        self.seekers: set[Link] = set()
        """The relays that have gone further back along a host's branch, since its scouts' last round."""
        self._keys: dict[Link, SigningKey | None] = {}
        """Its links, each with the key that speaks on it. Gateways and scouts name no one."""
        self._stalled: set[Link] = set()
        """Those that it had when a request for the next block last went unanswered."""
        self._named: set[Link] = set()
        """The scouts' links on which a host has named itself."""
        self._questions: dict[Link, Bucket] = {}
        self._faults: dict[Link, Bucket] = {}

    @property
    def is_blank(self) -> bool:
        """Whether it has held no lease since its store was empty. It may have seen more than it knows."""
        return self._blank_since is not None

    def look_at_store(self) -> None:
        if (since := self._store.get(disk.BLANK)) == disk.UNDATED:
            self._store.write({disk.BLANK: (since := u64(max(1, int(1000 * self._runtime.wall()))))})
        self._blank_since = None if since is None else int.from_bytes(since)

    def on_first_block(self, head: Head) -> None:
        """A store that is as old as the ledger has forgotten none of it."""
        if self._founded - CLOCK_TOLERANCE_MS <= (self._blank_since or 0) <= head.date:
            self.on_caught_up()

    def link_up(self, link: Link, key: SigningKey | None) -> None:
        self._keys[link] = key
        self._attend(link)

    def link_down(self, link: Link) -> None:
        self._keys.pop(link, None)
        self._questions.pop(link, None)
        self._faults.pop(link, None)
        for links in self.waited_for, self.seekers, self._named:
            links.discard(link)

    def on_advance(self) -> None:
        self.waited_for.clear()
        self._stalled.clear()

    def on_caught_up(self) -> None:
        self._blank_since = None
        if self._store.get(disk.BLANK):
            self._store.write({disk.BLANK: None})

    def on_miss(self) -> None:
        """If a host's doors have all moved, only a block can say where to, and that block waits for hosts.

        So it tells its scouts' relays who it is once they have none, but not after a mere drop of its own.
        """
        others = {link: key for link, key in self._keys.items() if link not in self._named}
        if self.key and not any(others.values()):
            for link in [link for link in others if link in self._stalled]:
                self._named.add(link)
                self.link_up(link, self.key)
        self._stalled = set(self._keys)

    def on_overdue(self) -> None:
        """The relays may have caught up with each other, or gone on by other blocks, since it linked."""
        for link in self._keys:
            self._attend(link)
        if recovery := self._receipts.last_recovery():
            self.show(recovery)

    def on_epoch(self, head: Head) -> None:
        """A host that follows a new branch is never overdue, and its doors may have dropped its receipts."""
        for link in [link for link, key in self._keys.items() if key]:
            for receipt in self._receipts.tips(anonymous=False):
                if receipt.head != head:
                    self._show(link, receipt)

    def on_want(self, link: Link, want: WantReceipts) -> None:
        if link not in self._keys:
            return
        if want.waiting:
            self.waited_for.add(link)
        else:
            self.waited_for.discard(link)
        if link in self._named and want.before <= self._receipts.newest_time:
            self.seekers.add(link)
        if self._keys[link] and not self._affords(self._questions, link):
            return
        for receipt in self._receipts.within(want.after, want.before, anonymous=not self._keys[link]):
            self._show(link, receipt)

    def on_want_keys(self, link: Link, want: WantKeys) -> None:
        if not self._affords(self._questions, link):
            return
        if receipt := self._receipts.with_keys(want.time, want.after, anonymous=not self._keys[link]):
            self._show(link, receipt)

    def on_inquiry(self, link: Link, inquiry: Inquiry) -> None:
        time, blank, past = self._receipts.newest_time, self.is_blank, self._receipts.newest_head.past
        if voucher := self._vouch(link, testimony_subject(inquiry.nonce, time, blank, past)):
            link.send(MESSAGES.encode(Testimony(inquiry.seat, time, voucher, blank, past)))

    def show(self, receipt: Branch) -> None:
        for link in self._keys:
            self._show(link, receipt)

    def overlooks_fault(self, link: Link) -> bool:
        """Whether a host keeps this link, though a message on it has failed its check."""
        return self.key is not None and self._affords(self._faults, link)

    def _affords(self, rations: dict[Link, Bucket], link: Link) -> bool:
        now = self._runtime.now()
        ration = Bucket(RATION_RATE, RATION_BURST, now)
        return link in self._keys and rations.setdefault(link, ration).take(1, now)

    def _attend(self, link: Link) -> None:
        link.send(MESSAGES.encode(Attend(self._vouch(link, link_subject(link.peer or b"")))))
        for receipt in self._receipts.tips(anonymous=not self._keys.get(link)):
            self._show(link, receipt)

    def _show(self, link: Link, receipt: Branch) -> None:
        if voucher := self._vouch(link, receipt_subject(receipt.head)):
            voucher = replace(voucher, invitation=self.invitation)
        link.send(MESSAGES.encode(replace(receipt, voucher=voucher)))

    def _vouch(self, link: Link, subject: bytes) -> Voucher | None:
        key = self._keys.get(link)
        return vouch(key, self._network, subject) if key else None
