"""What a relay's messages can cost a follower that can't check them."""

from unittest.mock import Mock

import pytest

from hearthnet.net.relay_links import LONGEST_REDIAL_SECONDS, RelayLinks
from hearthnet.net.runtime import PeerError
from hearthnet.net.wire import LEDGER
from hearthnet.overlay.scouts import LedgerLinks
from tests.ledger.test_witness_limits import network

JUNK = bytes([LEDGER, 0xC1])


def test_a_host_with_no_lease_overlooks_some_faults_of_a_link_but_not_a_flood():
    rig, link = network().start().run(12), Mock(peer=b"relay")
    host = rig.stop(rig.relays).run(60).hosts[0]
    host.ledger.witness.key, links = host.host_key, LedgerLinks(host.ledger)
    links.on_open(link)
    for _ in range(100):
        links.on_message(link, JUNK)
        rig.run(0.1)
    with pytest.raises(PeerError):
        list(map(links.on_message, [link] * 100, [JUNK] * 100))


@pytest.mark.parametrize("refused", [False, True])
def test_a_relay_whose_message_was_refused_is_not_dialled_again_at_once(refused):
    link = Mock(peer=b"relay", trouble="")
    runtime = Mock(dial=Mock(return_value=link), random=bytes)
    links = RelayLinks(runtime, None, Mock(on_message=Mock(side_effect=PeerError("forged"))))
    links.want({link.peer: "relay:1"})
    links.on_open(link)
    if refused:
        with pytest.raises(PeerError):
            links.on_message(link, JUNK)
    links.on_close(link)
    assert (runtime.call_later.call_args.args[0] >= LONGEST_REDIAL_SECONDS / 2) == refused
