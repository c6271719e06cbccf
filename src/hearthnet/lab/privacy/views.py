"""What nodes that follow the protocol get to see. Each check returns its violations, in words."""

import zlib
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from ipaddress import ip_address
from itertools import combinations, product
from random import Random
from typing import Any

from msgspec.structs import replace

from hearthnet.host.core import Host
from hearthnet.lab.events import Event, Searched
from hearthnet.lab.network import Network
from hearthnet.lab.privacy.recording import Hop, Recording
from hearthnet.lab.privacy.traffic import marked_request
from hearthnet.lab.scenario import MARKER, mark_in
from hearthnet.ledger.follow.messages import MESSAGES, Nonce
from hearthnet.models.engine import Token
from hearthnet.models.request import Request
from hearthnet.models.standin import STANDIN, Draft, StandinEngine, reference
from hearthnet.net.wire import LEDGER, encode
from hearthnet.overlay.client.exchange import PATHS
from hearthnet.overlay.server.inbox import LONE_SECONDS
from hearthnet.overlay.wire import cells
from hearthnet.overlay.wire.packing import Packing
from hearthnet.overlay.wire.shares import padded_size

# The shortest common string that counts as a tie. It is also the length of a circuit's name.
TIE_BYTES = 8
TOKEN_SIZES = (1, 12, 128)


def search(recording: Recording, requests: Sequence[Request]) -> Iterator[Searched]:
    found = {
        "separation": separation(recording, requests),
        "common_strings": common_strings(recording),
        "lengths": lengths(recording),
        "single_shares": single_shares(recording),
        "hosts": hosts_at_entries(recording),
        "operators": prompts_at_entry_operators(recording),
    }
    return (Searched(name, len(recording.deliveries), tuple(leaks)) for name, leaks in found.items())


def separation(recording: Recording, requests: Sequence[Request]) -> list[str]:
    """Relays hold no text, hosts hold no user's address, and no disk holds either."""
    texts = [MARKER.encode()]
    for request in requests:
        if len(tokens := reference(STANDIN, request).tokens[:5]) < 5:
            continue  # So little text could be anywhere by chance.
        texts += [b"".join(map(encode, tokens[1:4])), b"".join(token.text for token in tokens)]
        texts.append(Packing(STANDIN).pack(tokens[1:4]))
    # An address in its four-byte form is too short to search ciphertext for, except behind its length.
    users = [*recording.network.gateways, *(ip.encode() for ip in recording.gateways)]
    users += [encode(ip_address(ip).packed) for ip in recording.gateways]
    faults = [f"relay {ip} held text" for ip in recording.relays if _holds(recording.views[ip], texts)]
    faults += [
        f"host {ip} held a user's name" for ip in recording.hosts if _holds(recording.views[ip], users)
    ]
    faults += [
        f"{ip} stored a secret" for ip, kept in recording.stored.items() if _holds(kept, texts + users)
    ]
    for gateway in recording.gateways:
        faults += [f"{gateway} dialled {ip}" for ip in recording.dialled[gateway] - set(recording.relays)]
    if not any(_holds(recording.views[ip], texts[:1]) for ip in recording.hosts):
        faults.append("the recording is blind: no host was seen to hold a prompt")
    return faults


def common_strings(recording: Recording) -> list[str]:
    """No string is the same at an entry and past its middle, at a middle and at the host, or on two paths."""
    faults = []
    nonces = _nonces(recording)
    for delivery in recording.deliveries:
        at_host = [message.data for path in delivery.paths for message in path.to_host]
        at_host += [delivery.payload, *(encode(path.share) for path in delivery.paths)]
        at_entries = [_on_wire(path.to_entry, path.to_middle) for path in delivery.paths]
        between = [_on_wire(path.to_door) for path in delivery.paths]
        if not _strings(at_host).isdisjoint(nonces[delivery.gateway].union(*at_entries, *between)):
            faults.append(f"an entry or middle and host {delivery.host} saw the same bytes")
        if any(near & far for near, far in zip(at_entries, between, strict=True)):
            faults.append(f"an entry and a door of {delivery.host} saw the same bytes")
        whole_paths = [
            near | far | _on_wire(path.to_host)
            for near, far, path in zip(at_entries, between, delivery.paths, strict=True)
        ]
        if any(not one.isdisjoint(other) for one, other in combinations(whole_paths, 2)):
            faults.append(f"two paths to {delivery.host} carried the same bytes")
    return faults


def lengths(recording: Recording) -> list[str]:
    """A share's length at the host shows only its bucket, and its length at the entry is blurred."""
    at_host, growths = defaultdict(set), []
    for delivery in recording.deliveries:
        for path in delivery.paths:
            at_host[len(path.share.data)].add(len(path.to_host[0].data))
            growths.append(len(path.to_entry[0].data) - len(path.to_host[0].data))
    faults = [
        f"shares of {size} bytes came in {len(seen)} lengths, or are of no bucket"
        for size, seen in at_host.items()
        if len(seen) > 1 or (size and padded_size(2 * size) != 2 * size)
    ]
    if len(set(growths)) < min(len(growths) // 4, 128):
        faults.append("a share's length at the entry gives its length at the host")
    return faults


def single_shares(recording: Recording) -> list[str]:
    """Even with every layer off, one share is noise, though its prompt is one word over and over."""
    faults, spread = [], 0
    for delivery in recording.deliveries:
        for path in delivery.paths:
            if mark_in(data := path.share.data) or len(zlib.compress(data)) < len(data):
                faults.append(f"share {path.share.index} for {delivery.host} has structure")
        # A share may reuse a relay, which can open neither of the two, only after the host was late.
        together = [
            (one, other)
            for one, other in combinations(delivery.paths, 2)
            if abs(one.to_entry[0].time - other.to_entry[0].time) < LONE_SECONDS
        ]
        crossing = [(a, b) for a, b in together if {a.middle, a.door} & {b.middle, b.door}]
        spread += bool(together) and not crossing
        # A first round's paths can cross only if three of the host's five doors are among the entries.
        needless = len(recording.dialled[delivery.host] & recording.dialled[delivery.gateway]) < 3 and any(
            one.to_entry[0].time == other.to_entry[0].time and max(one.share.index, other.share.index) < PATHS
            for one, other in crossing
        )
        if needless or any(one.entry == other.entry or one.middle == other.middle for one, other in together):
            faults.append(f"one relay served two paths to {delivery.host}")
    # The rest lost a first share at a relay that had died, or had too few doors besides the entries.
    if spread < 0.8 * len(recording.deliveries):
        faults.append(f"only {spread} of {len(recording.deliveries)} requests set out on disjoint paths")
    return faults


def hosts_at_entries(recording: Recording) -> list[str]:
    """No entry of a request is also one of its middles or doors, which would show it the way to the host."""
    return [
        f"an entry of {delivery.gateway} saw the way to {delivery.host}"
        for delivery in recording.deliveries
        if any(one.entry in (other.middle, other.door) for one, other in product(delivery.paths, repeat=2))
    ]


def prompts_at_entry_operators(recording: Recording) -> list[str]:
    """A prompt's readers, jurors included, must run no relay that its gateway has dialled."""
    operator = {
        recording.ip(node): stated.operator for node, stated in recording.network.applications.items()
    }
    readers: dict[bytes, set[bytes]] = defaultdict(set)
    entries: dict[bytes, set[bytes]] = defaultdict(set)
    # A lent prompt reaches its host from a juror, and so in none of the gateway's deliveries.
    for host in recording.hosts:
        for seen in filter(None, map(mark_in, recording.views[host])):
            readers[seen].add(operator[host])
    for delivery in recording.deliveries:
        if mark := mark_in(delivery.payload):
            entries[mark].update(operator[ip] for ip in recording.dialled[delivery.gateway])
    exposed = sum(not readers[mark].isdisjoint(entries[mark]) for mark in readers)
    fault = f"{exposed} of {len(readers)} prompts reached the operator of one of its gateway's entries"
    return [fault] if exposed else []


def frame_sizes(seed: int) -> list[Event]:
    """One run, repeated with longer and longer tokens, shows an entry the same frames."""
    shortest, *runs = (_frames_at_entries(seed, size) for size in TOKEN_SIZES)
    changed = [size for size, run in zip(TOKEN_SIZES[1:], runs, strict=True) if run != shortest]
    leaks = tuple(f"tokens of {size} bytes change the frames" for size in changed)
    return [Searched("frames", len(shortest), leaks)]


def _frames_at_entries(seed: int, token_bytes: int) -> list[tuple[str, int]]:
    model = replace(STANDIN, longest_token=max(TOKEN_SIZES))

    class Reworded(StandinEngine):
        def write(self, draft: Draft, count: int) -> list[Token]:
            return [replace(token, text=b"x" * token_bytes) for token in super().write(draft, count)]

    def build(*given: Any) -> Host:
        *first, engine, engine_for = given
        arguments: list[Any] = [*first, Reworded(engine.runtime, model, engine.profile), engine_for]
        return Host(*arguments)

    network = Network(seed, relays=6, hosts=5, build_host=lambda index: build)
    network.genesis = replace(network.genesis, models=(model,))
    recording = Recording(network)
    network.finish(network.ask(marked_request(Random(seed), 100, 300)))
    received = (message for message in recording.messages if message.receiver in recording.gateways)
    return [(each.sender, len(each.data)) for each in received if each.data[:2] in (cells.FRAME, cells.LAST)]


def _holds(view: Iterable[bytes], secrets: Iterable[bytes]) -> bool:
    everything = b"".join(view)
    return any(secret in everything for secret in secrets)


def _on_wire(*hops: Hop) -> set[int]:
    """The middle's id is left out. It is public."""
    parts = []
    for message in (message for hop in hops for message in hop):
        kind, name, body = cells.split(message.data)
        parts += [name, body[cells.ONION_AT :] if kind == cells.OPEN else body]
    return _strings(parts)


def _strings(view: Iterable[bytes]) -> set[int]:
    """Every run of TIE_BYTES, as a number."""
    found: set[int] = set()
    for data in view:
        for start in range(min(TIE_BYTES, len(data))):
            end = len(data) - (len(data) - start) % TIE_BYTES
            found.update(memoryview(data)[start:end].cast("Q"))
    return found


def _nonces(recording: Recording) -> dict[str, set[int]]:
    """What gateways tell their entries of their own accord, outside any path."""
    nonces: dict[str, set[int]] = defaultdict(set)
    for message in recording.messages:
        own = message.sender in recording.gateways and message.data[0] == LEDGER
        if own and isinstance(decoded := MESSAGES.decode(message.data), Nonce):
            nonces[message.sender] |= _strings([decoded.nonce])
    return nonces
