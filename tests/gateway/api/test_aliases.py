"""No alias hides a model that the gateway has yet to hear of."""

import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hearthnet.gateway.refusals import NO_LEASE
from hearthnet.ledger.roster import ModelAdded
from tests.gateway.api.front import MODEL

pytestmark = pytest.mark.real


@pytest.mark.parametrize("leased", [False, True], ids=["after a long sleep", "after a short one"])
def test_a_gateway_catches_up_before_it_applies_an_alias(open_front, leased):
    front = open_front(aliases=(f"*={MODEL}",))
    ledger, models = front.gateway.ledger, front.gateway.ledger.roster.models

    def catch_up(*_):
        ledger.roster.apply([ModelAdded(replace(models[MODEL], name="new"))])
        ledger.height += 1
        return [0.0]

    ledger.leased, ledger.heard_within = lambda: leased or "new" in models, lambda _: "new" in models
    ledger.hurry = front.gateway.pauses_while_cut_off = catch_up
    for name in ("new", "other"):
        front.chat(model=name).read()
    assert [each.request.model for each in front.gateway.queries] == ["new", MODEL]


def test_no_alias_is_applied_to_a_roster_without_a_lease(open_front):
    front = open_front(aliases=(f"*={MODEL}",))
    front.gateway.ledger.leased, front.gateway.cause = bool, NO_LEASE
    assert NO_LEASE.code.encode() in front.chat(model="new").read() and not front.gateway.queries


def test_a_resting_gateway_wakes_before_it_checks_a_request_against_a_models_limits(front):
    gateway, asked_before = front.gateway, []
    gateway.ledger.rest = SimpleNamespace(resting=True, waking=False)
    gateway.pauses_while_cut_off = lambda _: asked_before.append(len(gateway.queries)) or []
    front.chat().read()
    assert asked_before == [0] and len(gateway.queries) == 1


def test_no_alias_is_applied_to_an_old_roster_while_the_entries_are_silent(open_front):
    front = open_front(aliases=(f"*={MODEL}",))
    ledger = front.gateway.ledger
    ledger.leased, ledger.heard_within, ledger.hurry = lambda: True, lambda _: False, lambda *_: None
    front.chat(model="new").read()
    assert [each.request.model for each in front.gateway.queries] != [MODEL]


def with_blocks(front, *added):
    """Its roster is a second old. Asking for news brings a block that is made then, with these models."""
    ledger, made = front.gateway.ledger, [time.monotonic() - 1]

    def hurry():
        ledger.roster.apply([ModelAdded(replace(ledger.roster.models[MODEL], name=name)) for name in added])
        made.append(time.monotonic())

    ledger.heard_within, ledger.hurry = lambda seconds: time.monotonic() - made[-1] < seconds, hurry
    return made


def test_no_alias_is_applied_to_a_model_that_was_added_a_moment_ago(open_front):
    front = open_front(aliases=(f"*={MODEL}",))
    with_blocks(front, "new")
    front.chat(model="new").read()
    assert [each.request.model for each in front.gateway.queries] == ["new"]


def test_only_the_first_query_for_a_name_waits_for_a_block(open_front):
    front, waited = open_front(aliases=(f"*={MODEL}",)), []
    made = with_blocks(front)
    for name in "app", "app", MODEL, "other":
        before = len(made)
        front.chat(model=name).read()
        waited.append(len(made) > before)
    assert waited == [True, False, False, True]
    assert {each.request.model for each in front.gateway.queries} == {MODEL}
