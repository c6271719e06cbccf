"""A cheat can age a key with its own queries, so gateways check a third of old keys' answers."""

import pytest

from hearthnet.ledger.records import Age
from hearthnet.ledger.state import ageing
from tests.audit.support import Town, question


@pytest.mark.parametrize("gap", [2, 0], ids=["quiet", "busy"])
def test_a_third_of_an_old_keys_answers_are_audited_though_cases_are_open(monkeypatch, gap):
    monkeypatch.setitem(ageing._LEADS, Age.NEW, 0)
    monkeypatch.setattr("hearthnet.ledger.jury.NEWCOMER_MS", 0)
    town, drawn = Town(), 0
    host, gateway = town.join(), town.gateway
    town.world.run(40)
    for number in range(200):
        answer = town.signed_answer(host, question(number))
        drawn += gateway.auditor.review(answer, gateway.client.exposure(), lambda result: None)
        town.world.run(gap)
    assert 50 <= drawn <= 85
