"""No alias hides a model that the gateway has yet to hear of."""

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A roster of three blocks ago counts as fresh")
def test_no_alias_is_applied_to_a_model_that_was_added_a_block_ago(open_front):
    front = open_front(aliases=(f"*={MODEL}",))
    ledger, models = front.gateway.ledger, front.gateway.ledger.roster.models
    ledger.leased, ledger.heard_within = lambda: True, lambda _: True
    ledger.hurry = lambda *_: models.update(new=models[MODEL])
    front.chat(model="new").read()
    assert [each.request.model for each in front.gateway.queries] != [MODEL]
