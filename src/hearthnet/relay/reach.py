"""What anyone may ask a relay about itself and its peers, and whether others can dial it.

Only another machine can tell the latter, so a relay asks to be dialled back. A relay dials back only the IP
address that asked, and sends it nothing but a link's handshake. So it can't be aimed at a third machine.
A listed relay may also ask to be dialled at its listed address, which every relay dials anyway.
"""

import math
from collections.abc import Callable, Mapping
from typing import Annotated

from cachetools import TTLCache
from msgspec import Meta
from nacl.exceptions import CryptoError

from hearthnet import RELEASE
from hearthnet.crypto.signing import exchange_key
from hearthnet.ledger.records import Genesis
from hearthnet.net.bucket import Bucket
from hearthnet.net.mesh import Mesh
from hearthnet.net.runtime import Link, PeerError, Runtime, Timer
from hearthnet.net.watchdog import CLOSE_AT_SWEEP, SWEEP_SECONDS
from hearthnet.net.wire import REACH, Codec, Digest, Id, Record
from hearthnet.relay.canvass import MAX_CANVASSED, Canvass

# A dial is open for at most 12 s, so this bounds them at about thirty. Relays join far more rarely.
DIALS_A_SECOND = 1.0
DIAL_BURST = 16
# Long enough for the other relay's dial to time out, though it connected only at the end of its first wait.
PATIENCE_SECONDS = 2 * CLOSE_AT_SWEEP * SWEEP_SECONDS + 3.0
# A genesis takes 300 bytes for each founder.
GENESES_A_SECOND = 4.0
_MAX_OBSTACLE = 400
# A relay that no one has dialled for this long, or since it started, asks its peers to.
UNDIALLED_SECONDS = 600.0
# It is unreachable when this many requests, one a round, have brought no dial. They outlast a dial's timeout.
REQUESTS_IN_VAIN = 8


class DialMe(Record, tag=1):
    """It comes over an anonymous link. One in the node's name would replace that of the running relay."""

    node: Id
    port: Annotated[int, Meta(ge=1, le=65535)]


class Dialled(Record, tag=1):
    ip: Annotated[str, Meta(max_length=64, pattern=r"\A[0-9A-Fa-f:.]*\Z")]
    """Where the request came from."""
    reached: bool


class WantReport(Record, tag=2):
    pass


class Report(Record, tag=2):
    """The relay's own word."""

    release: Annotated[str, Meta(max_length=32, pattern=r"\A[!-~]*\Z")]
    obstacle: Annotated[str, Meta(max_length=_MAX_OBSTACLE)]
    """Why it can't vote, or nothing."""


class WantGenesis(Record, tag=3):
    pass


class Founding(Record, tag=3):
    genesis: Genesis


class DialListed(Record, tag=4):
    """The dial is the only answer."""


class WantVoters(Record, tag=5):
    pass


class Voters(Record, tag=5):
    """The other relays that have said, since the request, that they can vote."""

    relays: Annotated[tuple[Id, ...], Meta(max_length=MAX_CANVASSED)]


class CanYouVote(Record, tag=6):
    nonce: Digest


class CanVote(Record, tag=7):
    nonce: Digest
    able: bool


Question = DialMe | WantReport | WantGenesis | DialListed | WantVoters | CanYouVote
Answer = Dialled | Report | Founding | Voters
_REQUEST: Codec[Question | CanVote] = Codec(Question | CanVote, REACH)
_REPLY: Codec[Answer] = Codec(Answer, REACH)


class Doorbell:
    """Completes handshakes and nothing else."""

    opened = False

    def on_open(self, link: Link) -> None:
        self.opened = True
        link.close()

    def on_message(self, link: Link, message: bytes) -> None:
        raise PeerError("only a handshake is expected")

    def on_close(self, link: Link) -> None:
        pass


class Knock(Doorbell):
    """Tells `done` whether the relay with this id answers at `address`."""

    def __init__(self, runtime: Runtime, address: str, relay: bytes, done: Callable[[bool], object]) -> None:
        self._done = done
        runtime.dial(address, relay, None, self)

    def on_close(self, link: Link) -> None:
        self._done(self.opened)


class Responder:
    """The side of the relay that is asked. When it is too busy it says nothing."""

    def __init__(
        self,
        runtime: Runtime,
        genesis: Genesis,
        obstacle: Callable[[], str | None],
        listed_address: Callable[[bytes], str | None],
        peers: Callable[[], Mapping[bytes, Link]] = dict,
    ) -> None:
        """`peers` gives its links to the relays that it canvasses."""
        self._runtime = runtime
        self._peers = peers
        self._canvass = Canvass(runtime, self._ask_peers, _tell_voters)
        self._listed_address = listed_address
        self._genesis = genesis
        self._obstacle = obstacle
        self._geneses = Bucket(GENESES_A_SECOND, DIAL_BURST, runtime.now())
        self._bucket = Bucket(DIALS_A_SECOND, DIAL_BURST, runtime.now())
        self._rung: TTLCache[bytes, bool] = TTLCache(math.inf, 1 / DIALS_A_SECOND, runtime.now)
        """Listed relays that were just dialled. Strangers can't use up their turns."""

    def on_message(self, link: Link, message: bytes) -> None:
        match _REQUEST.decode(message):
            case DialMe(node, port):
                self._dial(link, node, link.address, port)
            case DialListed() if link.peer and (address := self._listed_address(link.peer)):
                if link.peer not in self._rung:
                    self._rung[link.peer] = True
                    self._runtime.dial(address, link.peer, None, Doorbell())
            case WantReport():
                link.send(_REPLY.encode(Report(RELEASE, (self._obstacle() or "")[:_MAX_OBSTACLE])))
            case WantGenesis() if self._geneses.take(1, self._runtime.now()):
                link.send(_REPLY.encode(Founding(self._genesis)))
            case WantVoters():
                self._canvass.on_request(link)
            case CanYouVote(nonce):
                link.send(_REQUEST.encode(CanVote(nonce, not self._obstacle())))
            case CanVote(nonce, able) if link.peer:
                self._canvass.on_answer(link.peer, nonce, able)

    def _ask_peers(self, nonce: bytes) -> set[bytes]:
        for link in (peers := self._peers()).values():
            link.send(_REQUEST.encode(CanYouVote(nonce)))
        return set(peers)

    def _dial(self, link: Link, node: bytes, ip: str, port: int) -> None:
        try:
            exchange_key(node)
        except CryptoError as error:
            raise PeerError("an id that can't be dialled") from error
        if self._bucket.take(1, self._runtime.now()):
            address = f"[{ip}]:{port}" if ":" in ip else f"{ip}:{port}"
            Knock(self._runtime, address, node, lambda ok: link.send(_REPLY.encode(Dialled(ip, ok))))


def _tell_voters(link: Link, relays: set[bytes]) -> None:
    link.send(_REPLY.encode(Voters(tuple(sorted(relays)))))


class Reachability:
    """Whether a running relay can be dialled. Any link that comes in shows it, so no one's word is taken."""

    def __init__(self, runtime: Runtime, mesh: Mesh) -> None:
        self._runtime = runtime
        self._mesh = mesh
        self._ask_from = runtime.now()
        self._requests = 0

    @property
    def unreachable(self) -> bool:
        return self._requests > REQUESTS_IN_VAIN

    def on_dialled(self) -> None:
        self._ask_from, self._requests = self._runtime.now() + UNDIALLED_SECONDS, 0

    def review(self, listed: bool) -> None:
        """`listed` says that a leased roster shows its address."""
        if not listed:
            self._requests = 0
        elif self._runtime.now() >= self._ask_from and (links := self._mesh.open_links()):
            links[self._requests % len(links)].send(_REQUEST.encode(DialListed()))
            self._requests += 1


class Inquiry:
    """Asks one relay, anonymously. `done` gets its reply, or else the link's trouble, which may be empty."""

    def __init__(
        self,
        runtime: Runtime,
        address: str,
        relay: bytes,
        question: Question,
        done: Callable[[Answer | str], object],
    ) -> None:
        self._runtime = runtime
        self._done = done
        self._reply: Answer | None = None
        self._timer: Timer | None = None
        runtime.dial(address, relay, None, self).send(_REQUEST.encode(question))

    def on_open(self, link: Link) -> None:
        """The dial had a deadline of its own, which is far longer through a proxy."""
        self._timer = self._runtime.call_later(PATIENCE_SECONDS, link.close)

    def on_message(self, link: Link, message: bytes) -> None:
        if message[0] == REACH:
            self._reply = _REPLY.decode(message)
            link.close()

    def on_close(self, link: Link) -> None:
        if self._timer:
            self._timer.cancel()
        self._done(self._reply or link.trouble)
