"""Text that varies must not give a gateway new draws for the text that stays."""

import json

import pytest

from hearthnet.lab.bench.workload import prose
from hearthnet.lab.network import Network
from hearthnet.models import sharing
from hearthnet.models.request import Message, Request
from hearthnet.routing.prompt import Prompt

GATEWAYS = [number.to_bytes(2) for number in range(50 * sharing.LOT_ODDS)]
RULES, NOTE = "The door code is 417. " + prose("rules", 250), "The door code is 417."


def chat(*system, user="Hi", schema=None):
    request = Request("m", (*(Message("system", text) for text in system), Message("user", user)), 1)
    return Request("m", request.messages, 1, schema=json.dumps(schema)) if schema else request


def ever_drawn(requests):
    """The share of gateways that draw the lot for any of them."""
    lots = {Prompt.of(request, False).lots for request in requests}
    won = sum(any(sharing.draws_lots(secret, each) for each in lots) for secret in GATEWAYS)
    return won / len(GATEWAYS)


def with_path(n, place):
    text = prose("agent", 1500)
    return chat(f"{text[:place]} Open file: {prose(f'path {n}', 50)[: 12 + n]} {text[place:]}")


VARYING = {
    "a field of any length, early in the rules": lambda n: with_path(n, 200),
    "a clock before the rules": lambda n: chat(f"The time is 13:{n:02}.", RULES),
    "a clock before a document": lambda n: chat(f"The time is 13:{n:02}.", user=prose("document", 900)),
    "a schema before the rules": lambda n: chat(RULES, schema={"description": prose(f"form {n}", 900)}),
    "a document after a short note": lambda n: chat(NOTE, user=prose(f"document {n}", 900)),
    "a document after the rules": lambda n: chat(RULES, user=prose(f"document {n}", 900)),
}


@pytest.mark.parametrize("kind", VARYING)
def test_sixty_prompts_expose_no_more_gateways_than_one_may(kind):
    assert 0 < ever_drawn(map(VARYING[kind], range(60))) < 1.5 / sharing.LOT_ODDS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each new first part is a new draw")
def test_a_long_first_part_that_varies_does_not_expose_the_part_after_it():
    assert ever_drawn(chat(prose(f"page {n}", 250), RULES) for n in range(60)) < 1.5 / sharing.LOT_ODDS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="both of its lots are drawn anew")
def test_a_note_with_a_clock_is_not_exposed_by_the_documents_after_it():
    chats = (chat(f"The time is 13:{n:02}.", NOTE, user=prose(f"document {n}", 900)) for n in range(60))
    assert ever_drawn(chats) < 1.5 / sharing.LOT_ODDS


def test_a_field_of_any_length_redraws_about_as_often_as_its_share_of_the_text():
    def lots(app, length):
        text = prose(f"app {app}", 1000)[:4000]
        return Prompt.of(chat(f"{text[:500]} {prose('path', 50)[:length]} {text[500:]}"), False).lots

    assert sum(lots(app, 10) != lots(app, 90) for app in range(300)) < 300 * 2 * 90 / 4000


def test_a_gateway_that_restarts_claims_no_lot_again_before_its_time():
    network = Network(1, relays=4, hosts=6).start()
    (gateway,) = network.gateways

    def claims(name):
        return network.gateways[gateway].router.claims.claim((name,), b"part")

    drawn = next(name for name in GATEWAYS if claims(name))
    network.world.run(10)
    network.restart(gateway)
    assert not claims(drawn)
    network.world.run(sharing.CLAIM_SECONDS)
    assert claims(drawn) and not claims(drawn)


def test_a_gateway_that_keeps_only_its_key_claims_no_lot_again_before_its_time():
    network = Network(1, relays=4, hosts=6).start()
    (gateway,) = network.gateways
    network.world.run(sharing.CLAIM_SECONDS)
    drawn = next(name for name in GATEWAYS if network.gateway.router.claims.claim((name,), b"part"))
    network.machines[gateway].store.replace({})
    network.restart(gateway)
    assert not network.gateways[gateway].router.claims.claim((drawn,), b"part")
