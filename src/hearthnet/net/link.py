"""A `Link` over any byte stream: handshake, encryption, framing and pings, with no I/O of its own.

The stream is a series of records, each a two-byte length and a Noise message. After the handshake the
dialler sends a hello: empty, or its id and its signature on the handshake's hash. A message is cut into
chunks, and a chunk of the full size means that more follow. Messages that begin with a zero byte are the
link's own. A listener that can't read a handshake answers with its `PROLOGUE` and its release.
"""

import logging
from collections.abc import Callable

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from hearthnet import RELEASE
from hearthnet.crypto import signing
from hearthnet.crypto.hashing import digest
from hearthnet.net.buffers import NOTICEABLE_BYTES
from hearthnet.net.noise import Handshake
from hearthnet.net.runtime import LinkHandler, PeerError, Runtime, Stream
from hearthnet.net.watchdog import SOONEST_CLOSE_SECONDS, Watchdog
from hearthnet.releases import is_later

log = logging.getLogger(__name__)

_VERSIONED = b"hearthnet link "
PROLOGUE = _VERSIONED + b"8"
CHUNK_BYTES = 65535 - 16
_RECORD_OVERHEAD = 2 + 16
# The largest share (half of a 2 MiB padded payload), with room for its wrappings.
MAX_MESSAGE_BYTES = (1 << 20) + (1 << 16)
# The most that a peer may leave unread. Past that it loses the link, rather than fill our memory.
MAX_BACKLOG_BYTES = 16 << 20
# A hello, which is the longest record before a link opens.
_MAX_OPENING_BYTES = signing.ID_BYTES + signing.SIGNATURE_BYTES + 16

_UPGRADE = "Every node of a network needs the same release: ask a founder which, and upgrade the older."
OTHER_VERSION = f"The relays run another release of Hearthnet than this node. {_UPGRADE}"
LATER_VERSION = f"{OTHER_VERSION} They name"
HUNG_UP = (
    "The relays hang up on this node's handshake, as those of an older release do, or a port forward whose "
    f"relay is down. {_UPGRADE}"
)

_PING = b"\0\1"
_PONG = b"\0\2"


def _mismatch(refusal: bytes) -> str:
    """Nothing proves a refusal, so it is only passed on."""
    prologue, _, named = refusal.partition(b"/")
    if prologue == PROLOGUE or not prologue.startswith(_VERSIONED):
        return ""
    if not is_later(release := named.decode(errors="replace"), RELEASE):
        return OTHER_VERSION
    return f"{LATER_VERSION} {release}. Once that is installed, run: hearthnet upgrade PROGRAM"


class SecureLink:
    def __init__(
        self,
        runtime: Runtime,
        watchdog: Watchdog,
        handler: LinkHandler,
        key: signing.SigningKey | None,
        relay: bytes | None,
    ) -> None:
        """A dialler names the `relay`. A listener passes None, and must have a `key`."""
        self.peer = relay
        self.address = ""
        self.trouble = ""
        self.heard = False
        self.binding = b""
        """Once it is open: a digest of the handshake, which both ends have, and no other link."""
        self.unread = b""
        """What has arrived, and waits for its turn to be handled."""
        self._runtime = runtime
        self._began = runtime.now()
        self._watchdog = watchdog
        self._handler = handler
        self._key = key
        self._stream: Stream | None = None
        self._handshake: Handshake | None = None
        self._open = self._closed = self._holding = False
        self._announced = relay is not None
        self._sent = self.received = 0
        self._partial = b""
        self._chunks: list[bytes] = []
        self._early: list[bytes] = []
        self._most_backlog = 0
        """The backlog when the stream was last asked, and all that was sent since."""
        self._on_record = self._on_handshake
        watchdog.expect(self)

    @property
    def backlog(self) -> int:
        if self._most_backlog >= NOTICEABLE_BYTES and self._open and self._stream:
            self._most_backlog = self._stream.get_write_buffer_size()
        return self._most_backlog

    @property
    def held(self) -> int:
        return self.backlog + len(self._partial) + len(self._chunks) * CHUNK_BYTES

    def send(self, message: bytes) -> None:
        size = len(message)
        if self._closed:
            return
        if not self._open:
            self._early.append(message)
        elif size < CHUNK_BYTES:
            self._write(message)
        else:
            for start in range(0, size + 1, CHUNK_BYTES):
                self._write(message[start : start + CHUNK_BYTES])
        self._most_backlog += size + _RECORD_OVERHEAD
        if self._most_backlog >= NOTICEABLE_BYTES or self._holding:
            backlog = self.backlog
            if backlog > MAX_BACKLOG_BYTES:
                self.abort()
            elif backlog >= NOTICEABLE_BYTES or self._holding:
                self._note_held()

    def expect(self) -> None:
        if self._open:
            self._watchdog.expect(self)

    def send_through(self, wrap: Callable[[Stream], Stream]) -> None:
        """Put a layer between an open link and its stream."""
        assert self._stream
        self._stream = wrap(self._stream)

    def ping(self) -> None:
        if self._open:
            self.send(_PING)

    def close(self) -> None:
        if self._closed:
            return
        self._open, self._closed, self.heard = False, True, True
        self._early, self._most_backlog, self._chunks, self._partial = [], 0, [], b""
        self._note_held()
        if self._stream:
            # A peer that has stopped reading could otherwise keep its backlog in our memory.
            (
                self._stream.abort
                if self._stream.get_write_buffer_size() >= NOTICEABLE_BYTES
                else self._stream.close
            )()
        if self._announced:
            self._runtime.call_later(0, lambda: self._handler.on_close(self))

    def await_stream(self) -> None:
        """Begin the watchdog's wait only at `attach`, for a dial that has a deadline of its own."""
        self.heard = True

    def attach(self, stream: Stream, address: str) -> None:
        """The byte stream has connected."""
        if self._closed:
            stream.close()
            return
        self._stream, self.address = stream, address
        # The handshake takes as long again, which the rest of the wait would not cover.
        if self.heard or self._runtime.now() - self._began > SOONEST_CLOSE_SECONDS / 2:
            self._wait_anew()
        static: X25519PublicKey | X25519PrivateKey
        if self.peer:
            static = X25519PublicKey.from_public_bytes(signing.exchange_key(self.peer))
        else:
            assert self._key
            static = X25519PrivateKey.from_private_bytes(self._key.exchange_secret())
        self._handshake = Handshake(PROLOGUE, self._runtime.random(32), static)
        if self._handshake.dialler:
            self._write_record(self._handshake.write())

    def data_received(self, data: bytes) -> None:
        if self._partial:
            data = self._partial + data
        start, size = 0, len(data)
        try:
            while start + 2 <= size and not self._closed:
                end = start + 2 + (data[start] << 8 | data[start + 1])
                if not self._open and end - start - 2 > _MAX_OPENING_BYTES:
                    raise PeerError("too long for a handshake")
                if end > size:
                    break
                self._on_record(data[start + 2 : end])
                start = end
        except PeerError as error:
            # The text may quote what the peer sent, so it stays out of the log.
            log.debug("closing a link after a %s", type(error).__name__)
            self.abort()
        self._partial = b"" if self._closed else data[start:]
        if self._partial or self._chunks or self._holding:
            self._note_held()

    def stream_ended(self) -> None:
        # After longer, one end was short of CPU, and the relay may have tired of waiting for us.
        prompt = self._runtime.now() - self._began < SOONEST_CLOSE_SECONDS
        if self._handshake and self._handshake.dialler and prompt and not self._closed:
            self.trouble = HUNG_UP
        self.close()

    def abort(self) -> None:
        if self._stream:
            self._stream.abort()
        self.close()

    def _wait_anew(self) -> None:
        """Give the next step of opening a whole wait, or a link that is slow but works could never reopen."""
        self.heard = True
        self._watchdog.expect(self)

    def _note_held(self) -> None:
        self._holding = self.held >= NOTICEABLE_BYTES
        self._watchdog.buffers.note(self)

    def _pong(self) -> None:
        """Whatever is already waiting to go will show life just as well."""
        if self.backlog < NOTICEABLE_BYTES:
            self.send(_PONG)

    def _write(self, chunk: bytes) -> None:
        nonce = self._sent.to_bytes(12)
        self._sent += 1
        self._write_record(self._encrypt(nonce, chunk, None))

    def _write_record(self, record: bytes) -> None:
        assert self._stream
        self._stream.write(len(record).to_bytes(2) + record)

    def _read(self, record: bytes) -> bytes:
        try:
            chunk = self._decrypt(self.received.to_bytes(12), record, None)
        except InvalidTag as error:
            raise PeerError("a record was damaged or forged") from error
        self.received += 1
        self.heard = True
        return chunk

    def _on_handshake(self, record: bytes) -> None:
        handshake = self._handshake
        assert handshake
        try:
            handshake.read(record)
        except PeerError:
            if not handshake.dialler:
                self._write_record(PROLOGUE + b"/" + RELEASE.encode())
            else:
                self.trouble = _mismatch(record)
            self.close()
            return
        if not handshake.dialler:
            self._write_record(handshake.write())
        sending, receiving = handshake.split()
        self._encrypt, self._decrypt = sending.encrypt, receiving.decrypt
        self.binding = digest(b"link hello", handshake.hash)
        self._handshake = None
        if handshake.dialler:
            self._write(self._key.id + self._key.sign(self.binding) if self._key else b"")
            self._opened()
        else:
            self._on_record = self._on_hello
            self._wait_anew()

    def _on_hello(self, record: bytes) -> None:
        if hello := self._read(record):
            peer, signature = hello[: signing.ID_BYTES], hello[signing.ID_BYTES :]
            if not signing.verify(peer, self.binding, signature):
                raise PeerError("the hello is not signed by the id that it names")
            self.peer = peer
        self._opened()

    def _opened(self) -> None:
        self._open = self._announced = self.heard = True
        self._on_record = self._on_chunk
        early, self._early, self._most_backlog = self._early, [], 0
        for message in early:
            self.send(message)
        self._handler.on_open(self)

    def _on_chunk(self, record: bytes) -> None:
        message = self._read(record)
        if len(self._chunks) * CHUNK_BYTES + len(message) > MAX_MESSAGE_BYTES:
            raise PeerError(f"a message is over the limit of {MAX_MESSAGE_BYTES} bytes")
        if len(message) == CHUNK_BYTES:
            self._chunks.append(message)
            # A ping would wait behind a long upload, so show the sender that it is arriving.
            self._pong()
            return
        if self._chunks:
            message = b"".join((*self._chunks, message))
            self._chunks = []
        if message and message[0]:
            self._handler.on_message(self, message)
        elif message == _PING:
            self._pong()
        elif message != _PONG:
            raise PeerError("unknown link message")
