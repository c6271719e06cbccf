"""A `Route` among hosts and doors that say anything at all."""

import random
from itertools import count

import pytest
from msgspec.structs import replace

from hearthnet.lab.scripted import host_record
from hearthnet.ledger.records import Standing, Verdict
from hearthnet.ledger.roster import Judged
from hearthnet.models.engine import Busy
from hearthnet.overlay.wire.cells import Crowding
from hearthnet.routing.core import Choice, NoRoom
from tests.routing.test_router import DOCUMENT, Network, chat, fleet

TRIP = 0.1


def any_decline(lots, choice):
    wait = lots.choice([0, 0.2, choice.patience, choice.patience + 0.01, 2.9, 5, 100, 1e6])
    return Busy(wait, wait * lots.choice([0, 0.4, 0.6, 1]), lots.choice([0, 5000, 2**32 - 1]))


def any_network(lots):
    size = lots.choice([1, 2, 3, 5, 20, 200])
    speeds = (1, 1000, 2500, 6000, 10**9)
    hosts = [host_record(n, "m", lots.choice(speeds), member=lots.random() < 0.8) for n in range(size)]
    hosts.append(replace(host_record(size, "m", 2500), standing=Standing.PENDING))
    network = Network([*hosts, host_record(size + 1, "other", 2500)])
    network.widen(chat(DOCUMENT), lots.choice([1, 2, 50]))
    return network, {host.id for host in hosts[:size]}


@pytest.mark.parametrize("seed", range(60))
def test_whatever_is_said_a_search_keeps_its_invariants_and_leaves_nothing_behind(seed):
    lots = random.Random(seed)
    network, serving = any_network(lots)
    router, world, verdicts = network.router(), network.world, count(1)
    network.turn(router, chat(DOCUMENT))

    def search(request):
        """Yields so that searches overlap. `readers` has when each first declined, and whether it lied."""
        failed, readers, passes = set(), {}, 0
        cache = "private" if lots.random() < 0.2 else "shared"
        route = network.route(request, router, lambda host: host.id not in failed, cache)
        for _ in range(40):
            choice = route.next()
            if not isinstance(choice, Choice):
                assert choice.retry_after > 0 if choice else not serving - failed
                yield
                continue
            host, steps, luck = choice.host, choice.patience / 0.05, lots.random()
            assert host.id in serving - failed
            assert steps >= 4 and steps == pytest.approx(round(steps))
            new = {each for each, (first, _) in readers.items() if first > world.time - 3} & serving
            believed = [each for each in new - failed if not readers[each][1]]
            assert host.id in readers or len(believed) < 3
            yield
            if luck < 0.3 and choice.tolerates < Crowding.SWAMPED:
                passes += 1
                assert passes <= 2
                route.turned_away(host)
            elif luck < 0.85:
                busy = any_decline(lots, choice)
                first, lied = readers.get(host.id, (world.time, None))
                readers[host.id] = first, lied is not None and (lied or busy.wait <= choice.patience)
                route.declined(host, busy)
            elif luck < 0.95:
                failed.add(host.id)
                route.failed(host, heard=lots.random() < 0.5)
            else:
                route.started(host)
                route.answered(host, "hello")
                break
        route.close()

    requests = [chat("hi"), chat(DOCUMENT), chat(DOCUMENT + "why?"), chat(DOCUMENT, "hello", "and?")]
    searches = [search(lots.choice(requests)) for _ in range(lots.choice([1, 4, 12]))]
    while searches:
        if next(each := lots.choice(searches), "done"):
            searches.remove(each)
        world.run(lots.choice([0, 0, TRIP, 1]) / (1 + len(searches)))
        if serving and lots.random() < 0.01:
            serving.remove(dropped := lots.choice(sorted(serving)))
            network.ledger.advance([Judged(Verdict(next(verdicts), dropped, Standing.DROPPED, 0, 0, ""))])
    assert not router.placed
    world.run(6)
    assert not any(router.backlog.seconds(host, spare, 1.0) for host in serving for spare in (False, True))


HAGGLES = {
    "a little more reading": lambda patience: Busy(patience + 0.01, patience + 0.01),
    "a little more queue": lambda patience: Busy(patience + 0.01),
    "almost too long a queue": lambda patience: Busy(max(2.9, patience + 0.01)),
    "too long a queue": lambda patience: Busy(3.5),
    "a queue that outlasts the decline": lambda patience: Busy(7.0),
    "more tokens": lambda patience: Busy(patience + 0.01, patience + 0.01, 10**6),
}


@pytest.mark.parametrize("haggle", HAGGLES)
@pytest.mark.parametrize("liars", [1, 2, 3])
@pytest.mark.parametrize("text", ["hi", DOCUMENT, 10 * DOCUMENT], ids=["short", "shared", "long"])
def test_hosts_that_decline_each_return_too_hold_a_query_only_briefly(haggle, liars, text):
    """The first hosts that it meets are the liars. Each may cost it as long as another's reading."""
    reading = len(text) / (1 if haggle == "more tokens" else 4) / 2500
    seconds = liars * (reading + 0.5) + 6 * (liars == 3)
    network, met = Network(fleet(30)), set()
    route = network.route(chat(text))
    while network.world.time < seconds:
        if isinstance(choice := route.next(), NoRoom):
            network.world.run(min(choice.retry_after, 1))
            continue
        if len(met) == liars and choice.host not in met:
            return
        met.add(choice.host)
        network.world.run(TRIP)
        route.declined(choice.host, HAGGLES[haggle](choice.patience))
    pytest.fail("the query never reached an honest host")


def test_a_length_that_a_staller_named_gives_the_next_host_no_more_time():
    def patience(tokens):
        failed = set()
        route = Network(fleet(30)).route(chat(DOCUMENT), usable=lambda host: host not in failed)
        route.declined(host := route.next().host, Busy(1.7, 1.7, tokens))
        assert route.next().host == host
        failed.add(host)
        route.failed(host, heard=True)
        return route.next().patience

    assert patience(10**6) == patience(0)
