"""A known issue: `block-text` in 0.5.0 stored one tag of a text, and the upgrade can't find the others."""

import pytest

from hearthnet.ledger.state.transactions import Reserve
from hearthnet.models.outline import Outline
from tests.gateway.rig import town
from tests.ledger.test_open_collusion import known
from tests.routing.test_blocked_texts import FORMS, PLAIN, declare, holders, vote


@pytest.mark.parametrize("form", [PLAIN, known(FORMS["thinking"], "The ledger has only a hash of the text")])
def test_a_block_of_0_5_0_covers_every_form_of_its_text(form):
    vote(network := town(hosts=6, relays=4), Reserve(PLAIN.model, Outline.of(PLAIN).families[0].tag, b""))
    declare(network, form)
    assert not holders(network)
