"""The founding committee is remembered for one scheme and one network at a time."""

from unittest.mock import patch

from hearthnet.lab.ledgersim.cheap import CHEAP
from hearthnet.ledger.follow.committee import BLS, founding_committee
from tests.ledger.book_rig import Rig


def test_a_simulation_that_swaps_the_signatures_leaves_later_ledgers_their_own_committee():
    first, second = Rig(relays=4).genesis, Rig(relays=5).genesis
    with patch.dict(vars(BLS), vars(CHEAP)):
        assert len(founding_committee(BLS, first).keys) == 4
    assert len(founding_committee(CHEAP, second).keys) == 5
    assert founding_committee(CHEAP, first).scheme is CHEAP
