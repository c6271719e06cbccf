"""Jurors fetch a prompt's listed text and keep it, and read each token of a conversation once."""

import pytest
from msgspec.structs import replace

from hearthnet.gateway.outcome import Options
from hearthnet.host.borrowed import BURST_BYTES, MAX_WAITING, SEARCH_SECONDS
from hearthnet.lab.bench.workload import prose
from hearthnet.ledger.bulletin import TAG_BYTES
from hearthnet.models.engine import KEEP_SECONDS
from hearthnet.models.request import Message
from hearthnet.overlay.client.exchange import Exchange
from hearthnet.overlay.wire.messages import Copy
from tests.gateway.rig import completed, tool_request, town

TOKENS = 2000


def agent(question, rules="rules", tools=True):
    asked = tool_request(question) if tools else replace(tool_request(question), tools=(), must_call=False)
    return replace(asked, messages=(Message("system", prose(rules, TOKENS)), *asked.messages), max_tokens=40)


def listed_town(tools=True, **parameters):
    """Its one answer is too short to be a call, so no juror has read the text."""
    network = town(hosts=16, **parameters)
    network.finish(
        network.ask(
            replace(agent("First?", tools=tools), max_tokens=1), Options(cache="public", calls_only=True)
        )
    )
    network.world.run(10)
    network.gateway.ledger.hurry()
    network.world.run(1)
    assert network.gateway.ledger.roster.bulletin
    return network


def uploads(network, monkeypatch):
    sizes, begin = [], Exchange.__init__

    def note(exchange, client, host, payload, *rest, **named):
        sizes.extend([len(payload)] * (client is network.gateway.client))
        begin(exchange, client, host, payload, *rest, **named)

    monkeypatch.setattr(Exchange, "__init__", note)
    return sizes


def tokens_read(network):
    """By each host."""
    engines = [host.engine for host in network.hosts.values()]
    return [
        e.speed * (e.counters["model_audit_seconds"] + e.counters["model_prefill_seconds"]) for e in engines
    ]


def holders(network):
    (key,) = {text.key for host in network.hosts.values() for text in host.texts._held.values()}
    return key, [host for host in network.hosts.values() if host.texts.copy(key)]


def next_step(reading, result):
    added = Message("assistant", reading.text), Message("tool", result, name="look")
    return replace(reading.request, messages=(*reading.request.messages, *added))


@pytest.mark.parametrize("kind", ["call", "held", "sampled"])
def test_an_entry_does_not_see_the_length_of_a_listed_text_that_jurors_read(monkeypatch, kind):
    network = listed_town(tools=kind == "call", audit_rate=float(kind == "sampled"))
    sizes = uploads(network, monkeypatch)
    for number in range(3):
        asked = agent(f"{number}?", tools=kind == "call")
        completed(network, network.ask(asked, Options(audit_always=kind == "held")))
    assert len(sizes) >= 6 and max(sizes) < 2000


def without_holders(network):
    """As when a text's slots are full."""
    full = {host.key.id for host in holders(network)[1]}
    network.gateway.auditor.usable = lambda host: host.id not in full
    return network


def test_an_entry_does_not_see_the_length_of_a_listed_text_when_its_slots_are_full(monkeypatch):
    sizes = uploads(network := without_holders(listed_town(tools=False)), monkeypatch)
    completed(network, network.ask(agent("Where?", tools=False)))
    assert max(sizes) < 2000


def test_a_slot_that_has_yet_to_get_its_text_is_not_sent_it(monkeypatch):
    key, held = holders(network := listed_town(tools=False))
    slot = next(host for host in held if host.texts.is_slot(key[:TAG_BYTES]))
    network.gateway.auditor.usable = lambda host: host.id == slot.key.id
    slot.texts._forget(key[:TAG_BYTES])
    sizes = uploads(network, monkeypatch)
    completed(network, network.ask(agent("Where?", tools=False)))
    assert max(sizes) < 2000


@pytest.mark.parametrize("spent", [0, 0.6])
def test_a_prompt_without_tools_leaves_no_text_with_the_host_that_fetched_it(spent):
    key, held = holders(network := without_holders(listed_town(tools=False, audit_rate=0.0)))
    for host in network.hosts.values():
        host.borrowed._ration.take(spent * BURST_BYTES, host.runtime.now())
    completed(network, network.ask(agent("Where?", tools=False)))
    assert [host for host in network.hosts.values() if host.borrowed.copy(key)] == held


@pytest.mark.parametrize("tools", [False, True])
def test_a_stranger_who_spends_hosts_rations_does_not_show_an_entry_a_texts_length(monkeypatch, tools):
    whole = []
    for tokens in 600, 3000:
        monkeypatch.setitem(globals(), "TOKENS", tokens)
        network = without_holders(listed_town(tools=tools))
        for host in network.hosts.values():
            assert host.borrowed._ration.take(BURST_BYTES, host.runtime.now())
        sizes = uploads(network, monkeypatch)
        completed(network, network.ask(agent("Where?", tools=tools)))
        whole.append([size for size in sizes if size > 2000])
    short, long = whole
    assert min(len(short), len(long)) > tools
    assert (min(short), max(short)) == pytest.approx((min(long), max(long)), abs=200)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="All who ask for a text share its ration")
def test_one_who_asks_for_a_text_again_and_again_keeps_it_from_no_other_host():
    key, held = holders(network := listed_town(tools=False))
    other = next(host for host in network.hosts.values() if host not in held)
    for holder in held:
        while holder.copies.answer(Copy.of(key, holder.key.id), holder.texts.copy(key)):
            pass
    got = []
    other.borrowed.fetch(key, lambda: got.append(other.borrowed.copy(key)))
    while not got:
        for holder in held:
            holder.copies.answer(Copy.of(key, holder.key.id), holder.texts.copy(key))
        network.world.run(0.01)
    assert got[0]


@pytest.mark.parametrize("texts", [4, 12])
def test_one_who_asks_for_some_texts_again_and_again_keeps_no_other_text_from_anyone(texts):
    key, (holder, *_) = holders(network := listed_town(tools=False))
    text = holder.texts.copy(key)
    for _ in range(30):
        for junk in range(texts):
            while holder.copies.answer(Copy(junk.to_bytes(TAG_BYTES), bytes(32)), text):
                pass
        assert holder.copies.answer(Copy.of(key, holder.key.id), text)
        network.world.run(5)


def test_a_host_whose_ration_strangers_have_spent_is_not_late_and_adds_no_reader():
    network = without_holders(listed_town(tools=False))
    for host in network.hosts.values():
        assert host.borrowed._ration.take(BURST_BYTES, host.runtime.now())
    before = network.gateway.counters()["attempts_total"]
    completed(network, network.ask(agent("Where?", tools=False)))
    counters = network.gateway.counters()
    assert (counters["attempts_total"] - before, counters.get("attempts_late_total", 0)) == (1, 0)


def test_two_slots_that_ignore_fetches_make_no_honest_host_late():
    key, held = holders(network := without_holders(listed_town(tools=False)))
    silent = {host.key.id for host in held if host.texts.is_slot(key[:TAG_BYTES])}
    for host in network.hosts.values():
        host.borrowed._fetch = lambda holder, *rest, plain=host.borrowed._fetch: (
            holder.id in silent or plain(holder, *rest)
        )
    completed(network, network.ask(agent("Where?", tools=False)))
    assert not network.gateway.counters().get("attempts_late_total")


@pytest.mark.parametrize("slot", [True, False])
def test_a_host_whose_every_fetch_is_ignored_asks_for_the_text_and_is_not_late(slot):
    key, held = holders(network := listed_town(tools=False, audit_rate=0.0))
    tag = key[:TAG_BYTES]
    host = next(
        each for each in network.hosts.values() if (each.texts.is_slot(tag) if slot else each not in held)
    )
    network.gateway.auditor.usable = lambda each: each.id == host.key.id
    host.borrowed._fetch = host.texts._fetch = lambda *given: None
    host.texts._forget(tag)
    completed(network, network.ask(agent("Where?", tools=False)))
    assert not network.gateway.counters().get("attempts_late_total") and host.texts.is_slot(tag) == slot


def test_a_text_that_no_holder_gives_costs_a_prompt_no_further_reader():
    network = without_holders(listed_town(tools=False))
    for host in network.hosts.values():
        host.copies.answer, host.queries = lambda order, text: b"", 0
    completed(network, network.ask(agent("Where?", tools=False)))
    assert sum(host.queries for host in network.hosts.values()) == 1


@pytest.mark.parametrize("fault", ["pause", "crash"])
def test_a_prompt_is_answered_though_every_holder_of_its_text_has_just_gone(fault):
    for host in holders(network := listed_town(tools=False))[1]:
        getattr(network.machines[host.key.id], fault)()
    for number in range(3):
        completed(network, network.ask(agent(f"{number}?", tools=False)))


@pytest.mark.parametrize(("slot", "seconds"), [(True, 1.4), (False, 2.2)])
def test_a_host_that_feigns_to_fetch_a_text_is_soon_left(slot, seconds):
    network, asked = listed_town(tools=False), []
    for host in (network if slot else without_holders(network)).hosts.values():
        host.borrowed.fetch = lambda *given: asked.append(given) or (lambda: None)
    network.ask(agent("Where?", tools=False))
    network.world.run(seconds)
    assert len(asked) > 1


def test_a_circle_that_has_lost_the_conversation_is_still_not_sent_its_listed_text(monkeypatch):
    completed(network := listed_town(), first := network.ask(agent("Where?")))
    for host in network.hosts.values():
        host.juror.histories._held.clear()
    sizes = uploads(network, monkeypatch)
    completed(network, network.ask(next_step(first, "Here.")))
    assert max(sizes) < 2000


@pytest.mark.parametrize("hostile", ["silent", "forging"])
def test_one_honest_holder_is_enough(monkeypatch, hostile):
    network = listed_town()
    key, (honest, *others) = holders(network)
    for host in others:
        if hostile == "silent":
            network.machines[host.key.id].pause()
        else:
            host.copies.answer = lambda order, text, plain=host.copies.answer: plain(
                order, agent("?", "false")
            )
    borrower, done = next(host for host in network.hosts.values() if not host.texts.copy(key)), []
    borrower.borrowed.fetch(key, lambda: done.append(borrower.borrowed.copy(key)))
    network.world.run(SEARCH_SECONDS)
    assert done == [honest.texts.copy(key)] and not borrower.texts.copy(key)


def test_a_call_is_released_though_no_holder_gives_its_text():
    network = listed_town()
    for host in network.hosts.values():
        host.copies.answer = lambda order, text: b""
    completed(network, network.ask(agent("Where?")))


def test_only_so_many_wait_for_texts_and_none_for_one_that_is_not_listed():
    key, held = holders(network := listed_town())
    borrowed, done = next(host for host in network.hosts.values() if host not in held).borrowed, []
    assert borrowed.fetch(bytes(len(key)), done.clear) is None
    *cancels, refused = (borrowed.fetch(key, lambda n=n: done.append(n)) for n in range(MAX_WAITING + 1))
    cancels[0]()
    network.world.run(1)
    assert refused is None and done == list(range(1, MAX_WAITING))


def test_a_juror_reads_a_listed_text_once_for_all_conversations_and_then_forgets_it():
    before = tokens_read(network := listed_town())
    for number in range(8):
        completed(network, network.ask(agent(f"{number}?")))
    read = [now - then for now, then in zip(tokens_read(network), before, strict=True)]
    assert max(read) < 2 * TOKENS < sum(read) / 4
    network.world.run(KEEP_SECONDS)
    key, held = holders(network)
    others = [host for host in network.hosts.values() if host not in held]
    assert not any(host.borrowed.copy(key) or len(host.engine.cache) for host in others)


def test_a_private_prompt_leaves_no_listed_text_with_its_jurors():
    key, held = holders(network := listed_town())
    completed(network, network.ask(agent("Where?"), Options(cache="private")))
    assert [host for host in network.hosts.values() if host.borrowed.copy(key)] == held
    assert all(host in held for host in network.hosts.values() if host.engine.cache.pins)


def test_each_member_reads_a_token_once_whoever_writes():
    network, asked, writers = town(hosts=6), agent("Where?"), set()
    for step, writer in enumerate(list(network.hosts)[:4]):
        network.gateway.auditor.usable = lambda host, writer=writer: host.id == writer
        writers.update(completed(network, reading := network.ask(asked)).hosts)
        asked = next_step(reading, prose(f"result{step}", 500))
    assert len(writers) == 4 and max(tokens_read(network)) < TOKENS + 3 * 500 + 4 * 200


@pytest.mark.parametrize("required", [True, False])
def test_a_circle_reads_while_the_call_is_written_if_one_is_expected(required):
    network = town()
    network.ask(replace(agent("Where?"), must_call=required))
    network.world.run(0.6)
    readers = sum(bool(host.juror.histories._held) for host in network.hosts.values())
    assert readers >= 3 if required else readers == 0


def test_no_juror_is_shown_a_tools_result_if_no_call_can_follow_it():
    """As with `tool_choice: "none"`."""
    network, asked = town(), agent("Where?", tools=False)
    added = Message("assistant", "I'll look."), Message("tool", "Here.", name="look")
    completed(network, network.ask(replace(asked, messages=(*asked.messages, *added))))
    assert sum(bool(host.juror.histories._held) for host in network.hosts.values()) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="there are three sizes")
def test_an_entry_cannot_tell_a_long_uploaded_text_from_a_short_one(monkeypatch):
    largest = []
    for tokens in 600, 6000:
        monkeypatch.setitem(globals(), "TOKENS", tokens)
        network = without_holders(listed_town(tools=False))
        for host in network.hosts.values():
            host.copies.answer = lambda order, text: b""
        sizes = uploads(network, monkeypatch)
        network.finish(network.ask(agent("Where?", tools=False)))
        largest.append(max(sizes))
    assert largest[0] == pytest.approx(largest[1], abs=200)
