"""Any two shares rebuild a payload, and neither size nor a single share gives it away."""

from itertools import permutations
from random import Random

import pytest

from hearthnet.crypto.sealing import SealError
from hearthnet.net.runtime import PeerError
from hearthnet.overlay.wire import onion, shares


@pytest.mark.parametrize("size", [0, 1, 1995, 1996, 1997, 12_000, shares.MAX_PAYLOAD_BYTES])
def test_any_two_shares_rebuild_the_payload(size):
    random = Random(size)
    payload = random.randbytes(size)
    package = shares.Package(payload, random.randbytes(32))
    for first, second in permutations([0, 1, 2, shares.MAX_SHARES - 1], 2):
        assert shares.rebuild({first: package.share(first), second: package.share(second)}) == payload


def test_sizes_fall_into_eight_buckets_for_each_doubling():
    sizes = {shares.padded_size(size) for size in range(1, shares.LARGEST_PACKAGE, 50)}
    steps = {(128 << doubling) * eighth for doubling in range(11) for eighth in range(8, 17)}
    assert sizes == steps and max(sizes) == shares.LARGEST_PACKAGE


def test_a_flipped_bit_anywhere_is_refused():
    random = Random(2)
    package = shares.Package(b"prompt", random.randbytes(32))
    for _ in range(200):
        damaged = bytearray(package.share(2))
        damaged[random.randrange(len(damaged))] ^= 1 << random.randrange(8)
        with pytest.raises(PeerError):
            shares.rebuild({0: package.share(0), 2: bytes(damaged)})


def test_a_frame_shows_nothing_of_its_length_below_its_room():
    assert {len(onion.pad(bytes(size), 500)) for size in range(501)} == {512}
    assert onion.unpad(onion.pad(b"text\0", 500)) == b"text\0"


@pytest.mark.parametrize("harm", ["flip", "cut", "skip", "replay"])
def test_a_frame_that_is_harmed_outside_the_doors_layer_is_refused_inside_it(harm):
    random = Random(harm)
    for _ in range(100):
        host, inner = (onion.Layer(bytes(16)) for _ in range(2))
        door, outer = (onion.RelayLayer(b"k" * 16) for _ in range(2))
        first, second, third = (door.seal(host.seal(bytes(32))) for _ in range(3))
        assert len({first, second, third}) == 3 and inner.open(outer.open(first)) == bytes(32)
        flipped = (int.from_bytes(second) ^ 1 << random.randrange(8 * len(second))).to_bytes(len(second))
        cut = second[: random.randrange(len(second))]
        with pytest.raises(SealError):
            inner.open(outer.open({"flip": flipped, "cut": cut, "skip": third, "replay": first}[harm]))
