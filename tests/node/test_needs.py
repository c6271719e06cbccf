"""A founder is told what a network lacks, counted by operator."""

import pytest

from hearthnet.crypto.signing import SigningKey
from hearthnet.ledger.records import Parameters
from hearthnet.ledger.roster import Averaged, Roster
from hearthnet.ledger.state.book import genesis_image
from hearthnet.ledger.state.founding import found
from hearthnet.ledger.state.transactions import Application
from hearthnet.models.standin import STANDIN, STANDIN_SMALL
from hearthnet.node import needs
from hearthnet.node.needs import census, harm_of_leaving


def roster_of(relay_operators, host_operators, models=(STANDIN,)):
    applications = {}
    for role, operators in enumerate((relay_operators, host_operators)):
        for index, number in enumerate(operators):
            key, operator = SigningKey(bytes([role, index]) * 16), SigningKey(bytes([9, number]) * 16)
            applications[key.id] = (
                Application.for_host(key, operator, STANDIN.name, 1)
                if role
                else Application.for_relay(key, operator, f"relay{index}:1")
            )
    genesis = found("n", 0, Parameters(), models, applications)
    return Roster(genesis, genesis_image(genesis))


def lacks(*founders):
    return " | ".join(census(roster_of(*founders)).lacks)


@pytest.mark.parametrize(("size", "harmful"), [((4, 5), True), ((6, 6), False)])
def test_leaving_is_harmful_only_where_no_node_is_spare(size, harmful):
    roster = roster_of(range(size[0]), range(10, 10 + size[1]))
    assert {bool(harm_of_leaving(roster, 1, node)) for node in roster.nodes.values()} == {harmful}


def test_leaving_harms_the_last_served_model_though_another_is_refused_already(monkeypatch):
    def refusal(roster, name, leaving):
        return "No host can judge it." if name == STANDIN_SMALL.name else real(roster, name, leaving=leaving)

    real = needs.refusal
    monkeypatch.setattr(needs, "refusal", refusal)
    roster = roster_of(range(4), range(4, 9), (STANDIN, STANDIN_SMALL))
    assert all(harm_of_leaving(roster, 1, host) for host in roster.hosts())


@pytest.mark.parametrize(
    ("relays", "hosts"), [(range(4), range(4, 9)), (range(6), range(6)), (range(2), range(5))]
)
def test_the_smallest_networks_that_serve_lack_nothing(relays, hosts):
    assert lacks(relays, hosts) == ""


def test_each_lack_is_named():
    assert "relays: it has 1 of 2" in lacks([0, 0, 0, 0], range(4, 9))
    assert "jurors: it has 1 of 5" in lacks(range(4), [4] * 5)
    assert lacks(range(4), range(4, 9), (STANDIN, STANDIN_SMALL)) == "a host of standin-small"


@pytest.mark.parametrize(
    ("relays", "advised"),
    [(150, []), (200, ["At least 90 relays must stay up at night, or the ledger may halt."])],
)
def test_founders_are_told_how_many_relays_must_stay_up_where_seats_are_drawn(relays, advised):
    roster = roster_of(range(relays), [250])
    roster.apply([Averaged(1, relays, 1)])
    lines = [line for line in census(roster).advice if "must stay up" in line]
    assert lines == advised


def test_a_census_draws_only_so_many_juries(monkeypatch):
    asked = []
    monkeypatch.setattr(needs, "MAX_JURIES_DRAWN", 3)
    monkeypatch.setattr(needs, "hindrance", lambda _, host: asked.append(host) or "no quorum")
    advice = census(roster_of(range(4), range(10, 20))).advice
    assert len(asked) == 3 and any(line.startswith("At least 3 verified hosts get no") for line in advice)
