"""The secrets of a private network that a node holds, and the proof that it shows its entries.

A proof is the secret's signature on the link's handshake. So all users make theirs with the same key, and
whoever is shown one can use it on no other link.
"""

from collections.abc import Callable, Mapping
from typing import cast

from hearthnet.crypto import signing
from hearthnet.crypto.hashing import digest
from hearthnet.crypto.signing import SigningKey
from hearthnet.ledger.follow.alarm import Alarm
from hearthnet.ledger.view import Ledger
from hearthnet.net.link import SecureLink
from hearthnet.net.runtime import Link, PeerError, Runtime
from hearthnet.overlay.wire import cells

# How often a node that lacks the secret looks whether its owner's other nodes have it by now.
LOOK_SECONDS = 1.0

SHUT_OUT = "This network is private, and this gateway has no link that is still good."
ASK_FOR_LINK = (
    "Ask a member for a new link, which `hearthnet network share` makes. Then stop the gateway, and start it "
    "with that link after --join. Your settings are kept. A member's gateway needs only the relay or host "
    "beside it to be online."
)
NO_SECRET_YET = "This network is private, and serves no one until a founder's relay or host makes its secret."


def proof(secret: SigningKey, link: Link) -> bytes:
    return cells.PROOF + bytes(cells.CIRCUIT_BYTES) + secret.id + secret.sign(_statement(link))


def proven_key(body: bytes, link: Link) -> bytes:
    key, signature = body[: signing.ID_BYTES], body[signing.ID_BYTES :]
    if not signing.verify(key, _statement(link), signature):
        raise PeerError("a proof that was not made for this link")
    return key


def _statement(link: Link) -> bytes:
    return digest(b"gate proof", cast(SecureLink, link).binding)


class Keyring:
    def __init__(self, runtime: Runtime, ledger: Ledger) -> None:
        self._ledger = ledger
        self._held: dict[bytes, SigningKey] = {}
        self._load: Callable[[], Mapping[bytes, SigningKey]] = dict
        self._save: Callable[[SigningKey], object] = lambda secret: None
        self._alarm = Alarm(runtime, self._look)
        ledger.watch(lambda changes: self._look())

    def keep_in(
        self, load: Callable[[], Mapping[bytes, SigningKey]], save: Callable[[SigningKey], object]
    ) -> None:
        """Without this, its secrets last as long as the process."""
        self._load, self._save = load, save
        self._look()

    @property
    def secret(self) -> SigningKey | None:
        """That of the gate's key."""
        return self._ledger.roster.gate.secret_among(self._held)

    @property
    def to_tell(self) -> SigningKey | None:
        """The first that it has of those offered since the last vote. So all members come to back one."""
        return next((self._held[key] for key in self._ledger.roster.gate.offered if key in self._held), None)

    @property
    def lacks(self) -> bool:
        """Whether it is shut out, or is about to be."""
        return bool(self._ledger.roster.gate.since) and not self.secret

    @property
    def to_show(self) -> SigningKey | None:
        """Just after a vote, the earlier one still does."""
        earlier = (self._held[key] for key in self._ledger.roster.gate.earlier or () if key in self._held)
        return self.secret or next(earlier, None)

    @property
    def shut_out(self) -> bool:
        roster = self._ledger.roster
        return roster.gate.shuts_out(self._held, self._ledger.time, roster.parameters.lease_seconds)

    def take(self, secret: SigningKey) -> bool:
        """Keep it if it is new and fits the gate, and return whether it was."""
        if fits := secret.id in self._ledger.roster.gate.offered and secret.id not in self._held:
            self._held[secret.id] = secret
            self._save(secret)
        return fits

    def _look(self) -> None:
        gate = self._ledger.roster.gate
        if self.lacks:
            known, wanted = {**self._held, **self._load()}, (*gate.offered, *(gate.earlier or ()))
            self._held = {key: known[key] for key in wanted if key in known}
            self._alarm.set(LOOK_SECONDS)
