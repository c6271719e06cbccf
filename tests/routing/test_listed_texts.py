"""Where a prompt goes, by what is listed and by what its user has chosen."""

from collections import Counter
from functools import partial
from random import Random

import pytest
from msgspec.structs import replace

from hearthnet.gateway.outcome import Options
from hearthnet.host.borrowed import Borrowed
from hearthnet.host.texts import Texts
from hearthnet.lab.bench.workload import prose
from hearthnet.lab.world import World
from hearthnet.ledger.bulletin import LIFE_SECONDS
from hearthnet.models import sharing
from hearthnet.models.engine import Busy
from hearthnet.models.request import Message, Request, Tool
from hearthnet.net.wire import encode
from hearthnet.overlay.client.attempt import Attempt
from hearthnet.overlay.wire.cells import Crowding
from hearthnet.overlay.wire.history import HeldHistories, SentHistories
from hearthnet.overlay.wire.transcript import Terms
from hearthnet.routing.prompt import Prompt
from hearthnet.routing.slots import Finder, counters
from tests.gateway.rig import right_answer, town
from tests.routing.test_router import DOCUMENT, Network, chat, fleet


@pytest.fixture
def drawn(monkeypatch):
    monkeypatch.setattr(sharing, "LOT_ODDS", 1)


def application(number, tokens=2000):
    return Request(
        "standin", (Message("system", prose("rules", tokens)), Message("user", f"{number}?")), 1, 4
    )


def fresh(hosts=300):
    return Network(fleet(hosts, model="standin"))


def choices(network, request, count=60, cache="shared", hidden=True):
    return [network.route(request, network.router(hidden), cache=cache).next() for _ in range(count)]


def hosts_of(*given, **named):
    return {choice.host for choice in choices(*given, **named)}


def test_a_listed_text_is_spread_evenly_over_its_slots_and_keeps_them_as_it_widens():
    network, earlier = Network(fleet(3000)), set()
    for width in (2, 5, 20):
        slots = network.widen(chat(DOCUMENT), width)
        drawn = Counter(network.first(chat(DOCUMENT)) for _ in range(100 * width))
        assert len(drawn) == width and max(drawn.values()) < 140 and earlier <= drawn.keys()
        assert all(host in slots for host in drawn)
        earlier = set(drawn)


def test_a_slot_is_given_no_time_to_read_its_text_and_another_slot_follows_if_it_declines():
    network = fresh()
    slots = network.widen(application(0), 3)
    for number in range(20):
        first = (route := network.route(application(number))).next()
        route.declined(first.host, Busy(2.5, 0.1))
        second = route.next()
        assert first.host != second.host and second.host in slots
        assert first.placement.texts == second.placement.texts != ()
        assert max(first.patience, second.patience) < 0.4


def unpinned(request, slower=1):
    """How an idle host declines a prompt of which it holds nothing."""
    tokens = Prompt.of(request).tokens
    return Busy(slower * tokens / 2500, slower * tokens / 2500, tokens)


def test_a_conversation_whose_slot_lacks_its_pin_stays_there_and_later_seeks_no_other_slot():
    slots, spares = (network := fresh()).widen(application(0), 3), []
    for number in range(20):
        first = (route := network.route(asked := application(number), router := network.router())).next()
        route.declined(first.host, unpinned(asked))
        assert route.next().host == first.host and not route.rival()
        route.answered(first.host, "Yes.")
        route.close()
        later = replace(
            asked, messages=(*asked.messages, Message("assistant", "Yes."), Message("user", "So?"))
        )
        route = network.route(later, router)
        assert route.next().host == first.host
        route.declined(first.host, Busy(2.5))
        spares.append(route.next().host)
    assert sum(host in slots for host in spares) < 3


def test_a_slot_that_lacks_its_pin_is_given_our_estimate_and_not_the_time_that_it_names():
    times = []
    for slower in (0.9, 1.0, 1.1):
        (network := fresh()).widen(asked := application(0), 8)
        first = (route := network.route(asked)).next()
        route.declined(first.host, unpinned(asked, slower))
        back = route.next()
        assert back.host == first.host
        times.append(back.expected)
    assert len(set(times)) == 1 and unpinned(asked).wait < times[0] < 2 * unpinned(asked).wait + 0.5


def test_one_slot_cannot_hold_a_prompt_longer_than_any_host_could_an_unlisted_one():
    slots = (network := fresh()).widen(asked := application(0), 8)
    route, hosts = network.route(asked), []
    for _ in range(3):
        hosts.append(route.next().host)
        assert not route.rival()
        route.declined(hosts[-1], unpinned(asked, slower=3))
    assert [host in slots for host in hosts] == [True, True, False] and len(set(hosts)) == 3


def test_a_slot_that_stalls_is_no_longer_believed_that_its_text_is_unpinned():
    slots, failed = (network := fresh()).widen(asked := application(0), 8), set()
    first = (route := network.route(asked, usable=lambda host: host not in failed)).next()
    route.declined(first.host, unpinned(asked))
    failed.add(route.next().host)
    route.failed(first.host, heard=True)
    assert route.next().host in slots


@pytest.mark.parametrize(("tokens", "stays"), [(2000, True), (200, False)])
def test_a_prompt_that_doors_turn_away_goes_to_another_slot_unless_its_text_is_short(tokens, stays):
    network = fresh()
    slots, seconds = network.widen(application(0, tokens), 2), []
    for number in range(20):
        first = (route := network.route(application(number, tokens))).next()
        assert first.tolerates is Crowding.NONE
        route.turned_away(first.host)
        seconds.append(route.next())
        assert seconds[-1].host != first.host
    assert all(each.host in slots and each.tolerates is Crowding.SWAMPED for each in seconds) is stays


def test_doors_cannot_turn_a_prompt_away_from_its_last_usable_slot():
    slots = (network := fresh()).widen(application(0), 2)
    choice = network.route(application(0), usable=lambda host: host != slots.slot(0)).next()
    assert (choice.host, choice.tolerates) == (slots.slot(1), Crowding.SWAMPED)


def test_the_host_of_an_undrawn_prompt_does_not_depend_on_a_part_that_is_not_listed():
    assert len(hosts_of(fresh(60), application(0), 100)) > 40
    assert len(hosts_of(fresh(12), application(0), 100)) == 12


def test_drawn_gateways_that_never_met_send_an_unlisted_text_to_its_counters(drawn):
    network, (family,) = fresh(), Prompt.of(application(0)).families
    expected = set(counters(network.hosts.pool("standin"), family.tag))
    assert hosts_of(network, application(0)) == expected


@pytest.mark.parametrize("cache", ["shared", "public"])
@pytest.mark.parametrize("listed", [False, True])
def test_no_text_decides_a_host_that_an_entry_can_learn(drawn, listed, cache):
    network = fresh()
    if listed:
        network.widen(application(0), 2)
    assert len(hosts_of(network, application(0), cache=cache, hidden=False)) > 45


@pytest.mark.parametrize("cache", ["private", "own"])
def test_a_private_prompt_or_ones_own_is_never_counted(drawn, cache):
    chosen = choices(fresh(), application(0), cache=cache)
    assert len({each.host for each in chosen}) > 45 and not any(each.placement.counts for each in chosen)


def test_a_private_prompt_goes_to_no_slot_and_names_no_text():
    (network := fresh()).widen(application(0), 2)
    chosen = choices(network, application(0), cache="private")
    assert len({each.host for each in chosen}) > 45 and not any(each.placement.texts for each in chosen)


def test_only_a_drawn_gateway_could_list_and_only_what_is_not_listed(monkeypatch):
    router = (network := fresh()).router()
    assert not router.could_list(application(0))
    monkeypatch.setattr(sharing, "LOT_ODDS", 1)
    assert router.could_list(application(0)) and not router.could_list(chat("hi"))
    network.widen(application(0), 2)
    assert not router.could_list(application(1))


@pytest.mark.parametrize("excuse", [None, "public", "reserved", "a day"])
def test_a_gateway_does_not_confirm_a_guess_that_follows_a_wrong_one(excuse):
    def dated(day):
        return Request(
            "standin",
            (Message("system", f"{prose('rules', 1000)} It is May {day}."), Message("user", "Hi")),
            1,
        )

    finder = Finder((world := World(1)).machine("10.0.0.1"), (network := fresh()).ledger)
    find = partial(finder.find, "standin", families := Prompt.of(dated(2)).families, excuse == "public")
    network.widen(dated(1), 2)
    assert not find().texts
    network.widen(dated(2), 2)
    (entry,) = network.ledger.roster.bulletin.values()
    network.ledger.advance([replace(entry, reserved=excuse == "reserved")])
    world.run(LIFE_SECONDS + 1 if excuse == "a day" else LIFE_SECONDS - 1)
    assert bool(find().texts) == bool(excuse)
    assert network.router().finder.find("standin", families).texts


def test_own_links_the_chats_that_ask_for_it_and_no_others():
    router = (network := fresh()).router()
    caches = ["shared", "own", "private", "public"] * 5
    salts = [network.turn(router, application(n), cache).placement.salt for n, cache in enumerate(caches)]
    assert len(set(salts[1::4])) == 1 and len(set(salts)) == 16


def test_own_links_no_chats_whose_system_prompt_is_listed():
    router = (network := fresh()).router()
    network.widen(application(0), 2)
    assert len({network.turn(router, application(n), "own").placement.salt for n in range(9)}) == 9


@pytest.mark.parametrize(("cache", "hits"), [("own", True), ("shared", False)])
def test_ones_own_system_prompt_hits_in_new_conversations_if_one_asks_for_that(cache, hits):
    network, readings = town(hosts=12), []
    for number in range(4):
        readings.append(network.ask(application(number), Options(cache=cache)))
        network.finish(*readings)
        network.world.run(70)
    assert [reading.endings[0].cached_tokens > 1900 for reading in readings[1:]] == [hits] * 3


@pytest.mark.parametrize("seed", range(30))
def test_a_slot_restores_what_is_left_out_of_any_request_and_nothing_from_another_text(seed):
    lots, runtime = Random(seed), World(1).machine("10.0.0.1")
    head = [Message("system", prose("rules", lots.choice([10, 300]))) for _ in range(lots.randrange(3))]
    body = "".join(lots.choices("ab é水🔥", k=lots.randrange(4000, 6000)))
    tools = (Tool("tide", prose("tide", 200), "{}"),) * lots.randrange(2)
    request = Request(
        "m", (*head, *chat(body, "hello", "and?").messages[: lots.choice([1, 3])]), 1, tools=tools
    )
    terms, (tag, ends, _) = Terms(bytes(32), bytes(32), request, ""), lots.choice(Prompt.of(request).families)
    end = lots.choice(ends)
    sent, omitted = SentHistories(runtime).abridge(terms, b"salt", (tag, end))
    assert len(encode(sent)) < len(encode(terms)) - 0.9 * end.end
    restore = partial(HeldHistories(runtime).restore, sent, b"salt", omitted)
    assert restore({omitted.listed: end.cut(request)}.get) == terms
    assert restore({}.get) is restore({omitted.listed: chat(DOCUMENT)}.get) is None


def test_an_edited_question_after_a_listed_document_does_not_upload_the_document():
    sent = SentHistories(World(1).machine("10.0.0.1"))
    first, edited = (Terms(bytes(32), bytes(32), chat(prose("report", 3000) + end), "") for end in "?!")
    ((tag, ends, shared),) = Prompt.of(first.request).families
    sent.note(first, b"salt", ())
    assert len(encode(sent.abridge(edited, b"salt", (tag, ends[shared - 1])))) < 2000


def test_a_listed_text_is_not_uploaded_unless_its_slot_has_lost_it(monkeypatch):
    network, sizes, send = town(hosts=8), [], Attempt._send
    network.finish(network.ask(application(0), Options(cache="public")))
    network.world.run(30)
    monkeypatch.setattr(Attempt, "_send", lambda *given: (sizes.append(len(encode(given[1]))), send(*given)))
    network.finish(reading := network.ask(application(1)))
    assert reading.text == right_answer(application(1)) and reading.endings[0].cached_tokens > 1900
    assert sum(sizes) < 500
    monkeypatch.setattr(Texts, "hand_on", lambda *given: None)
    monkeypatch.setattr(Borrowed, "copy", lambda *given: None)
    network.finish(reading := network.ask(application(2)))
    assert reading.text == right_answer(application(2)) and sizes[-1] > 8000
