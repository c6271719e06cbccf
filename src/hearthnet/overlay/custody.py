"""How the members of a private network come by its secret.

A founder's node makes it once the vote has carried. Each node that has it tells it on its links to members,
so it spreads from relay to relay and between hosts and their doors, and reaches whoever returns later.
The committee's relays say on the ledger that they have it, which makes its key good.

Invariants:
- No one can ask for it. It goes only to a peer that has proved its id, and is a member on the same ledger
  that has the secret's key.
- No one's word is taken. A secret counts only if that ledger has its key.
"""

from collections.abc import Callable, Iterable
from functools import partial
from math import inf

from hearthnet.crypto.hashing import u64
from hearthnet.crypto.signing import ID_BYTES, SigningKey
from hearthnet.ledger.state.gates import may_hold, may_offer
from hearthnet.ledger.state.transactions import AddKey, encode_transaction
from hearthnet.ledger.view import Ledger
from hearthnet.net.runtime import Link, PeerError, Runtime
from hearthnet.net.wire import SECRET
from hearthnet.overlay.keyring import Keyring

# How long a founder's node waits for the secret of another's key, before it adds its own. A few blocks.
PATIENCE_SECONDS = 10.0


class Custody:
    def __init__(
        self,
        runtime: Runtime,
        ledger: Ledger,
        key: SigningKey,
        keyring: Keyring,
        links: Callable[[], Iterable[Link]],
        find_member: Callable[[bytes, Callable[[bool | None], object]], object] = lambda node, done: None,
    ) -> None:
        """`links` gives the open ones whose peers have proved their ids. Only relays can `find_member`."""
        self._runtime = runtime
        self._ledger = ledger
        self._key = key
        self._keyring = keyring
        self._links = links
        self._find_member = find_member
        self._told: dict[Link, bytes] = {}
        self._sought: dict[Link, bytes] = {}
        """Links whose peers no roster lists, as after a long rest. Each is looked up once for each secret."""
        self._heard: dict[Link, SigningKey] = {}
        """Each link's last word, since our roster may be behind its sender's."""
        self._awaited: tuple[int, tuple[bytes, ...], bytes] | None = None
        self._due = inf
        ledger.watch(lambda changes: self._review())

    def on_message(self, link: Link, message: bytes) -> None:
        if len(message) != 1 + ID_BYTES:
            raise PeerError("a secret of the wrong length")
        secret = self._heard[link] = SigningKey(message[1:])
        roster = self._ledger.roster
        if self._keyring.take(secret):
            self._tell()
        elif secret.id not in roster.gate.offered and may_hold(roster.nodes.get(link.peer or b"")):
            self._ledger.hurry()

    def on_link_lost(self, link: Link) -> None:
        for table in self._told, self._sought, self._heard:
            table.pop(link, None)

    def _review(self) -> None:
        roster = self._ledger.roster
        if not roster.gate.since:
            return
        # It follows from the node's key, so a crash can't lose it, and from the vote's time, so a vote that
        # is cast again after a recovery gets another.
        own = SigningKey(self._key.derive(b"gate" + roster.network + u64(roster.gate.since)))
        for secret in (own, *self._heard.values()):
            self._keyring.take(secret)
        self._tell()
        key = (self._keyring.to_tell or own).id
        if self._ledger.leased() and may_offer(roster, self._key.id, key):
            self._offer(key)
        else:
            self._awaited = None

    def _tell(self) -> None:
        roster = self._ledger.roster
        if not (secret := self._keyring.to_tell):
            return
        for link in self._links():
            if self._told.get(link) == secret.id or not link.peer:
                continue
            if link.peer in roster.nodes:
                self._tell_member(link, may_hold(roster.nodes[link.peer]))
            elif self._sought.get(link) != secret.id:
                self._sought[link] = secret.id
                self._find_member(link.peer, partial(self._on_found, link))

    def _on_found(self, link: Link, member: bool | None) -> None:
        if member is None:
            self._sought.pop(link, None)
        elif link in self._sought:
            self._tell_member(link, member)

    def _tell_member(self, link: Link, member: bool) -> None:
        # Guard: test_no_stranger_and_no_expelled_member_is_told_the_secret
        # Without it: if secret := self._keyring.to_tell:
        if member and (secret := self._keyring.to_tell):
            self._told[link] = secret.id
            link.send(bytes([SECRET]) + secret.seed)

    def _offer(self, key: bytes) -> None:
        """Only a further key waits. Of the first keys, the ledger takes one founder's."""
        roster, now = self._ledger.roster, self._runtime.now()
        if (awaited := (roster.gate.since, roster.gate.offered, key)) != self._awaited:
            further = bool(roster.gate.offered) and key not in roster.gate.offered
            self._awaited, self._due = awaited, now + PATIENCE_SECONDS * further
        if now >= self._due:
            self._due = now + PATIENCE_SECONDS
            body = AddKey(roster.gate.since, len(roster.gate.offered), key)
            self._ledger.submit(encode_transaction(roster.network, self._key, body))
        self._ledger.hurry()
