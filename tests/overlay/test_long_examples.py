"""A new prompt is served after a change of entries, whatever its examples."""

import pytest
from msgspec.structs import replace

from hearthnet.gateway.core import Gateway
from tests.gateway.rig import completed, failed, lost_to, route_to, tool_request
from tests.overlay.test_choice import club, restart_gateway
from tests.overlay.test_register import LONG, UNAUDITED, chat, host_of, read_by_the_next_entry

REFUSED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="It looks like an imported chat.")


@pytest.mark.parametrize("answer", ["a-label", pytest.param(LONG, marks=REFUSED)], ids=len)
def test_a_new_prompt_is_served_once_recent_readers_of_its_examples_are_the_entries(answer):
    named = []
    network = club(6, 6, parameters=UNAUDITED, build_gateway=lambda _: lambda *given: Gateway(*given, named))
    relays = network.gateway.client.entries._order[4:6]
    for number, relay in enumerate(relays):
        route_to(network, host_of(network, relay.id))
        completed(network, network.ask(chat(f"s{number} u-example {answer} u{number}")))
    named += [relay.id.hex() for relay in relays]
    restart_gateway(network)
    new = network.ask(chat(f"u-example {answer} u-new"))
    assert not lost_to("no_entry", network, new)
    completed(network, new)


def test_an_edit_of_an_imported_chat_goes_through_no_new_entry_that_has_just_read_it():
    """It is the same sequence of prompts, which is why the case above stays open."""
    network, change_entry = read_by_the_next_entry()
    completed(network, network.ask(chat(f"u1 {LONG} u2")))
    change_entry()
    assert failed(network, network.ask(chat(f"u1 {LONG} u3"))).code == "no_entry"


@pytest.mark.parametrize("shared", ["u-app", pytest.param("u" * 64, marks=REFUSED)], ids=len)
def test_a_new_call_finds_jurors_among_recent_carriers_of_its_apps_message(shared):
    named = []
    network = club(6, 6, build_gateway=lambda _: lambda *given: Gateway(*given, named))
    completed(network, network.ask(replace(tool_request(), messages=chat(f"{shared} u1").messages)))
    named += [relay.id.hex() for relay in network.gateway.client.entries._order[2:4]]
    restart_gateway(network)
    new = network.ask(replace(tool_request(), messages=chat(f"s1 {shared} u2").messages))
    assert not lost_to("no_jury", network, new)
    completed(network, new)
