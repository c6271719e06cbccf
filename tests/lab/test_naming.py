"""Nothing that leaves a gateway names it. The check is also shown to notice the leaks that it is for."""

from hearthnet.gateway import query
from hearthnet.lab.privacy import naming
from hearthnet.overlay.client import attempt
from hearthnet.routing import prompt


def fields():
    return [fault.split()[0] for fault in naming.names(seed=1)[0].leaks]


def test_no_field_tells_gateways_with_different_pasts_apart():
    assert fields() == []


def test_the_check_notices_a_round_trip_in_the_patience(monkeypatch):
    def with_round_trip(client, host, request, given, patience, *rest, **options):
        return attempt.Attempt(client, host, request, given, patience + client.timing.reply, *rest, **options)

    monkeypatch.setattr(query, "Attempt", with_round_trip)
    assert "Generate.patience" in fields()


def test_the_check_notices_exact_deadlines_and_a_conversation_that_is_known_by_its_prompt_alone(monkeypatch):
    monkeypatch.setattr(attempt, "_coarse", lambda patience, deadline: (min(patience, deadline), deadline))
    monkeypatch.setattr(prompt, "_exchange", lambda digest, answer: digest)
    monkeypatch.setattr("hearthnet.routing.conversations.MIN_OWN_TOKENS", 0)
    assert {"Generate.deadline", "Generate.patience", "Generate.placement.salt"} <= set(fields())
