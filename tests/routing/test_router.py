"""What a gateway's choice of hosts promises, whatever the hosts say."""

import random
from collections import Counter
from statistics import fmean

import pytest
from msgspec.structs import replace

from hearthnet.lab.bench.workload import prose
from hearthnet.lab.scripted import ScriptedLedger, host_record
from hearthnet.lab.world import World
from hearthnet.ledger.bulletin import GRAINS, LEAST_WIDTH, Listing
from hearthnet.ledger.records import Age, Model, Standing, Verdict
from hearthnet.ledger.roster import Departed, Judged, Listed, Rekeyed
from hearthnet.models.engine import Busy
from hearthnet.models.request import Message, Request
from hearthnet.overlay.wire.cells import Crowding
from hearthnet.routing.core import Choice, NoRoom, Route, Router
from hearthnet.routing.hosts import Hosts
from hearthnet.routing.prompt import Prompt
from hearthnet.routing.slots import Slots

MODEL = Model(name="m", engine="standin", digest="", context=131_072)
DOCUMENT = "a long shared document " * 600


class Network:
    def __init__(self, hosts):
        self.world = World(1)
        self.runtime = self.world.machine("10.0.0.1")
        self.ledger = ScriptedLedger(MODEL, hosts)
        self.hosts = Hosts(self.ledger)

    def widen(self, request, width):
        """List the request's longest text, and return its slots."""
        tag, ends, shared = Prompt.of(request).families[0]
        listing = Listing(tag, ends[shared - 1].name, request.model, b"seed", 0, ends=1)
        self.ledger.advance([listing := replace(listing, grains=max(0, width - LEAST_WIDTH) * GRAINS)])
        return Slots(self.hosts.pool(request.model), listing, self.ledger.roster, 0)

    def router(self, hidden=True):
        return Router(self.runtime, self.ledger, b"undrawn", lambda: hidden, self.hosts)

    def route(self, request, router=None, usable=lambda host: True, cache="shared"):
        return Route(router or self.router(), request, usable, Prompt.of(request, cache))

    def first(self, request, router=None):
        choice = (route := self.route(request, router)).next()
        route.close()
        return choice.host

    def turn(self, router, request, cache="shared"):
        choice = (route := self.route(request, router, cache=cache)).next()
        route.answered(choice.host, "hello")
        route.close()
        return choice

    def search(self, route, reply, most=30):
        """Every choice, until `reply` gives no refusal for one. The query waits where it is told to."""
        choices = []
        while len(choices) < most and (choice := route.next()):
            if isinstance(choice, NoRoom):
                self.world.run(min(choice.retry_after, 1) + 0.001)
                continue
            choices.append(choice)
            if not (said := reply(choice)):
                break
            if isinstance(said, Busy):
                route.declined(choice.host, said)
            else:
                route.turned_away(choice.host)
        return choices


def fleet(count, uninvited=0, model="m"):
    return [host_record(n, model, 2500, member=n >= uninvited) for n in range(count)]


def chat(*texts):
    return Request("m", tuple(Message(("user", "assistant")[i % 2], t) for i, t in enumerate(texts)), 1)


def test_only_serving_usable_hosts_of_the_model_are_chosen():
    hosts = fleet(8)
    hosts[0] = replace(hosts[0], model="other")
    hosts[1] = replace(hosts[1], standing=Standing.PENDING)
    network = Network(hosts)
    network.first(chat("hi"))
    dropped = Verdict(1, hosts[2].id, Standing.DROPPED, 0, 0, "")
    network.ledger.advance([Judged(dropped), Departed(3), Rekeyed(4, b""), Listed(host_record(8, "m", 2500))])
    routes = [
        network.route(chat(f"{n}{DOCUMENT}" * (n % 2) or "hi"), usable=lambda h: h.number != 5)
        for n in range(50)
    ]
    assert {route.next().host.number for route in routes} == {6, 7, 8}


def test_a_query_does_not_return_to_a_host_that_was_dropped_after_it_declined():
    network = Network(hosts := fleet(1))
    route = network.route(chat(DOCUMENT))
    route.declined(route.next().host, Busy(2.0, 2.0))
    network.ledger.advance([Judged(Verdict(1, hosts[0].id, Standing.DROPPED, 0, 0, ""))])
    assert route.next() is None


def test_a_conversation_goes_straight_home_with_its_salt_and_moves_when_that_fails():
    network = Network(fleet(300))
    router = network.router()
    first = network.turn(router, chat(DOCUMENT))
    failed = set()
    route = network.route(chat(DOCUMENT, "hello", "and?"), router, lambda host: host.id not in failed)
    second = route.next()
    assert (second.host, second.placement.salt) == (first.host, first.placement.salt)
    assert second.tolerates is Crowding.SWAMPED
    failed.add(first.host.id)
    route.failed(first.host, heard=True)
    other = route.next()
    route.answered(other.host, "so")
    assert other.host != first.host and other.placement.salt != first.placement.salt
    assert network.first(chat(DOCUMENT, "hello", "and?", "so", "why?"), router) == other.host


def test_each_conversation_has_its_own_salt():
    network = Network(fleet(30))
    router = network.router()
    assert len({network.turn(router, chat(f"{n}{DOCUMENT}")).placement.salt for n in range(20)}) == 20


def test_a_common_system_prompt_does_not_hide_the_document_behind_it():
    def key(document, question):
        messages = (Message("system", "rules " * 700), Message("user", document + question))
        return Prompt.of(Request("m", messages, 1)).families[0].tag

    assert key(DOCUMENT, "why?") == key(DOCUMENT, "how come?") != key(DOCUMENT.upper(), "why?")


def test_a_short_prompt_goes_to_any_host():
    network = Network(fleet(8))
    assert len({network.first(chat("hi")) for _ in range(200)}) == 8


def test_a_crowd_goes_past_slots_whose_doors_find_them_swamped():
    network, served = Network(fleet(3000)), Counter()
    slots = network.widen(chat(DOCUMENT), 2)

    def doors(choice):
        if served[choice.host] >= 10:
            # A full host declines what its doors must let through.
            return Crowding.SWAMPED if choice.tolerates < Crowding.SWAMPED else Busy(2.5, 0.1)
        served[choice.host] += 1
        return None

    tries = [len(network.search(network.route(chat(DOCUMENT)), doors)) for _ in range(3000)]
    assert max(served.values()) <= 10 and max(tries) <= 3
    assert served.total() == 3000 and served[slots.slot(0)] == served[slots.slot(1)] == 10


@pytest.mark.parametrize(("crowding", "most"), [(Crowding.BUSY, 2), (Crowding.SWAMPED, 3)])
@pytest.mark.parametrize("hosts", [1, 2, 9, 3000])
@pytest.mark.parametrize("text", ["hi", DOCUMENT], ids=["unshared", "shared"])
def test_doors_can_turn_a_query_away_only_a_few_times(crowding, most, hosts, text):
    network = Network(fleet(hosts))
    network.widen(chat(DOCUMENT), 2)
    choices = network.search(
        network.route(chat(text)), lambda choice: choice.tolerates < crowding and crowding
    )
    assert choices[-1].tolerates >= crowding and len(choices) <= most


@pytest.mark.parametrize("wait", [3.5, 60.0, 1e6])
def test_a_query_that_all_hosts_decline_waits_and_gains_readers_only_slowly(wait):
    network = Network(fleet(3000))
    route, readers = network.route(chat(DOCUMENT)), set()
    while network.world.time < 3:
        if isinstance(choice := route.next(), Choice):
            readers.add(choice.host)
            if choice.patience + network.world.time >= wait:
                break
            route.declined(choice.host, Busy(wait, 1.4))
        network.world.run(0.15)
    assert len(readers) == 3 and (network.world.time < 1) == (wait < 4)


@pytest.mark.parametrize("wait", [0.0, 0.5, 1e6])
def test_hosts_that_always_decline_cannot_keep_a_query_from_the_others(wait):
    network, liars = Network(fleet(30)), set()

    def reply(choice):
        if len(liars) < 3:
            liars.add(choice.host)
        return choice.host in liars and Busy(wait, wait)

    choices = network.search(network.route(chat(DOCUMENT)), reply)
    assert choices[-1].host not in liars and len(choices) <= 9


def test_a_host_that_names_no_wait_and_always_declines_gets_a_prompt_only_a_few_times():
    route, choices = Network(fleet(1)).route(chat(DOCUMENT)), []
    while isinstance(choice := route.next(), Choice) and len(choices) < 9:
        choices.append(choice)
        route.declined(choice.host, Busy(0.0))
    assert 1 < len(choices) <= 3


def test_hosts_that_claim_speed_and_refuse_everything_hold_a_query_for_one_round():
    hosts = [host_record(n, "m", 25_000 if n < 45 else 2500) for n in range(300)]
    network, readers = Network(hosts), []
    liars = {*hosts[:45], network.first(chat(DOCUMENT))}
    for _ in range(100):
        choices = network.search(network.route(chat(DOCUMENT)), lambda each: each.host in liars and Busy(1e6))
        readers.append(len(choices))
    assert max(readers) > 3 and sum(count > 6 for count in readers) <= 5


@pytest.mark.parametrize(("hosts", "scale", "readers"), [(5, 1.25, 1), (5, 4, 2), (1, 4, 1)])
def test_a_prompt_of_many_more_tokens_than_its_bytes_suggest_is_given_the_time(hosts, scale, readers):
    network, tokens = Network(fleet(hosts)), round(scale * len(DOCUMENT) / 4)
    wait = tokens / 2500
    route = network.route(chat(DOCUMENT))
    choices = network.search(route, lambda choice: choice.patience < wait and Busy(wait, wait, tokens))
    assert choices[0].patience < wait <= choices[-1].patience
    assert len({choice.host for choice in choices}) == readers == len(choices) - 1


def test_one_host_cannot_win_a_long_patience_by_calling_the_prompt_long():
    first = (route := Network(fleet(5)).route(chat(DOCUMENT))).next()
    wait = len(DOCUMENT) / 2500
    route.declined(first.host, Busy(wait, wait, len(DOCUMENT)))
    assert (second := route.next()).host != first.host and second.patience < 1.3 * first.patience


def test_a_gateway_beyond_its_fair_share_asks_only_for_spare_room_and_remembers_who_has_none():
    network = Network(fleet(10))
    router = network.router()
    routes = [network.route(chat("hi"), router) for _ in range(22)]
    assert [route.next().placement.tier for route in routes] == [0] * 10 + [2] * 10 + [3] * 2
    for _ in range(10):
        route = network.route(chat("hi"), router)
        route.declined(route.next().host, Busy(2.0))
    assert isinstance(network.route(chat("hi"), router).next(), NoRoom)
    for route in routes:
        route.close()
    assert network.route(chat("hi"), router).next().placement.tier == 0


@pytest.mark.parametrize("seed", range(4))
def test_no_reply_of_a_liar_changes_who_is_drawn_first(seed):
    """Whatever was said to other queries, the first choices hold the liars' share of the hosts."""
    lots, network = random.Random(seed), Network(fleet(200))
    router, first = network.router(), []

    def reply(choice):
        lie = Busy(lots.choice([0, 0.2, 5, 1e6]), lots.choice([0, 0.2]), lots.choice([0, 10**6]))
        return choice.host.number < 30 and lots.random() < 0.5 and lie

    for number in range(1500):
        route = network.route(chat(f"{seed} {number}"), router)
        choices = network.search(route, reply)
        route.answered(choices[-1].host, "hello")
        route.close()
        first.append(choices[0].host.number < 30)
    assert sum(first) / len(first) < 0.18


def test_uninvited_hosts_gain_nothing_by_claiming_speed():
    def share(speed):
        network = Network([*fleet(6), *(host_record(n, "m", speed, member=False) for n in range(6, 9))])
        read = 0
        for number in range(500):
            replies = iter([Busy(9.0, 9.0), None, None])
            choices = network.search(
                network.route(chat(prose(f"{number}", 3000))), lambda _, r=replies: next(r)
            )
            read += any(not choice.host.member for choice in choices)
        return read / 500

    assert share(10**6) == share(2500) < 0.25


@pytest.mark.parametrize(("uninvited", "least", "most"), [(50, 0.05, 0.13), (199, 0.97, 1), (200, 1, 1)])
def test_the_uninvited_get_a_tenth_while_members_have_room(uninvited, least, most):
    network = Network(fleet(200, uninvited))
    share = sum(network.first(chat("hi")).number < uninvited for _ in range(2000)) / 2000
    assert least <= share <= most


@pytest.mark.parametrize(
    ("members", "age", "taken"),
    [(6, Age.NEW, False), (6, Age.YOUNG, False), (6, Age.OLD, True), (0, Age.NEW, True)],
)
def test_a_young_key_takes_what_others_decline_only_if_no_other_can(members, age, taken):
    network = Network([replace(host, age=age) for host in fleet(14 + members, uninvited=14)])
    spares = []
    for number in range(200):
        route = network.route(chat(prose(f"{number}", 3000)))
        route.declined(route.next().host, Busy(9.0, 9.0))
        spares.append(route.next().host)
        route.close()
    assert any(not spare.member for spare in spares) is taken


def test_a_boast_of_speed_wins_a_bounded_share():
    network = Network([*fleet(99), host_record(99, "m", 10**15)])
    assert sum(network.first(chat(f"{n}{DOCUMENT}")).number == 99 for n in range(500)) / 500 < 0.08


@pytest.mark.parametrize(
    ("speed", "least", "most"), [(1000, 0.17, 0.23), (6000, 0.07, 0.12), (10**9, 0.07, 0.12)]
)
def test_a_claim_of_speed_costs_first_choices_and_a_slow_host_gains_none(speed, least, most):
    network = Network([host_record(n, "m", speed if n < 40 else 2500) for n in range(200)])
    assert least < sum(network.first(chat("hi")).number < 40 for _ in range(2000)) / 2000 < most


@pytest.mark.parametrize("speed", [2500, 25_000])
def test_no_claim_of_speed_wins_more_of_a_text_that_every_host_holds_than_of_unlisted_prompts(speed):
    network = Network(
        [host_record(n, "m", speed if n < 30 else 6000 if n < 70 else 2500) for n in range(200)]
    )
    slots = network.widen(request := chat(DOCUMENT), 200)
    listed, unlisted = (
        fmean(network.first(each).number < 30 for _ in range(2000)) for each in (request, chat("hi"))
    )
    assert slots.everywhere and listed < unlisted + 0.03


@pytest.mark.parametrize("claim", [400, 10**9])
def test_uninvited_hosts_cannot_move_the_speeds_that_members_are_measured_by(claim):
    def firsts(speed):
        network = Network([*fleet(100), *(host_record(n, "m", speed, member=False) for n in range(100, 210))])
        pool = network.hosts.pool("m")
        return pool.median_speed, pool.fast_speed, [network.first(chat("hi")).number for _ in range(300)]

    assert firsts(claim) == firsts(2500)


def test_a_departure_moves_few_prefixes_and_the_table_matches_a_fresh_one():
    network = Network(fleet(1000))
    keys = [random.Random(n).randbytes(16) for n in range(2000)]

    def homes(hosts):
        return [next(hosts.pool("m").ranked(key)) for key in keys]

    before = homes(network.hosts)
    network.ledger.advance([Departed(number) for number in range(20)])
    after = homes(network.hosts)
    assert sum(old != new for old, new in zip(before, after, strict=True)) < 0.05 * len(keys)
    assert after == homes(Hosts(network.ledger))


@pytest.mark.parametrize("speed", [15, 60, 250])
def test_an_idle_cpu_is_given_time_for_a_template_and_for_the_block_that_its_cache_lacks(speed):
    """Or it declines each turn, and a spare reads the conversation for nothing."""
    network = Network([host_record(n, "m", speed) for n in range(5)])
    router, template, question = network.router(), 35, "Why is the sky blue?"
    assert network.turn(router, chat(question)).patience >= (template + 6) / speed
    assert network.turn(router, chat(question, "hello", "and?")).patience >= (63 + template) / speed


def test_a_host_that_claims_to_be_slow_gains_no_patience_for_unforeseen_tokens():
    network = Network([*fleet(4), host_record(4, "m", 10)])
    choice = network.route(request := chat("hi"), usable=lambda host: host.number == 4).next()
    assert choice.patience <= Prompt.of(request).tokens / 10 + 0.26


def test_a_spare_is_fast_and_usable_though_few_hosts_are_checked():
    """Each check draws a host's jury, while the query waits."""
    network = Network([host_record(n, "m", 2500 if n % 5 else 6000) for n in range(3000)])
    checked, spares = [], []

    def usable(host):
        checked.append(host)
        return bool(host.number % 3)

    for number in range(100):
        route = network.route(chat(prose(f"{number}", 5000)), usable=usable)
        route.declined(route.next().host, Busy(9.0, 9.0))
        spares.append(route.next().host)
        route.close()
    assert len(checked) < 100 * 10 and all(host.number % 3 for host in spares)
    assert sum(host.speed == 6000 for host in spares) >= 95
