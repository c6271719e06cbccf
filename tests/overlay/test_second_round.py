"""A second round of paths, after the worst lots for middles."""

from hearthnet.overlay.client import paths
from hearthnet.overlay.client.health import Outcome
from tests.overlay.rig import Trial
from tests.overlay.test_choice import club


def test_a_relay_that_stopped_two_paths_is_no_door_when_the_entries_swap_middles(monkeypatch):
    """The entry that then has the sound middle has not tried that door yet, and has failed with the other."""
    network = club(6, 4)
    roster, client = network.gateway.ledger.roster, network.gateway.client
    one, other = (relay for relay in roster.relays() if client.entries.keeps(relay))
    owned, dead = (relay for relay in roster.relays() if not client.entries.keeps(relay))
    lots = {one.operator: [dead, owned], other.operator: [owned, dead]}

    def draw_middle(roster, lot, barred, drawbacks):
        (entry,) = barred
        return lots[entry].pop(0)

    monkeypatch.setattr(paths, "draw_middle", draw_middle)
    network.machines[dead.id].pause()
    for suspect in (dead, one):  # As after an earlier path through both.
        client.health.report(suspect.id, Outcome.AWAY, 0.5)
    Trial(network, host=next(host for host in roster.hosts() if host.operator == owned.operator)).completes()
    assert not any(lots.values())
