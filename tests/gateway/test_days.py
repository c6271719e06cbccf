"""A request gets the ledger's day, a conversation keeps its first, and midnight costs no cache."""

import pytest
from msgspec.structs import replace

from hearthnet.audit.probe import Probe
from hearthnet.gateway.outcome import Options
from hearthnet.lab import network as networks
from hearthnet.lab import world
from hearthnet.lab.bench.workload import prose
from hearthnet.ledger.follow import rest
from hearthnet.models.request import Message
from hearthnet.models.standin import draft
from hearthnet.overlay.client.attempt import Attempt
from tests.gateway.rig import completed, request, town

EVE = 21_000
MIDNIGHT = (EVE + 1) * 86_400


@pytest.fixture
def days(monkeypatch):
    """Those of the requests that hosts are sent. The world begins two minutes before midnight."""
    for module in world, networks:
        monkeypatch.setattr(module, "START_OF_TIME", MIDNIGHT - 120.0)
    seen, begin = [], Attempt.__init__

    def note(attempt, client, host, asked, *more, **named):
        seen.append(asked.day)
        begin(attempt, client, host, asked, *more, **named)

    monkeypatch.setattr(Attempt, "__init__", note)
    return seen


def pass_midnight(network, seconds=30):
    network.world.run(120 + seconds - network.world.time)


def app(question):
    return replace(
        request(max_tokens=4), messages=(Message("system", prose("rules", 2000)), Message("user", question))
    )


def next_turn(reading, text):
    more = Message("assistant", reading.text), Message("user", text)
    return replace(reading.request, messages=(*reading.request.messages, *more))


def test_a_conversation_keeps_its_first_day_and_a_new_one_gets_the_new_day(days):
    network = town()
    completed(network, first := network.ask(app("Hello?")))
    pass_midnight(network)
    completed(network, second := network.ask(next_turn(first, "And?")))
    completed(network, network.ask(next_turn(second, "So?")))
    assert set(days) == {EVE}
    completed(network, network.ask(app("Anyone?")))
    assert days[-1] == EVE + 1


def test_chats_that_share_only_their_owners_system_prompt_hand_on_no_day(days):
    network = town()
    completed(network, network.ask(app("Hello?"), Options(cache="own")))
    pass_midnight(network)
    ending = completed(network, network.ask(app("Anyone?"), Options(cache="own")))
    assert ending.cached_tokens > 1900 and days[-1] == EVE + 1


def test_a_gateway_that_has_rested_since_yesterday_sends_the_same_day_as_any(days, monkeypatch):
    monkeypatch.setattr(rest, "UNUSED_SECONDS", 30.0)
    network = town()
    pass_midnight(network)
    assert network.gateway.ledger.time < 1000 * MIDNIGHT
    completed(network, network.ask(request()))
    assert set(days) == {EVE + 1}


def test_a_probe_has_the_day_as_a_users_query_does(days):
    network, opinions = town(), []
    Probe(network.gateway.client, next(iter(network.hosts)), None, opinions.append).start()
    assert network.world.run_until(opinions.__len__, 60) and days[-1] == EVE


@pytest.mark.parametrize("dated", [False, True], ids=["template without a date", "with one"])
def test_a_listed_text_hits_after_midnight_and_is_read_again_only_if_it_has_the_date(
    days, monkeypatch, dated
):
    encode = draft.encode_prompt
    if dated:
        monkeypatch.setattr(
            draft, "encode_prompt", lambda asked: (asked.day or 0).to_bytes(4) + encode(asked)
        )
    network = town()
    network.finish(network.ask(app("Hello?"), Options(cache="public")))
    network.world.run(40)
    read = seconds_read(network)
    pass_midnight(network)
    assert (seconds_read(network) > read + 0.5) == dated
    network.finish(reading := network.ask(app("Anyone?")))
    assert days[-1] == EVE + 1 and reading.endings[0].cached_tokens > 1900


def seconds_read(network):
    return sum(host.engine.counters["model_prefill_seconds"] for host in network.hosts.values())
