"""Who is asked beside a query's chosen host."""

import random

import pytest

from hearthnet.lab.scripted import host_record
from hearthnet.models.engine import Busy
from hearthnet.overlay.wire.cells import Crowding
from hearthnet.routing.core import MAX_DECLINES, RUNNERS, Choice
from hearthnet.routing.prompt import Prompt
from tests.routing.test_any_replies import any_decline, any_network
from tests.routing.test_router import DOCUMENT, Network, chat

LATER_TURN = chat(DOCUMENT, "hello", "and?")


def at_home(seed=0, slots=0):
    """A later turn that has been sent home, in a network where a fifth of the hosts claim speed."""
    network, failed = Network([host_record(n, "m", 6000 if n < 60 else 2500) for n in range(300)]), set()
    network.runtime.random(4 * seed)
    if slots:
        network.widen(chat(DOCUMENT), slots)
    network.turn(router := network.router(), chat(DOCUMENT))
    route = network.route(LATER_TURN, router, lambda host: host not in failed)
    return router, route, route.next().host, failed


def runners(route):
    return [route.next(), *iter(route.rival, None)]


def hedges(route):
    route.overdue()
    return list(iter(route.rival, None))


@pytest.mark.parametrize("text", ["hi", DOCUMENT])
def test_a_first_choice_has_no_rival_even_after_doors_have_turned_it_away(text):
    route = Network([host_record(n, "m", 2500) for n in range(30)]).route(chat(text))
    (first,) = runners(route)
    route.turned_away(first.host)
    assert len(runners(route)) == 1
    assert at_home()[1].rival() is None


def test_after_a_stall_one_host_is_drawn_by_lot_and_two_for_their_speed():
    races = []
    for seed in range(40):
        _, route, home, failed = at_home(seed)
        failed.add(home)
        route.failed(home, heard=True)
        races.append(runners(route))
    assert all(len({each.host for each in race}) == 3 for race in races)
    assert sum(race[0].host.speed > 2500 for race in races) < 20
    assert sum(race[1].host.speed > 2500 for race in races) > 35
    assert all(rival.tolerates is Crowding.BUSY for race in races for rival in race[1:])


@pytest.mark.parametrize("slots", [0, 8])
def test_an_overdue_token_brings_one_rival(slots):
    _, route, home, _ = at_home(slots=slots)
    assert len({each.host for each in hedges(route)} - {home}) == 1
    assert not hedges(route)


@pytest.mark.parametrize("wait", [0.85, 1.5])
def test_a_home_that_has_evicted_a_conversation_races_one_spare(wait):
    _, route, home, _ = at_home()
    route.declined(home, Busy(wait, wait))
    hosts = [each.host for each in runners(route) + hedges(route)]
    assert home in hosts and len(set(hosts)) == len(hosts) == 2


@pytest.mark.parametrize("wait", [0.4, 0.6, 0.8])
def test_a_home_that_was_left_for_a_spare_is_asked_again_by_the_time_it_has_read_the_prompt(wait):
    _, route, home, _ = at_home(slots=8)
    route.declined(home, Busy(wait, wait))
    (spare,) = runners(route)
    # A round trip passes before the spare is overdue, and the return takes half of another.
    assert spare.host != home and spare.expected < wait - 0.35
    assert [each.host for each in hedges(route)] == [home]


def test_a_declined_prompt_with_a_listed_text_races_one_spare():
    _, route, home, _ = at_home(slots=8)
    route.declined(home, Busy(0.6, 0.6))
    assert len({each.host for each in runners(route) + hedges(route)} - {home}) == 1


@pytest.mark.parametrize("slots", [0, 8])
@pytest.mark.parametrize("reading", [0.01, 0.6, 1.5, 60])
def test_no_reading_time_that_a_host_names_delays_a_hedge(slots, reading):
    network = Network([host_record(n, "m", 2500) for n in range(300)])
    if slots:
        network.widen(chat(DOCUMENT), slots)
    first = (route := network.route(chat(DOCUMENT))).next()
    network.world.run(0.3)
    route.declined(first.host, Busy(reading, reading, 10**6))
    assert route.next().expected < first.expected - 0.299


@pytest.mark.parametrize("slots", [0, 8])
def test_a_query_that_has_met_a_queue_does_not_hedge(slots):
    _, route, host, _ = at_home(slots=slots)
    for wait in (1.0, 1.1):
        route.declined(host, Busy(wait))
        host = route.next().host
        assert not hedges(route)


def test_a_query_beyond_its_gateways_share_does_not_hedge():
    router = (network := Network([host_record(n, "m", 2500) for n in range(4)])).router()
    routes = [network.route(chat(f"hi {number}"), router) for number in range(5)]
    assert [route.next().placement.spare for route in routes] == [False] * 4 + [True]
    assert hedges(routes[0]) and not hedges(routes[4])


@pytest.mark.parametrize("slots", [0, 8])
@pytest.mark.parametrize("queue", [0.3, 0.7, 2.5])
def test_a_query_that_has_met_a_queue_asks_one_host_at_a_time(slots, queue):
    _, route, host, _ = at_home(slots=slots)
    for wait in (queue, 2.9):
        route.declined(host, Busy(wait))
        (choice,) = runners(route)
        host = choice.host


def test_a_prompt_that_finds_two_slots_crowded_tries_no_third():
    network = Network([host_record(n, "m", 2500) for n in range(300)])
    network.widen(chat(DOCUMENT), 8)
    route = network.route(chat(DOCUMENT))
    route.turned_away(route.next().host)
    route.declined((second := route.next()).host, Busy(2.5, 0.1))
    assert not second.fetches and all(each.fetches for each in runners(route))


def test_a_first_turn_that_returns_to_its_host_races_one_spare_drawn_by_lot():
    fast = 0
    for seed in range(40):
        network = Network([host_record(n, "m", 6000 if n < 60 else 2500) for n in range(300)])
        network.runtime.random(4 * seed)
        route = network.route(chat(DOCUMENT))
        first = route.next()
        route.declined(first.host, Busy(0.6, 0.6))
        back, spare = runners(route) + hedges(route)
        assert back.host == first.host != spare.host
        fast += spare.host.speed > 2500
    assert fast < 20


def test_a_host_with_a_queue_is_no_rival_and_gains_the_query_only_one_reader():
    _, route, home, _ = at_home()
    route.declined(home, Busy(2.5, 0.1))
    (spare,) = runners(route)
    assert spare.host != home


@pytest.mark.parametrize(("late", "returns"), [(0.0, True), (0.5, False)])
def test_the_time_that_a_host_takes_to_decline_counts_against_the_wait_that_it_names(late, returns):
    _, route, home, _ = at_home()
    route.declined(home, Busy(0.7), late)
    assert (route.next().host == home) is returns


def test_a_failure_that_is_not_the_hosts_adds_no_reader():
    _, route, home, _ = at_home()
    route.failed(home, heard=False, blamed=False)
    assert len(runners(route)) == 1


def test_a_query_is_at_a_host_until_its_last_runner_has_ended():
    router, route, home, failed = at_home()
    failed.add(home)
    route.failed(home, heard=True)
    race = runners(route)
    for each in race:
        assert router.placed and router.backlog.seconds(each.host.id, False, 1.0)
        route.declined(each.host, Busy(1.0, 1.0))
        assert not router.backlog.seconds(each.host.id, False, 1.0)
    assert not router.placed


@pytest.mark.parametrize("seed", range(40))
def test_whatever_is_said_a_race_is_small_has_only_usable_hosts_and_leaves_nothing_behind(seed):
    lots = random.Random(seed)
    network, serving = any_network(lots)
    router, failed, declined = network.router(), set(), set()
    network.turn(router, chat(DOCUMENT))
    route = network.route(LATER_TURN, router, lambda host: host.id not in failed)
    for _ in range(8):
        if isinstance(first := route.next(), Choice):
            overdue = lots.random() < 0.5
            race = [first, *(hedges(route) if overdue else iter(route.rival, None))]
            hosts = {each.host.id for each in race}
            assert len(hosts) == len(race) and hosts <= serving - failed
            assert len(hosts - declined) <= (RUNNERS if failed else 1 + (overdue and not declined))
            assert len(declined - failed) < MAX_DECLINES or hosts <= declined
            for each in race:
                if lots.random() < 0.5:
                    failed.add(each.host.id)
                    route.failed(each.host, heard=lots.random() < 0.5)
                else:
                    busy = any_decline(lots, each)
                    if busy.wait > each.patience:
                        declined.add(each.host.id)
                        route.declined(each.host, busy)
                    else:
                        declined.discard(each.host.id)
                        route.failed(each.host, heard=False, blamed=False)
        network.world.run(0.1)
    route.close()
    network.world.run(6)
    assert not router.placed and not any(router.backlog.seconds(host, False, 1.0) for host in serving)


@pytest.mark.parametrize("winner", range(RUNNERS))
def test_only_the_first_runner_and_the_winner_draw_a_conversations_branches(winner):
    router, route, home, failed = at_home()
    failed.add(home)
    route.failed(home, heard=True)
    race, branch = runners(route), Prompt.of(chat(DOCUMENT + "why?"))
    assert router.conversations.find(branch).host == race[0].host.id
    route.started(race[winner].host)
    assert router.conversations.find(branch).host == race[winner].host.id


def test_a_host_that_was_never_heard_is_followed_by_one_fast_host_and_one_by_lot():
    races = []
    for seed in range(40):
        _, route, home, failed = at_home(seed)
        failed.add(home)
        route.failed(home, heard=False)
        races.append([each.host.speed > 2500 for each in runners(route)])
    fast, by_lot = map(sum, zip(*races, strict=True))
    assert fast > 35 and by_lot < 20


def test_however_many_hosts_stall_races_add_few_readers():
    _, route, home, failed = at_home()
    race, readers = [home], 0
    for _ in range(10):
        for host in race:
            failed.add(host)
            route.failed(host, heard=True)
        readers += len(race := [each.host for each in runners(route)])
    assert readers == 10 + RUNNERS


def test_a_rival_that_is_not_paid_for_changes_nothing():
    _, route, home, _ = at_home()
    route.declined(home, Busy(1.5, 1.5))
    assert route.next().host != home
    route.overdue()
    assert route.rival(lambda: False) is None
    assert route.rival().host == home
