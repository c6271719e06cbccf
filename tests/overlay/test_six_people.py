"""Six people with four relays lose no query to any one loss, tool calls included."""

import pytest

from tests.gateway.rig import completed, request, tool_request
from tests.overlay.clubs import WatchedClub


def ask_both(club):
    time = round(club.world.time * 1000)
    return [club.ask(request(seed=time, max_tokens=60)), club.ask(tool_request(seed=time + 1))]


def serves_for(club, seconds, gap):
    readings, end = [], club.world.time + seconds
    while club.world.time < end:
        readings += ask_both(club)
        club.world.run(gap)
    club.finish(*readings)
    for reading in readings:
        completed(club, reading)


@pytest.mark.parametrize("fault", ["crash", "pause"])
@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("person", range(6))
def test_no_query_is_lost_from_the_moment_that_one_person_is_off(person, seed, fault):
    club = WatchedClub(6, 4, seed, audit_rate=0.05)
    club.let_all_read()
    for node in club.nodes_of(list(club.hosts)[person]):
        getattr(club.machines[node], fault)()
    serves_for(club, 40, gap=4)
    assert club.crossings() == []


@pytest.mark.parametrize("seed", range(2))
def test_no_query_is_lost_while_each_in_turn_is_off_until_it_is_unlisted(seed):
    club = WatchedClub(6, 4, seed, audit_rate=0.05, epoch_seconds=40.0)
    club.let_all_read()
    for host in club.hosts.copy():
        club.lose(*(nodes := club.nodes_of(host)))
        serves_for(club, 160, gap=20)
        for node in nodes:
            club.restart(node)
        serves_for(club, 160, gap=40)
    assert club.crossings() == []


@pytest.mark.parametrize("person", range(6))
def test_no_query_is_lost_to_one_who_is_off_for_weeks_while_the_gateway_restarts(person):
    club = WatchedClub(6, 4, audit_rate=0.05, epoch_seconds=40.0)
    club.let_all_read()
    club.lose(*club.nodes_of(list(club.hosts)[person]))
    serves_for(club, 160, gap=40)
    for _ in range(3):
        club.let_days_pass(5)
        club.serves()
        club.restart_gateway()
        club.serves()
    assert club.crossings() == []
