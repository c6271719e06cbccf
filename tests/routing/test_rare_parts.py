"""An entry can learn a user's host from its doors. So the host should not say what the prompt begins with."""

from hearthnet.models import sharing
from tests.routing.test_router import DOCUMENT, Network, chat, fleet


def hosts_of(network):
    return {network.first(chat(DOCUMENT)) for _ in range(100)}


def test_the_host_of_an_undrawn_prompt_does_not_depend_on_a_part_that_is_not_listed(monkeypatch):
    monkeypatch.setattr(sharing, "LOT_ODDS", 2**64)
    assert len(hosts_of(Network(fleet(60)))) > 40
