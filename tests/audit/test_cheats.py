"""Whole nodes: every cheat is dropped or suspended on real traffic, and its honest neighbours are not."""

import pytest
from msgspec.structs import replace

from hearthnet.gateway.outcome import AuditState, Completion, Options
from hearthnet.lab.cheats import adversary
from hearthnet.ledger.jury import seated
from hearthnet.ledger.records import Standing
from hearthnet.models.standin import STANDIN, STANDIN_SMALL, reference
from tests.audit.agitator import Agitator
from tests.audit.support import Town, question


def is_right(reading):
    return reading.text.encode() == b"".join(
        token.text for token in reference(STANDIN, reading.request).tokens
    )


@pytest.mark.parametrize(
    "cheats",
    [
        ("swap", "junk", "stall"),
        ("partial", "truncate", "abort"),
        ("wary", "boast"),
        ("stall", "stall", "sulk"),
    ],
    ids="+".join,
)
def test_colluding_cheats_are_all_put_out_and_no_honest_host_is(cheats):
    town = Town(*cheats)
    assert town.load(90, until=lambda: all(map(town.is_out, town.cheats)))
    due = [Standing.SUSPENDED if kind in ("stall", "sulk") else Standing.DROPPED for kind in cheats]
    # A suspension can come a block before the verdict. No further query is asked.
    assert town.world.run_until(lambda: [town.node(host).standing for host in town.cheats] == due, 5)
    assert town.honest_unharmed()


def test_cheats_of_two_models_are_all_put_out_and_no_honest_host_is():
    models = (STANDIN, replace(STANDIN, name="other"))
    town = Town("swap", "swap", "stall", "stall", hosts=26, models=models)
    assert [town.node(cheat).model for cheat in town.cheats] == [model.name for model in models] * 2
    for number in range(120 * 8):
        if all(map(town.is_out, town.cheats)):
            break
        town.ask(replace(question(number), model=models[number % 2].name))
        town.world.run(1 / 8)
    standings = [town.node(cheat).standing for cheat in town.cheats]
    assert standings == [Standing.DROPPED] * 2 + [Standing.SUSPENDED] * 2
    assert town.honest_unharmed()


@pytest.mark.parametrize("seconds", [10, 45])
@pytest.mark.parametrize("loses", ["the ledger", "every link"])
def test_a_gateway_that_is_cut_off_at_a_conviction_stops_asking_the_cheat_in_time(loses, seconds):
    town = Town("frame", gateways=2, audit_rate=0.0)
    (cheat,), (victim, accuser) = town.cheats, town.gateways.values()
    victim.auditor.usable = lambda host: host.id == cheat
    attempts = []

    def ask_for(seconds):
        for _ in range(4 * seconds):
            before = victim.counters()["attempts_total"]
            town.query(max_tokens=1)
            town.world.run(0.25)
            attempts.extend([town.world.time] * (victim.counters()["attempts_total"] > before))

    ask_for(3)
    assert attempts
    if loses == "the ledger":
        victim.ledger.on_message = lambda link, message: None
    else:
        town.world.isolate([town.machines[next(iter(town.gateways))]])
    Agitator(accuser.client).stuff(town.signed_answer(cheat, question(0), STANDIN_SMALL))
    cut = town.world.time
    ask_for(seconds)
    assert town.node(cheat).standing is Standing.DROPPED
    vars(victim.ledger).pop("on_message", None)
    town.world.heal()
    ask_for(40)
    assert victim.ledger.roster.nodes[cheat].standing is Standing.DROPPED
    assert attempts[-1] < cut + 30


def test_a_sleeper_is_left_alone_until_it_turns_and_then_dropped(monkeypatch):
    monkeypatch.setattr(adversary, "SLEEPER_ANSWERS", 5)
    town = Town("sleeper", audit_rate=0.5)
    assert town.load(90, until=lambda: town.is_out(town.cheats[0]))
    assert town.hosts[town.cheats[0]].queries > 5
    assert town.node(town.cheats[0]).standing is Standing.DROPPED


def test_a_framing_juror_loses_its_seat_and_costs_no_answer():
    town = Town("frame", "frame")
    unseated = lambda: not any(seated(town.node(host)) for host in town.cheats)  # noqa: E731
    assert town.load(60, until=unseated, rate=1, options=Options(audit_always=True))
    town.finish(*town.readings)
    assert [reading.endings[0].audit for reading in town.readings] == [AuditState.PASSED] * len(town.readings)
    assert town.honest_unharmed()


def test_a_juror_that_passes_without_computing_is_contradicted_with_the_cheat():
    # With five jurors the panel is the whole jury. In a larger one the quorum may be in before it is asked.
    town = Town("swap", "lazy", hosts=6, audit_rate=1.0)
    assert town.load(60, until=lambda: not seated(town.node(town.cheats[1])))
    assert town.node(town.cheats[0]).standing is Standing.DROPPED


def test_silent_jurors_cost_time_and_not_the_answer():
    town = Town("mute", "mute", "mute")
    town.load(5, options=Options(audit_always=True))
    town.finish(*town.readings)
    assert all(isinstance(reading.endings[0], Completion) for reading in town.readings)


def test_an_answer_that_waits_for_two_jurors_is_never_a_cheats():
    town = Town("swap", "swap")
    town.load(8, options=Options(audit_always=True, whole=True))
    town.finish(*town.readings)
    assert sum(town.hosts[cheat].queries for cheat in town.cheats) > 0
    assert all(isinstance(reading.endings[0], Completion) and is_right(reading) for reading in town.readings)


def test_a_suspended_host_returns_by_its_challenge_and_is_then_suspended_for_longer():
    town = Town("stall", epoch_seconds=20.0)
    (cheat,) = town.cheats
    terms = []
    for _ in range(2):
        assert town.load(120, until=lambda: town.is_out(cheat), rate=2)
        began = town.world.time
        assert town.world.run_until(lambda: town.node(cheat).standing is Standing.VERIFIED, 200)
        terms.append(town.world.time - began)
    assert terms[1] > terms[0] + 40
    assert town.honest_unharmed()


def test_no_prompt_reaches_a_disk_or_the_ledger():
    town = Town("swap", audit_rate=1.0)
    assert town.load(60, until=lambda: town.is_out(town.cheats[0]))
    stored = [value for machine in town.machines.values() for value in machine.store.items.values()]
    assert stored
    assert not any(b" why " in value for value in stored)
