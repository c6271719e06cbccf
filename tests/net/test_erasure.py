from itertools import combinations
from random import Random

import pytest

from hearthnet.net import erasure


@pytest.mark.parametrize(("needed", "count"), [(1, 3), (2, 16), (3, 7), (5, 9)])
def test_every_choice_of_enough_shares_rebuilds_the_data(needed, count):
    data = Random(needed).randbytes(needed * 7)
    shares = list(enumerate(erasure.encode(data, needed, range(count))))
    assert all(erasure.decode(dict(chosen)) == data for chosen in combinations(shares, needed))


@pytest.mark.parametrize("seed", range(20))
def test_data_of_any_length_comes_back_padded_from_shares_in_any_order(seed):
    random = Random(seed)
    needed, data = random.randint(1, 128), random.randbytes(random.choice((1, 100, 3000)))
    places = random.sample(range(erasure.MAX_SHARES), needed)
    rebuilt = erasure.decode(dict(zip(places, erasure.encode(data, needed, places), strict=True)))
    assert rebuilt == data.ljust(needed * erasure.share_bytes(len(data), needed), b"\0")
