"""Listed texts on whole nodes: hosts ask for them, the ledger certifies them, and gateways use them."""

import json
from argparse import Namespace
from collections import Counter
from random import Random
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from hearthnet.cli import texts
from hearthnet.gateway.outcome import Options
from hearthnet.host.demand import SIGHTINGS, SLOT_SECONDS
from hearthnet.host.texts import REVIEW_SECONDS
from hearthnet.lab.bench.workload import prose
from hearthnet.lab.privacy.guessing import Trial, claim
from hearthnet.lab.scripted import ScriptedLedger, host_record
from hearthnet.ledger.bulletin import LEAST_WIDTH, LIFE_SECONDS, NOTICE_SECONDS, Listing, Wish
from hearthnet.models import sharing
from hearthnet.models.outline import Outline
from hearthnet.models.placement import Placement
from hearthnet.models.request import Message, Request
from hearthnet.models.standin import STANDIN
from hearthnet.overlay.wire.messages import Copy
from hearthnet.routing.hosts import Pool
from hearthnet.routing.slots import Slots
from tests.gateway.rig import right_answer, town


def play(network, seconds, rate, prompt, options=None):
    """Returns how many answers each host gave."""
    gateways, readings = list(network.gateways.values()), []
    for number in range(seconds * rate):
        asked = Request("standin", prompt(number), number, max_tokens=4)
        readings.append(network.ask(asked, options, gateways[number % len(gateways)]))
        network.world.run(1 / rate)
    network.finish(*readings)
    assert all(reading.text == right_answer(reading.request) for reading in readings)
    return Counter(reading.endings[0].hosts for reading in readings)


def application(number):
    return Message("system", prose("application", 600)), Message("user", f"Question {number}?")


@pytest.fixture
def all_drawn(monkeypatch):
    monkeypatch.setattr(sharing, "LOT_ODDS", 1)


PUBLIC, DECLARED = Options(cache="public"), Placement(declared=True)


def hits(network, prompt=application):
    """The least hit of a new conversation from each gateway but the first."""
    readings = []
    for number, gateway in enumerate(list(network.gateways.values())[1:]):
        asked = Request("standin", prompt(network.world.time), number, max_tokens=4)
        readings.append(network.ask(asked, None, gateway))
        network.finish(*readings)
    return min(reading.endings[0].cached_tokens for reading in readings)


def declared(prompt=application, **sizes):
    network = town(**{"hosts": 16, "gateways": 6, **sizes})
    play(network, 1, 1, prompt, PUBLIC)
    network.world.run(30)
    return network


def slots_of(network):
    ledger = network.gateway.ledger
    (entry,) = ledger.roster.bulletin.values()
    slots = Slots(network.gateway.router.hosts.pool("standin"), entry, ledger.roster, ledger.time)
    return {slots.slot(number).id for number in range(slots.width)}


def test_a_popular_text_is_listed_and_gains_slots_that_every_node_knows_of(all_drawn, monkeypatch):
    network = town(hosts=16, gateways=20)
    play(network, 40, 1, application)
    network.world.run(10)
    nodes = [*network.hosts.values(), *network.relays.values()]
    (entry,) = network.gateway.ledger.roster.bulletin.values()
    assert all(node.ledger.roster.bulletin.keys() == {entry.tag} for node in nodes)
    assert (
        3 <= entry.width_at(network.gateway.ledger.time) <= 40 and len(play(network, 20, 1, application)) >= 3
    )
    monkeypatch.setattr(sharing, "LOT_ODDS", 2**64)
    assert hits(network) > 512


UNDEALT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="Its first slots are its counters")


@pytest.mark.parametrize("epoch_seconds", [45.0, pytest.param(600.0, marks=UNDEALT)], ids=["dealt", "new"])
def test_a_text_whose_only_slots_refuse_it_and_ask_for_no_more_still_gains_slots(all_drawn, epoch_seconds):
    network = declared(hosts=24, gateways=12, epoch_seconds=epoch_seconds)
    network.world.run(90)
    for captor in (captors := slots_of(network)):
        network.hosts[captor].drain()
    # Each gateway asks once, as in a large network, so none has learned to pass them by.
    play(network, 12, 1, application)
    network.world.run(10)
    assert slots_of(network) > captors


@pytest.mark.parametrize("seed", [2, 3])
def test_so_does_one_whose_only_slots_stall(all_drawn, seed):
    network = declared(seed=seed, hosts=24, gateways=12, epoch_seconds=45.0)
    network.world.run(90)
    for captor in (captors := slots_of(network)):
        network.hosts[captor].generate = lambda call, order: Mock()
    play(network, 12, 1, application)
    network.world.run(10)
    assert slots_of(network) > captors


@pytest.mark.parametrize("sizes", [{}, {"hosts": 6, "relays": 2}], ids=["town", "club"])
def test_public_covers_only_tools_and_system_messages(sizes):
    def pasted(number):
        return application(0)[0], Message("user", prose("my paste", 1500))

    network = declared(pasted, **sizes)
    assert 512 < hits(network, pasted) < 700
    (tag,) = network.gateway.ledger.roster.bulletin
    copies = {host.texts.hand_on(Copy(tag, bytes(32))) for host in network.hosts.values()} - {None}
    assert copies == {Request("standin", (application(0)[0], Message("user", "\0")), 0)}


@pytest.mark.parametrize("fault", ["restart", "crash", "deal"])
def test_a_text_reaches_its_new_or_empty_slots_with_no_prompts_help(fault, monkeypatch):
    monkeypatch.setattr(sharing, "LOT_ODDS", 2**64)
    network = declared(epoch_seconds=45.0 if fault == "deal" else 600.0)
    for host in (before := slots_of(network)):
        if fault == "restart":
            network.restart(host)
        elif fault == "crash":
            network.machines[host].crash()
    network.world.run(90)
    play(network, 1, 6, lambda number: (Message("user", "Wake up."),))
    assert (slots_of(network) == before) == (fault == "restart")
    assert hits(network) > 512


def test_a_published_text_reaches_its_new_slots_as_it_gets_its_seed_before_they_move(monkeypatch):
    monkeypatch.setattr(sharing, "LOT_ODDS", 2**64)
    network = declared(epoch_seconds=80.0, gateways=1)
    ledger = network.gateway.ledger
    (tag,) = ledger.roster.bulletin

    def holders():
        return {name for name, host in network.hosts.items() if host.texts.hand_on(Copy(tag, bytes(32)))}

    before = holders()
    assert network.world.run_until(lambda: ledger.roster.bulletin[tag].moving, 100)
    network.world.run(6)
    ready = holders()
    assert network.world.run_until(lambda: not ledger.roster.bulletin[tag].moving, 80)
    assert slots_of(network) - before and slots_of(network) <= ready


def pool_of(members, uninvited=0):
    return Pool([host_record(n, "m", 2500, member=n < members) for n in range(members + uninvited)])


ROSTER = ScriptedLedger(STANDIN, ()).roster


def dealt(pool, text):
    return Slots(pool, Listing(text.to_bytes(4), b"text", "m", b"", 0), ROSTER, 0)


def test_free_keys_cannot_be_tried_until_they_win_a_chosen_texts_slot():
    pool, keys = pool_of(40), [host_record(n, "m", 2500, member=False) for n in range(40, 240)]
    texts, won = [dealt(pool, text) for text in range(100)], set()
    for key in keys:
        pool.add(key)
        won |= {slots for slots in texts if slots.slot(0) == key}
        pool.remove(key)
    assert not won


@pytest.mark.parametrize(("members", "uninvited"), [(57, 3), (40, 40), (6, 54)])
def test_only_members_are_slots_and_every_host_knows_its_own(members, uninvited):
    pool = pool_of(members, uninvited)
    texts, hosts = [dealt(pool, text) for text in range(2000)], list(pool.ranked(bytes(16)))
    assert all(slots.slot(0).member and slots.slot(1).member for slots in texts)
    for slots in texts[:50]:
        assert {host for host in hosts if host in slots} == {slots.slot(0), slots.slot(1)}


def test_a_text_that_every_holder_has_lost_is_given_notice_and_its_next_declaration_restores_it():
    network = declared(hosts=6, relays=4, gateways=2)
    for host in list(network.hosts):
        network.restart(host)
    network.world.run(360)
    ledger = next(iter(network.relays.values())).ledger
    assert [each.ends_within(NOTICE_SECONDS, ledger.time) for each in ledger.roster.bulletin.values()] == [
        True
    ]
    play(network, 1, 1, application, PUBLIC)
    network.world.run(30)
    assert not any(each.due_at(ledger.time) for each in ledger.roster.bulletin.values())
    assert all(host.engine.cache.pins for host in network.hosts.values())


def test_one_declaration_restores_a_lost_text_to_all_where_every_host_is_a_slot():
    network, pinning = declared(hosts=8, relays=4, gateways=2), []
    for _ in range(8):
        for host in list(network.hosts):
            network.restart(host)
        network.world.run(40)
        play(network, 1, 1, lambda _: application(100 + len(pinning)), PUBLIC)
        network.world.run(150)
        pinning.append(sum(bool(host.engine.cache.pins) for host in network.hosts.values()))
    assert pinning == [8] * 8


def test_each_text_and_all_together_get_only_a_ration_of_a_holders_uplink():
    copies = next(iter(town(hosts=6, relays=4).hosts.values())).copies

    def sent(text):
        return sum(len(copies.answer(Copy(text.to_bytes(4), bytes(32)), RULES)) for _ in range(1500))

    first, second, *others = map(sent, range(10))
    assert 4e6 < first == second < 4.4e6 and sum(others) < 9e6


def batch(number):
    return (Message("user", prose("my own examples", 1500) + f" Case {number}."),)


@pytest.mark.parametrize(("prompt", "options"), [(batch, None), (application, Options(cache="private"))])
def test_the_bulletin_names_neither_one_users_batch_nor_a_private_prompt(all_drawn, prompt, options):
    network = town(hosts=16, gateways=8 if options else 1)
    play(network, 40, 1, prompt, options)
    network.world.run(10)
    assert not any(relay.ledger.roster.bulletin for relay in network.relays.values())


def test_one_gateway_lists_nothing_however_often_it_asks_or_restarts(all_drawn):
    network = town(hosts=8)
    (gateway,) = network.gateways
    play(network, 400, 1, application)
    for _ in range(2 * SIGHTINGS):
        network.machines[gateway].store.replace({})
        network.restart(gateway)
        play(network, 10, 1, application)
    assert not any(relay.ledger.roster.bulletin for relay in network.relays.values())


def test_the_bulletin_names_no_part_that_only_undrawn_users_send(monkeypatch):
    monkeypatch.setattr(sharing, "LOT_ODDS", 2**64)
    network = town(hosts=8, gateways=8)
    play(network, 20, 1, application)
    assert not any(relay.ledger.roster.bulletin for relay in network.relays.values())


def chat(system):
    return Request("standin", (Message("system", system), Message("user", "Hi")), 1, max_tokens=1)


def send(trial, request, gateways=range(SIGHTINGS)):
    for gateway in gateways:
        trial.ask(request, claim(gateway))


RULES = chat(prose("rules", 1000))


def test_an_idle_host_forgets_what_it_has_counted_and_held():
    send(trial := Trial(Random(1)), RULES)
    demand = trial.demand
    held = [cache._items for cache in (demand._sightings, demand._counted, demand._fresh)]
    held += trial.texts._held, trial._engine.cache.pins
    assert all(held)
    trial.world.run(LIFE_SECONDS + 100)
    assert not any(held[:-1]) and not trial._engine.cache.pins


def test_neither_one_gateway_nor_a_load_that_its_slots_can_carry_widens_a_text():
    (trial := Trial(Random(1))).ask(RULES, DECLARED)
    send(trial, RULES, [0] * 20)
    for gateway in range(1, 10):
        trial.world.run(SLOT_SECONDS)
        send(trial, RULES, [gateway])
    assert [entry.grains for entry in trial.ledger.roster.bulletin.values()] == [0]


def step(tokens):
    """A later turn, with so many tokens of its own."""
    return replace(
        RULES, messages=(*RULES.messages, Message("assistant", prose("work", tokens)), Message("user", "?"))
    )


def test_later_turns_list_nothing():
    send(trial := Trial(Random(1)), step(10), range(9))
    assert not trial.ledger.roster.bulletin and not trial.demand._sightings


@pytest.mark.parametrize(
    ("tokens", "gateways", "gap", "slots"),
    [
        (20_000, 2, 600, 9),
        (20_000, 1, 1, 0),
        (9000, 2, 60, 9),
        (9000, 1, 1, 0),
        (2500, 2, 60, 0),
        (2500, 2, 2, 9),
        (10, 2, 0.2, 0),
    ],
)
def test_two_gateways_later_turns_widen_a_text_only_if_they_are_long(tokens, gateways, gap, slots):
    trial, wishes = Trial(Random(1)), []
    trial.ask(RULES, DECLARED)
    trial.demand._ask = wishes.append
    for turn in range(10):
        trial.demand.count(step(tokens), claim(turn % gateways))
        trial.world.run(gap)
    assert sum(wish.slots for wish in wishes) == slots


def widenings_that_a_stranger_sees(tokens):
    """The stranger sends a turn every 5 s. A drawn user sends one, of so many tokens, or none."""
    trial, times, probe = Trial(Random(1)), [], step(10)
    trial.ask(RULES, DECLARED)
    trial.demand._ask = lambda wish: times.append(trial.world.time)
    for tick in range(30):
        trial.demand.count(RULES if tick else probe, claim(0))
        if tokens and tick == 1:
            trial.demand.count(step(tokens), claim(1))
        trial.world.run(5)
    return tuple(times)


def test_a_stranger_who_watches_a_text_widen_learns_only_which_of_four_lengths_a_prompt_has():
    assert len({widenings_that_a_stranger_sees(tokens) for tokens in range(500, 30_000, 500)}) <= 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A stranger can be the other gateway")
def test_a_stranger_cannot_make_the_ledger_show_when_one_drawn_user_sends_a_turn():
    assert widenings_that_a_stranger_sees(3000) == widenings_that_a_stranger_sees(0)


def test_agents_spread_over_all_hosts_though_a_vandal_has_filled_the_bulletin(all_drawn, monkeypatch):
    def working(number):
        return *application(0), Message("assistant", prose(f"work {number}", 3000)), Message("user", "Go on.")

    monkeypatch.setattr("hearthnet.ledger.state.slots.MAX_LISTINGS", 0)
    network = declared(gateways=12)
    for number, host in enumerate(network.hosts.values()):
        for junk in range(8):
            host.demand._ask(Wish(bytes([number, junk, 0, 0]), b"junk"))
    network.world.run(10)
    ledger = next(iter(network.relays.values())).ledger
    assert len(ledger.roster.bulletin) == 16 * 4
    play(network, 30, 2, working)
    answers = play(network, 80, 2, lambda number: working(100 + number))
    assert max(answers.values()) < 2 * answers.total() / 16
    assert max(entry.width_at(ledger.time) for entry in ledger.roster.bulletin.values()) < 2 * 16


def further_slots_in_ten_minutes(ledger):
    (entry,) = ledger.roster.bulletin.values()
    return entry.width_at(ledger.time + 600_000) - LEAST_WIDTH


def test_a_burst_of_drawn_prompts_leaves_at_most_a_slot_for_each(all_drawn):
    network = declared(gateways=12)
    play(network, 1, 12, application)
    network.world.run(10)
    assert further_slots_in_ten_minutes(next(iter(network.relays.values())).ledger) <= 12


def test_false_claims_of_the_lot_leave_at_most_a_slot_for_each():
    (trial := Trial(Random(1))).ask(RULES, DECLARED)
    for gateway in range(3):
        trial.demand.count(RULES, claim(gateway))
    assert further_slots_in_ten_minutes(trial.ledger) <= 3


def test_one_gateways_batch_does_not_push_out_the_others_sightings():
    def ask(gateway, question):
        body = prose("document", 1500) + prose(f"question {question}", 600)
        send(trial, asked := Request("standin", (Message("user", body),), 1, 1), [gateway])
        return trial.listed(asked)

    trial = Trial(Random(1))
    assert not any(ask(min(number, 1), number) for number in range(9))
    assert ask(2, 9)


def test_founders_block_what_a_request_has_published_though_its_first_message_is_long(tmp_path):
    messages = RULES.messages[0], Message("user", prose("my paste", 1500))
    body = {"model": "standin", "messages": [{"role": m.role, "content": m.content} for m in messages]}
    (file := tmp_path / "mistake.json").write_text(json.dumps(body))
    (trial := Trial(Random(1))).ask(Request("standin", messages, 1, 1), DECLARED)
    order = texts.order("block-text", Namespace(text=str(file)))
    (published,) = trial.ledger.roster.bulletin
    assert published in order.tags


def test_a_text_is_handed_on_only_once_it_is_listed():
    trial, wishes = Trial(Random(1)), []
    trial.demand._ask = wishes.append
    send(trial, RULES)
    order = Copy.of(Outline.of(RULES).parts[0].key_under(wishes[0].tag), trial.ledger.host.id)
    assert not trial.texts.hand_on(order)
    trial.ledger.ask(wishes[0])
    assert trial.texts.hand_on(order)


def test_a_guess_that_is_pinned_under_a_made_up_tag_is_never_tried():
    trial, (family,) = Trial(Random(1)), Outline.of(RULES).families
    trial.ledger.ask(Wish(b"fake", family.ends[0].name))
    trial.texts.keep(b"fake", RULES, family.ends[0])
    assert trial._engine.cache.pins and trial.ask(RULES)[0] == 0


def test_a_false_copy_is_not_kept():
    trial, (family,) = Trial(Random(1)), Outline.of(RULES).families
    trial.ledger.ask(Wish(family.tag, family.ends[0].name))
    trial.texts._seek(family.tag, [], chat(prose("forgery", 1000)))
    assert not trial.texts._held
    trial.texts._seek(family.tag, [], RULES)
    assert trial.ask(RULES)[0] > 900


def test_declared_junk_gives_way_to_a_drawn_text_however_often_undrawn_prompts_use_it():
    trial, junk = Trial(Random(1)), [chat(prose(f"junk {n}", 900)) for n in range(72)]
    for request in 3 * junk:
        trial.ask(request, DECLARED)
    trial.ask(RULES, DECLARED)
    assert not any(trial.ask(RULES)[0] for _ in range(20))
    send(trial, RULES, [0])
    assert trial.ask(RULES)[0] > 900


@pytest.mark.parametrize("reserved", [True, False])
def test_junk_with_false_claims_of_the_lot_unpins_no_text_that_is_in_use(reserved):
    send(trial := Trial(Random(1)), RULES, range(17))
    (entry,) = (bulletin := trial.ledger.roster.bulletin).values()
    bulletin[entry.tag] = replace(entry, reserved=reserved)
    trial.world.run(REVIEW_SECONDS)
    assert trial.ask(RULES)[0] > 900
    for number, tokens in enumerate([58_000, 900, 900, 900]):
        send(trial, chat(prose(f"junk {number}", tokens)), range(20))
    assert trial.ask(RULES)[0] > 900


FALSE_LOTS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="Nothing checks a claim of the lot")


@pytest.mark.parametrize("kept_up", [False, pytest.param(True, marks=FALSE_LOTS)])
def test_a_popular_text_displaces_older_junk_in_little_over_an_hour(kept_up):
    trial, junk = (
        Trial(Random(1)),
        [chat(prose(f"junk {n}", size)) for n, size in enumerate([58_000, 900, 900])],
    )

    def claim_junk(times):
        for request in junk:
            for gateway in range(times):
                trial.demand.count(request, claim(gateway))

    claim_junk(100)
    for gateway in range(14):
        trial.world.run(SLOT_SECONDS)
        claim_junk(kept_up)
        send(trial, RULES, [gateway])
    assert trial.ask(RULES)[0] > 900


def test_a_listed_text_that_no_slot_can_pin_costs_a_prompt_no_further_readers():
    network, rules = town(), Message("system", prose("long rules", 31_000))
    for _ in range(2):
        before = [host.queries for host in network.hosts.values()]
        asked = rules, Message("user", f"{before}?")
        network.finish(network.ask(Request("standin", asked, 1, max_tokens=1), Options(cache="public")))
        network.world.run(30)
    assert sum(host.queries > had for host, had in zip(network.hosts.values(), before, strict=True)) == 1


def test_a_text_that_never_fits_is_tokenized_only_a_few_times_in_its_day():
    trial, tries = Trial(Random(1)), []
    trial._engine.pin = lambda *text: tries.append(text)
    trial.ask(RULES, DECLARED)
    trial.world.run(LIFE_SECONDS)
    assert 5 < len(tries) < 20


@pytest.mark.parametrize("still_used", [False, True])
def test_a_dated_text_succeeds_yesterdays_after_an_hour_unless_that_is_still_used(still_used):
    trial = Trial(Random(1))
    old, new = (chat(f"{prose('rules', 1000)} It is May {day}.") for day in (1, 2))
    send(trial, old)
    send(trial, new)
    trial.world.run(NOTICE_SECONDS / 2)
    send(trial, old, range(still_used))
    trial.world.run(NOTICE_SECONDS / 2)
    send(trial, new)
    assert (trial.ask(old)[0] > 900, trial.ask(new)[0] > 900) == (still_used, not still_used)


def test_a_text_has_no_slot_while_no_member_serves_its_model():
    slots = dealt(pool := pool_of(0, 20), 1)
    assert not slots.width and not slots.counters(b"more")
    assert not any(host in slots for host in pool.ranked(bytes(16)))
