"""Nodes of a simulated network that mutate their own traffic in flight, inside each layer of encryption.

Messages meet their receiver in the state that they were meant for, which no corpus can arrange. A bug shows
as a node's exception, or as a broken check.
"""

from collections import Counter, deque
from collections.abc import Callable, Container, Iterator
from contextlib import ExitStack, contextmanager, suppress
from random import Random
from time import process_time
from unittest.mock import patch

from hearthnet.crypto.signing import SigningKey
from hearthnet.lab.cheats.engine import CheatingEngine
from hearthnet.lab.fuzz import forgery
from hearthnet.lab.fuzz.mutation import mutate
from hearthnet.lab.network import RELAY_PORT, Network
from hearthnet.lab.world import Machine
from hearthnet.ledger.follow.courier import COPIES
from hearthnet.models.engine import Token
from hearthnet.models.standin import Draft
from hearthnet.net.link import SecureLink
from hearthnet.net.runtime import PeerError
from hearthnet.net.wire import LEDGER, REACH, Codec, encode
from hearthnet.overlay.wire import onion, shares
from hearthnet.relay.reach import DialMe

# Where bytes are changed, and what share of them. Links carry far more messages than the layers inside.
RATES = {
    "record": 0.002,
    "link": 0.01,
    "onion": 0.05,
    "payload": 0.3,
    "reply": 0.05,
    "tokens": 0.7,
    "transaction": 1.0,
}
STEP_SECONDS = 0.25
_SAMPLES = 64
_RARE = 8
_TOKENS: Codec[list[Token]] = Codec(list[Token])


class Fuzzer:
    def __init__(self, network: Network, seed: int, colluders: Container[bytes]) -> None:
        self.network = network
        self.lot = Random(seed)
        self.machines: set[Machine] = set()
        """Those that are mutating now."""
        self.change: Callable[[bytes, Random], bytes] = mutate
        # Each run spares some layers, so that more gets through to the others.
        self.rates = {layer: rate * self.lot.choice([0, 0.3, 1, 3]) for layer, rate in RATES.items()}
        self.mutations: Counter[str] = Counter()
        self.seconds_changing = 0.0
        self._messages: deque[bytes] = deque(maxlen=_SAMPLES)
        """The newest that were sent on any link, unchanged."""
        self._colluders = colluders
        self._kinds: Counter[bytes] = Counter()

    @property
    def hostile(self) -> dict[bytes, SigningKey]:
        """The hosts that sign whatever a mutation leaves."""
        return {node: host.key for node, host in self.network.hosts.items() if node in self._colluders}

    @contextmanager
    def tampering(self) -> Iterator[None]:
        write_record, send, package = SecureLink._write_record, SecureLink.send, shares.Package.__init__
        seal, pad, write = vars(onion)["seal"], onion.pad, CheatingEngine.write

        def tampered_write(engine: CheatingEngine, draft: Draft, count: int) -> list[Token]:
            tokens = write(engine, draft, count)
            with suppress(PeerError):
                return _TOKENS.decode(self._tamper("tokens", encode(tokens))) or tokens
            return tokens

        def tampered_send(link: SecureLink, message: bytes) -> None:
            changed = self._tamper("link", message)
            if changed is not message and self.lot.random() < 0.3:
                changed = self.lot.choice(self._messages)  # Someone else's, on the wrong link.
            send(link, message if changed is message else forgery.with_matching_head(changed))
            if changed is not message and self.lot.random() < 0.5:
                send(link, message)

        replacements: list[tuple[object, str, object]] = [
            (
                SecureLink,
                "_write_record",
                lambda link, data: write_record(link, self._tamper("record", data)[:65535]),
            ),
            (SecureLink, "send", tampered_send),
            (CheatingEngine, "write", tampered_write),
            (onion, "seal", lambda key, purpose, data: seal(key, purpose, self._tamper("onion", data))),
            (shares.Package, "__init__", lambda own, data, key: package(own, self._payload(data), key)),
            (onion, "pad", lambda data, room: pad(self._tamper("reply", data), room)),
        ]
        with ExitStack() as stack:
            for owner, name, replacement in replacements:
                stack.enter_context(patch.object(owner, name, replacement))
            yield

    def step(self, host_id: bytes) -> None:
        """Have a host send a forged transaction, and now and then what brings the rarer messages about."""
        host, lot = self.network.hosts[host_id], self.lot
        ledger = host.ledger
        # A forgery soon takes its signer out of service, so every other colluder is kept for its answers.
        if host_id in list(self.hostile)[::2] and ledger.roster.hosts():
            body = lot.choice(forgery.sample_bodies(ledger.roster, ledger.time, host.key, lot))
            if (changed := self._tamper("transaction", body)) is not body:
                # Past `submit`, which reads what it is given.
                forged = forgery.signed_transaction(changed, ledger.roster.network, host.key)
                ledger._courier.submit(forged, COPIES)
        if lot.random() < 0.1:
            ledger.verdicts(0, lambda page: None)
        for link in list(host.doors.relay_links.open.values())[: lot.random() < 0.01]:
            link.send(bytes([REACH]) + encode(DialMe(host.key.id, RELAY_PORT)))

    def _tamper(self, layer: str, data: bytes) -> bytes:
        if self.network.world.current not in self.machines:
            return data
        rate = self.rates[layer]
        if rate and layer == "link":
            self._messages.append(data)
            # Frames and votes would otherwise get nearly all the mutations.
            kind = data[:3] if data[:1] == bytes([LEDGER]) else data[:2]
            self._kinds[kind] += 1
            rate = max(rate, min(0.5, _RARE / self._kinds[kind]))
        if self.lot.random() >= rate:
            return data
        self.mutations[layer] += 1
        start = process_time()
        for _ in range(self.lot.choice([1, 1, 1, 2, 4])):
            data = self.change(data, self.lot)
        self.seconds_changing += process_time() - start
        return data

    def _payload(self, data: bytes) -> bytes:
        changed = self._tamper("payload", data)[: shares.MAX_PAYLOAD_BYTES]
        if changed == data:
            return data
        return forgery.with_signed_transcript(changed, self.network.genesis.network(), self.hostile)
