"""A trusted juror's address is often its user's, so its doors should be no reader's."""

import pytest

from hearthnet.gateway.outcome import AuditState
from hearthnet.overlay.client.path import Path
from tests.gateway.rig import completed, tool_request
from tests.overlay.test_choice import club
from tests.overlay.test_register import UNAUDITED


def calls(network, friend, monkeypatch, count):
    """For each, its writer's operator, and those of the doors through which the friend was reached."""
    network.gateway.auditor.trusted, doors, open_path = frozenset({friend.id}), set(), Path.open

    def recorded(path, host, *rest):
        if path._board is network.gateway.client and host.id == friend.id:
            doors.add(path.door.operator)
        return open_path(path, host, *rest)

    monkeypatch.setattr(Path, "open", recorded)
    for number in range(count):
        doors.clear()
        ending = completed(network, network.ask(tool_request(f"Look {number} times.")))
        assert ending.audit is AuditState.PASSED and doors
        yield network.gateway.ledger.roster.nodes[ending.hosts[0]].operator, doors


def friend_in(network):
    return next(filter(network.gateway.client.exposure().may_read, network.gateway.ledger.roster.hosts()))


@pytest.mark.parametrize("people", [5, 6, 8, 12])
def test_no_writer_is_a_door_of_the_trusted_juror_that_checks_it(people, monkeypatch):
    network = club(people, people, parameters=UNAUDITED)
    assert sum(writer in doors for writer, doors in calls(network, friend_in(network), monkeypatch, 20)) == 0


def test_a_trusted_juror_is_still_heard_with_a_door_down():
    friend = friend_in(network := club(6, 6, parameters=UNAUDITED))
    gateway = network.gateway
    door = next(
        each for each in gateway.ledger.roster.doors(friend) if not gateway.client.entries.keeps(each)
    )
    network.machines[door.id].crash()
    gateway.auditor.trusted = frozenset({friend.id})
    for number in range(10):
        completed(network, reading := network.ask(tool_request(f"Look {number} times.")))
        assert len(reading.query._search.exposure.readers - {friend.operator}) == 1
