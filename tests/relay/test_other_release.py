"""A relay that is upgraded before the others names them as the cause."""

from hearthnet.net import link
from hearthnet.relay.service import RelayService
from tests.gateway.rig import town


def test_a_relay_whose_handshakes_are_refused_says_why(monkeypatch):
    network = town(relays=4, hosts=5)
    early = next(iter(network.relays))
    network.machines[early].crash()
    network.world.run(5)
    on_handshake = link.SecureLink._on_handshake

    def older(self, record):
        """Every listener answers with another version."""
        if self._handshake.dialler:
            return on_handshake(self, record)
        self._write_record(b"hearthnet link 0")
        return self.close()

    monkeypatch.setattr(link.SecureLink, "_on_handshake", older)
    network.restart(early)
    network.world.run(10)
    service = RelayService.__new__(RelayService)
    service.id, service._relay = early, network.relays[early]
    service._ledger = service._relay.ledger
    assert service.links() == (False, link.OTHER_VERSION)
